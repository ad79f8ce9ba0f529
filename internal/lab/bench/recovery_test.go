package bench

import (
	"context"
	"net/netip"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"nsfr/internal/api"
	"nsfr/internal/lab/emulator"
)

var markerSource = netip.MustParseAddr("198.18.0.2")

// mockCard answers each lookup from getEntry after a delay.
type mockCard struct {
	getEntry func(netip.Prefix) api.FIBEntry
}

const mockCardDelay = 100 * time.Microsecond

func (m mockCard) LookupFIBBatch(_ context.Context, _ int, prefixes []netip.Prefix) (entries []api.FIBEntry, _ error) {
	time.Sleep(mockCardDelay)
	for _, prefix := range prefixes {
		entries = append(entries, m.getEntry(prefix))
	}
	return entries, nil
}

func listMockEntries(count int) (entries []expectedEntry) {
	for number := range count {
		prefix := netip.PrefixFrom(netip.AddrFrom4([4]byte{203, 0, 113, byte(number)}), 32)
		entries = append(entries, expectedEntry{prefix, markerSource, number%2 == 0, func() bool { return false }})
	}
	return entries
}

func TestCardWatchEnclosesTheLastChange(t *testing.T) {
	const entryCount = 100
	for name, lastNumber := range map[string]byte{"announcement": 0, "withdrawal": 51, "stale entry": 98} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				start := time.Now()
				lastChangeAt := start.Add(8 * time.Second)
				watch := cardWatch{pending: listMockEntries(entryCount), client: mockCard{func(prefix netip.Prefix) api.FIBEntry {
					number := prefix.Addr().As4()[3]
					isLate := number == lastNumber && time.Now().Before(lastChangeAt)
					isOld := time.Since(start) < time.Duration(number)*time.Millisecond || isLate && name != "stale entry"
					if isOld == (number%2 == 0) {
						return api.FIBEntry{Prefix: netip.MustParsePrefix("203.0.113.0/24"), Source: markerSource}
					}
					return api.FIBEntry{Prefix: prefix, Source: markerSource, Stale: isLate && !isOld}
				}}}
				err := watch.wait(t.Context())
				if bounds := watch.bounds; err != nil || bounds.earliest.After(lastChangeAt) || bounds.latest.Before(lastChangeAt) || bounds.latest.Sub(bounds.earliest) > time.Millisecond {
					t.Errorf("bounds %+v (error %v), expected at most 1 ms around %s", bounds, err, lastChangeAt)
				}
			})
		})
	}
}

func TestTimeoutNamesTheMissingEntry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		watch := cardWatch{slot: 3, pending: listMockEntries(2), client: mockCard{func(netip.Prefix) api.FIBEntry { return api.FIBEntry{} }}}
		bed := &testbed{options: Options{Timeout: time.Second}}
		const expected = "timeout after 1s waiting for the cards: context deadline exceeded: after the announcement of 203.0.113.0/32 by 198.18.0.2, card 3 has"
		if err := bed.waitFor(t.Context(), "the cards", watch.wait); err == nil || !strings.HasPrefix(err.Error(), expected) {
			t.Errorf("error %v, expected %q", err, expected)
		}
	})
}

func TestSwitchoverTrafficOmitsChurnOfContinuedSessions(t *testing.T) {
	newSample := func(second int64, speakers ...emulator.Status) loadSample {
		return loadSample{cpu: cpuSample{time: time.Unix(second, 0)}, speakers: speakers}
	}
	// Each route of the continued session has 50 bytes.
	newContinued := func(routeCount, duplicateCount int64) emulator.Status {
		return emulator.Status{SentBytes: routeCount, ReceiveCounters: emulator.ReceiveCounters{ReceivedBytes: 50 * routeCount, AnnouncedCount: routeCount, DuplicateCount: duplicateCount}}
	}
	burstStart := newSample(0, newContinued(0, 0), emulator.Status{})
	initial := newSample(1, newContinued(1000, 5), emulator.Status{})
	recovered := newSample(2, newContinued(2000, 7), emulator.Status{SessionCount: 1, SentBytes: 3000, ReceiveCounters: emulator.ReceiveCounters{ReceivedBytes: 4000}})
	// The reconnected session has 7000 bytes, and the other 2 duplicates during the recovery. 10 more are usual afterwards.
	for laterCount, expected := range map[int64]float64{0: 7100, 10: 7100, 18: 7500} {
		final := newSample(4, newContinued(4000, 7+laterCount), emulator.Status{SessionCount: 1, SentBytes: 1e6})
		if bytes, _ := getSwitchoverTraffic(burstStart, initial, recovered, final).Get("switchover_bgp_bytes"); bytes != expected {
			t.Errorf("%d later duplicates give %g bytes, expected %g", laterCount, bytes, expected)
		}
	}
}

func TestCPUSampleIncludesReapedProcess(t *testing.T) {
	before := cpuSample{secondsByPID: map[int]float64{1: 1, 2: 10}, reapedSeconds: 5}
	for reapedSeconds, expected := range map[float64]float64{5: 3, 15.5: 3.5} {
		after := cpuSample{secondsByPID: map[int]float64{1: 2, 3: 2}, reapedSeconds: reapedSeconds}
		if actual := after.getSecondsSince(before); actual != expected {
			t.Errorf("%g s of reaped processes give %g s, expected %g", reapedSeconds, actual, expected)
		}
	}
}
