//go:build blackbox

package router

import (
	"encoding/json"
	"flag"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"testing"
	"time"

	"nsfr/test/blackbox/wire"
)

var (
	largePrefixCount = flag.Int("large-prefix-count", 10_000_000, "prefixes in TestLargeTable")
	largeFeedCount   = flag.Int("large-feeds", 4, "full tables in TestLargeTable")
	cycleCount       = flag.Int("cycles", 200, "cycles of TestNeighborCycles")
)

func (r *router) countCardPrefixes(cardIndex int) int {
	var status struct {
		Count int `json:"ipv4_prefix_count"`
	}
	json.Unmarshal([]byte(r.readAPI(2+cardIndex, "/v1/card")), &status)
	return status.Count
}

// TestLargeTable kills cards and processors of a router with ten times the usual table.
func TestLargeTable(t *testing.T) {
	r := newSerialRouter(t)
	r.setGracePeriod(120 * time.Second)
	prefixes := generatePrefixes(0, *largePrefixCount)
	var feeds []*speaker
	for index := range *largeFeedCount {
		feed := r.addSpeaker(uint32(64510+index), speakerOptions{})
		feed.neighbor["export"], feed.neighbor["maximum_prefixes"] = "reject", 16_000_000
		feed.sendRoutes = func() { feed.sendFullTable(prefixes) }
		feeds = append(feeds, feed)
	}
	observer := r.addSpeaker(64502, speakerOptions{})
	observer.port["card"] = 0
	r.startRouter()
	r.enforceMemoryLimit(14 << 10)
	defer r.logWarnings(8)
	runStep := func(name string, expectedCount int, step func()) {
		start, deletionCount := time.Now(), observer.countDeletions()
		step()
		r.waitUntilReady()
		r.waitForPathCount(2*time.Minute, len(feeds)*expectedCount)
		waitUntil(t, 2*time.Minute, name, func() bool {
			return observer.countRoutes() == expectedCount && !slices.ContainsFunc([]int{0, 1, 2}, func(card int) bool { return r.countCardPrefixes(card) != expectedCount })
		})
		r.waitUntilIdle(observer)
		r.waitUntilReady()
		t.Logf("%s: %v, epoch %d, pids %v, %d deletions, %d closed sessions", name, time.Since(start), r.getRedundancy().Epoch.Counter,
			r.getProcessorPIDs(), observer.countDeletions()-deletionCount, observer.countDisconnects())
	}
	runStep("load", len(prefixes), func() {})
	runStep("kill a card", len(prefixes), func() { r.killProcesses("card-1"); time.Sleep(time.Second) })
	runStep("kill the active processor", len(prefixes), r.forceTakeover)
	runStep("kill both processors", len(prefixes), func() { r.killBothProcessors(); time.Sleep(time.Second) })
	assertEqual(t, "the number of deletions at the observer", observer.countDeletions(), 0)
	runStep("withdraw", 0, func() {
		for _, feed := range feeds {
			feed.sendWithdrawals(prefixes)
		}
	})
	r.reportPanics()
}

func (r *router) readMetric(processIndex int, name string) float64 {
	match := regexp.MustCompile(`(?m)^` + name + ` (.*)$`).FindStringSubmatch(r.readAPI(processIndex, "/metrics"))
	if match == nil {
		return -1
	}
	value, _ := strconv.ParseFloat(match[1], 64)
	return value
}

// TestNeighborCycles removes and adds neighbors and ports, with new prefixes and attributes in
// each cycle, and compares the memory of each process after a quarter of the cycles and at the end.
func TestNeighborCycles(t *testing.T) { runNeighborCycles(t, true) }

// TestNeighborCyclesControl sends no ORIGINATOR_ID.
func TestNeighborCyclesControl(t *testing.T) { runNeighborCycles(t, false) }

func runNeighborCycles(t *testing.T, hasOriginator bool) {
	const prefixCount, maxGrowthMiB = 20_000, 32
	r := newSerialRouter(t)
	observer := r.addSpeaker(64502, speakerOptions{})
	var cycled []*speaker
	for _, as := range []uint32{64503, routerAS, routerAS, routerAS} {
		cycled = append(cycled, r.addSpeaker(as, speakerOptions{}))
	}
	r.startRouter()
	names := []string{"processor-0", "processor-1", "card-0", "card-1"}
	baselineMiB := map[string]int{}
	for cycle := 1; cycle <= *cycleCount; cycle++ {
		prefixes := generatePrefixes(cycle*prefixCount, prefixCount)
		for _, s := range cycled {
			waitUntil(t, time.Minute, "a session", s.isEstablished)
			s.sendGroups(prefixes, 1, func(index int) wire.AttributeSet {
				attributes := s.buildAttributes(wire.AFIIPv4, uint32(100_000+cycle*prefixCount+index))
				if hasOriginator && s.as == routerAS {
					attributes[wire.AttributeOriginatorID] = wire.Attribute{Flags: wire.FlagOptional, Value: []byte{9, 9, 9, 9}}
				}
				return attributes
			})
		}
		r.waitForPathCount(time.Minute, len(cycled)*prefixCount)
		for _, isOmitted := range []bool{true, false} {
			for index, s := range cycled {
				s.isPortOmitted, s.port["name"] = isOmitted, fmt.Sprintf("port-%d-%d", cycle, index)
			}
			r.commitConfig()
			for _, s := range cycled {
				waitUntil(t, time.Minute, "the end of a session", func() bool { return !isOmitted || !s.isEstablished() })
			}
		}
		if cycle%(*cycleCount/4) != 0 {
			continue
		}
		waitForValue(t, "the number of routes at the observer", observer.countRoutes, 0)
		time.Sleep(3 * time.Second)
		for index, name := range names {
			residentMiB := r.measureResidentBytes(name) / mebibyte
			t.Logf("cycle %d, %s: %d MiB, %v goroutines, %v descriptors", cycle, name, residentMiB, r.readMetric(index, "go_goroutines"), r.readMetric(index, "process_open_fds"))
			if baselineMiB[name] == 0 {
				baselineMiB[name] = residentMiB
			} else if cycle == *cycleCount && residentMiB > baselineMiB[name]+maxGrowthMiB {
				t.Errorf("%s grew from %d to %d MiB with an empty table, expected at most %d MiB more", name, baselineMiB[name], residentMiB, maxGrowthMiB)
			}
		}
	}
	r.reportPanics()
}
