package importguard

import (
	"bytes"
	"errors"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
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

const testNeighbor = "192.0.2.1"

// testRouter starts processes that share one record.
type testRouter struct {
	*testing.T
	file *os.File
}

func newTestRouter(t *testing.T) testRouter {
	file, err := os.Create(filepath.Join(t.TempDir(), "record"))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { file.Close() })
	return testRouter{t, file}
}

func (r testRouter) startProcess(slot int) *Guard {
	guard, err := Open(r.file, slot)
	if err != nil {
		r.Fatal(err)
	}
	return guard
}

// importAll starts a process, and returns the part of updates that it applied as suspect.
// With dies, the process ends inside its last Apply.
func (r testRouter) importAll(slot int, neighbor string, updates []byte, dies bool) (suspects []byte) {
	r.Helper()
	var applied []byte
	var isSuspect bool
	importer := Importer{
		Guard: r.startProcess(slot), Source: route.FirstNeighborSource, Neighbor: netip.MustParseAddr(neighbor),
		Apply: func(part []byte, isApplying *atomic.Bool) error {
			if applied = append(applied, part...); isSuspect {
				suspects, isSuspect = append(suspects, part...), false
			}
			isApplying.Store(dies)
			return nil
		},
		BeforeSuspect: func() error { isSuspect = true; return nil },
	}
	if err := importer.Import(updates); err != nil || !bytes.Equal(applied, updates) {
		r.Fatalf("applied %d of %d bytes, with error %v", len(applied), len(updates), err)
	}
	return suspects
}

func TestOnlyMessagesInFlightAtTwoDeathsAreSuspects(t *testing.T) {
	table, common := encodeWithdrawals(0, 3*maxMessageCount), encodeWithdrawals(100, 2)
	for name, test := range map[string]struct {
		secondSlot int
		secondDies bool
		neighbor   string
		expected   []byte
	}{
		"one death":                {1, false, testNeighbor, nil},
		"a death in each slot":     {1, true, testNeighbor, common},
		"two deaths in one slot":   {0, true, testNeighbor, common},
		"the source is reassigned": {1, true, "192.0.2.2", nil},
	} {
		r := newTestRouter(t)
		r.importAll(0, testNeighbor, slices.Concat(encodeWithdrawals(0, 102), encodeWithdrawals(0, 1)), true)
		r.importAll(test.secondSlot, testNeighbor, encodeWithdrawals(100, 50), test.secondDies)
		// The second copy of the table shows that a suspect is applied alone only once.
		if suspects := r.importAll(0, test.neighbor, slices.Concat(table, table), false); !slices.Equal(suspects, test.expected) {
			t.Errorf("%s: %d bytes are suspects, expected %x", name, len(suspects), test.expected)
		}
	}
}

func TestOnlyADeathWithASuspectNamesTheNeighbor(t *testing.T) {
	r, fatal := newTestRouter(t), encodeWithdrawals(0, 1)
	for index, expected := range []netip.Addr{{}, {}, netip.MustParseAddr(testNeighbor)} {
		r.importAll(index%2, testNeighbor, fatal, true)
		if actual := r.startProcess(index % 2).FatalNeighbor; actual != expected {
			t.Errorf("after death %d the fatal neighbor is %s, expected %s", index+1, actual, expected)
		}
	}
}

func TestSurvivedMessagesAreNoLongerSuspects(t *testing.T) {
	updates := encodeWithdrawals(0, 2)
	for applyError, expected := range map[error][]byte{nil: nil, os.ErrClosed: updates} {
		r := newTestRouter(t)
		r.importAll(0, testNeighbor, updates, true)
		successor := Importer{
			Guard: r.startProcess(1), Source: route.FirstNeighborSource, Neighbor: netip.MustParseAddr(testNeighbor),
			Apply: func([]byte, *atomic.Bool) error { return applyError },
		}
		if err := successor.Import(updates); !errors.Is(err, applyError) {
			t.Fatalf("Import returned %v, expected %v", err, applyError)
		}
		successor.ClearEarlierDeaths()
		r.importAll(1, testNeighbor, updates, true)
		if suspects := r.importAll(0, testNeighbor, updates, false); !bytes.Equal(suspects, expected) {
			t.Errorf("after a replay with error %v the suspects are %x, expected %x", applyError, suspects, expected)
		}
	}
}

func TestKillFromOutsideIsNotBlamedOnASuspect(t *testing.T) {
	r, updates := newTestRouter(t), encodeWithdrawals(0, 1)
	for index := range 3 {
		r.importAll(index%2, testNeighbor, updates, true)
	}
	guard := r.startProcess(0)
	if guard.ClearPreviousDeath(); guard.FatalNeighbor.IsValid() {
		t.Errorf("the fatal neighbor is %s, expected none", guard.FatalNeighbor)
	}
	r.startProcess(1).ClearPreviousDeath()
	if suspects := r.importAll(1, testNeighbor, updates, false); suspects != nil {
		t.Errorf("the suspects are %x, expected none", suspects)
	}
}
