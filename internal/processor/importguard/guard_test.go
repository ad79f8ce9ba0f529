package importguard

import (
	"bytes"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"nsfr/internal/wire/bgp"
	"nsfr/internal/wire/route"
)

func encodeWithdrawals(first, count int) (updates []byte) {
	for index := first; index < first+count; index++ {
		updates = bgp.AppendWithdrawal(updates, route.IPv4, []byte{24, 10, byte(index >> 8), byte(index)})
	}
	return updates
}

// importAll returns the input that was applied as suspect.
func importAll(t *testing.T, guard *Guard, neighbor string, updates []byte, onApply func()) (suspects []byte) {
	t.Helper()
	var applied []byte
	var isSuspect bool
	importer := Importer{
		Guard: guard, Source: route.FirstNeighborSource, Neighbor: netip.MustParseAddr(neighbor),
		BeforeSuspect: func() error { isSuspect = true; return nil },
		Apply: func(part []byte) error {
			if applied = append(applied, part...); isSuspect {
				suspects, isSuspect = append(suspects, part...), false
			}
			onApply()
			return nil
		},
	}
	if err := importer.Import(updates); err != nil || !bytes.Equal(applied, updates) {
		t.Fatalf("applied %d of %d bytes, with error %v", len(applied), len(updates), err)
	}
	return suspects
}

func TestOnlyMessagesInFlightAtADeathAreSuspects(t *testing.T) {
	file, err := os.Create(filepath.Join(t.TempDir(), "record"))
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	startProcess := func() *Guard {
		guard, err := Open(file)
		if err != nil {
			t.Fatal(err)
		}
		return guard
	}
	first, table, doNothing := startProcess(), encodeWithdrawals(0, 3*maxMessageCount), func() {}
	importAll(t, first, "192.0.2.1", table, doNothing)
	if suspects := importAll(t, startProcess(), "192.0.2.1", table, doNothing); len(suspects) > 0 {
		t.Errorf("a death between imports left %d bytes of suspects", len(suspects))
	}

	var replacement *Guard
	inFlight := encodeWithdrawals(100, 2)
	importAll(t, first, "192.0.2.1", inFlight, func() { replacement = startProcess() })
	if suspects := importAll(t, replacement, "192.0.2.1", table, doNothing); !slices.Equal(suspects, inFlight) {
		t.Errorf("the suspects are %x, expected %x", suspects, inFlight)
	}
	if suspects := importAll(t, replacement, "192.0.2.1", table, doNothing); len(suspects) > 0 || replacement.FatalNeighbor.IsValid() {
		t.Errorf("%d bytes stay suspects after they were applied, and the fatal neighbor is %s", len(suspects), replacement.FatalNeighbor)
	}

	var third *Guard
	importAll(t, first, "192.0.2.1", inFlight, func() { replacement = startProcess() })
	importAll(t, replacement, "192.0.2.1", encodeWithdrawals(100, 1), func() { third = startProcess() })
	if third.FatalNeighbor != netip.MustParseAddr("192.0.2.1") {
		t.Errorf("after a death with a suspect, the fatal neighbor is %s", third.FatalNeighbor)
	}
	if suspects := importAll(t, replacement, "192.0.2.2", table, doNothing); len(suspects) > 0 {
		t.Errorf("another neighbor has %d bytes of suspects", len(suspects))
	}
}
