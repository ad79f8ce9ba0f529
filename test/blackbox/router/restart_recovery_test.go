//go:build blackbox

package router

import (
	"fmt"
	"math/rand/v2"
	"syscall"
	"testing"
	"time"

	"nsfr/test/blackbox/wire"
)

// runReannouncementScenario kills the active processor, or both. The neighbor slow does not reconnect, and the
// neighbor primary withdraws 1,000 prefixes and announces them again 200 ms later.
func runReannouncementScenario(t *testing.T, hasNonstopRouting, isSlowNeighborBackup bool) {
	runForEachCrash(t, func(t *testing.T, crash func(*router)) {
		r := newRouter(t)
		r.setGracePeriod(120 * time.Second)
		r.setNonstopRouting(hasNonstopRouting)
		primary, observer, slow := r.addSpeaker(64501, speakerOptions{}), r.addSpeaker(64502, speakerOptions{}), r.addSpeaker(64503, speakerOptions{})
		prefixes := generatePrefixes(0, 1000)
		primary.announcePrefixes(prefixes...)
		slow.announcePrefixes(generatePrefixes(2000, 1)...)
		if isSlowNeighborBackup {
			slow.announceRoutes(slow.buildAttributes(wire.AFIIPv4, 1, 2), prefixes...)
		}
		r.startRouter()
		waitForValue(t, "the observer's route count", observer.countRoutes, len(prefixes)+1)
		r.waitUntilReady()
		probes := r.startProber(observer, 20*time.Millisecond)

		if slow.setOffline(true); hasNonstopRouting {
			slow.disconnectSession() // A neighbor that is restarting is not protected.
			time.Sleep(time.Second)
		}
		crash(r)
		time.Sleep(3 * time.Second)
		primary.withdrawPrefixes(prefixes...)
		time.Sleep(200 * time.Millisecond)
		primary.announcePrefixes(prefixes...)
		announcementTime := time.Now()
		time.Sleep(time.Second)
		probes.resetFlows(prefixes[0])
		time.Sleep(14 * time.Second)

		probes.stopProbes()
		if flow := probes.getStatistics(prefixes[0]); flow.receivedCounts["port-1"] != flow.sentCount {
			t.Errorf("%d probes left by the ports %v, expected only port-1\n%s", flow.sentCount, flow.receivedCounts, r.describeRoute(prefixes[0]))
		}
		assertEqual(t, "the observer's route count 15s after the announcement", observer.countRoutes(), len(prefixes)+1)
		if t.Failed() && !testing.Short() {
			pollCondition(120*time.Second, func() bool { return observer.getRoute(prefixes[0]) != nil })
			t.Logf("the observer has the route again %v after the announcement", time.Since(announcementTime))
		}
	})
}

func TestReannouncedPrefixDuringRecovery(t *testing.T) { runReannouncementScenario(t, false, true) }

func TestReannouncedPrefixDuringNonstopRecovery(t *testing.T) {
	runReannouncementScenario(t, true, true)
}

func TestReannouncedPrefixDuringRecoveryControl(t *testing.T) {
	runReannouncementScenario(t, false, false)
}

func TestReannouncedPrefixDuringNonstopRecoveryControl(t *testing.T) {
	runReannouncementScenario(t, true, false)
}

// TestRandomPauseNearLeaseTimeout pauses the active processor for about the heartbeat timeout.
func TestRandomPauseNearLeaseTimeout(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			r, random := newRouter(t), rand.New(rand.NewPCG(uint64(seed), 2))
			r.setCardCount(8)
			r.useHeartbeatTimeout()
			r.setNonstopRouting(seed%2 == 0)
			prefixes := generatePrefixes(0, 8)
			for index, prefix := range prefixes {
				r.addSpeaker(uint32(64501+index), speakerOptions{isHelperOnly: true}).announcePrefixes(prefix)
			}
			r.startRouter()
			time.Sleep(time.Second)
			probes := r.startProber(r.speakers[0], 20*time.Millisecond)
			for episodeIndex := 0; episodeIndex < *episodeCount && !t.Failed(); episodeIndex++ {
				r.waitUntilReady()
				previous := r.getRedundancy()
				probes.resetFlows(prefixes...)
				duration := 850*time.Millisecond + time.Duration(random.IntN(250))*time.Millisecond
				pid := r.signalProcess(processorNames[previous.Slot], syscall.SIGSTOP)
				time.Sleep(duration)
				syscall.Kill(pid, syscall.SIGCONT)
				time.Sleep(3 * time.Second)
				disconnectCount, deletionCount, lostCount := 0, 0, 0
				for index, s := range r.speakers {
					flow := probes.getStatistics(prefixes[index])
					disconnectCount, deletionCount = disconnectCount+s.countDisconnects(), deletionCount+s.countDeletions()
					lostCount += max(flow.sentCount-flow.receivedCount-1, 0)
				}
				t.Logf("pause %v: %d new epochs, %d disconnects so far", duration, r.getRedundancy().Epoch.Counter-previous.Epoch.Counter, disconnectCount)
				if deletionCount > 0 || lostCount > 0 {
					t.Errorf("a pause of %v withdrew %d routes and lost %d probes", duration, deletionCount, lostCount)
				}
			}
		})
	}
}

func TestRandomPauseNearLeaseTimeoutWithSilenceTimeout(t *testing.T) {
	TestRandomPauseNearLeaseTimeout(t)
}
