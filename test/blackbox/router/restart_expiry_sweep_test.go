//go:build blackbox

package router

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"syscall"
	"testing"
	"time"

	"nsfr/test/blackbox/wire"
)

func (s *speaker) getDeletionTime(prefix netip.Prefix) time.Time {
	return readState(s, func(state *speakerState) time.Time { return state.deletionTimes[prefix] })
}

// TestRandomFaultNearDeadline fails the active processor once, at a random time near a restarting neighbor's deadline.
func TestRandomFaultNearDeadline(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			const restartTime = 4 * time.Second
			random := rand.New(rand.NewPCG(uint64(seed), 1))
			hasNonstopRouting, fault := random.IntN(3) > 0, []string{"kill", "pause", "pause", "switchover"}[random.IntN(4)]
			offset := time.Duration((random.Float64() - 0.7) * float64([]time.Duration{30 * time.Millisecond, 300 * time.Millisecond, 3 * time.Second}[random.IntN(3)]))
			isAlternativeSlow, isAlternativeRestarting := random.IntN(2) == 0, random.IntN(3) == 0
			r := newRouter(t)
			r.useHeartbeatTimeout()
			r.setGracePeriod(60 * time.Second)
			r.setNonstopRouting(hasNonstopRouting)
			source := r.addSpeaker(64501, speakerOptions{restartTime: restartTime})
			observer, alternative := r.addSpeaker(64502, speakerOptions{}), r.addSpeaker(64503, speakerOptions{})
			expiring := append(generatePrefixes(0, 1), generateIPv6Prefixes(0, 1)...)
			replaced, stable := generatePrefixes(1000, 1), generatePrefixes(2000, 1)
			for _, prefix := range slices.Concat(expiring, replaced) {
				source.announcePrefixes(prefix)
			}
			alternative.announceRoutes(alternative.buildAttributes(wire.AFIIPv4, 1), slices.Concat(replaced, stable)...)
			r.startRouter()
			waitForValue(t, "the observer's route count", observer.countRoutes, 4)
			r.waitUntilReady()
			activeName := r.getActiveProcessorName()
			probes := r.startProber(observer, 20*time.Millisecond, expiring[0], replaced[0], stable[0])
			if isAlternativeSlow {
				alternative.setOptions(func(options *speakerOptions) {
					options.onEstablished = func() { time.Sleep(5 * time.Second); alternative.sendTable() }
				})
			}
			time.Sleep(500 * time.Millisecond)
			source.disconnectSession()
			deadline := time.Now().Add(restartTime)
			if isAlternativeRestarting {
				alternative.disconnectSession()
			}
			time.Sleep(time.Until(deadline.Add(offset)))
			switch fault {
			case "kill":
				r.killProcesses(activeName)
			case "pause":
				pid := r.signalProcess(activeName, syscall.SIGSTOP)
				defer syscall.Kill(pid, syscall.SIGCONT)
			default:
				r.runCommand("switchover", "--force")
			}
			time.Sleep(time.Until(deadline.Add(2 * time.Second)))
			for _, prefix := range expiring {
				if delay := observer.getDeletionTime(prefix).Sub(deadline); observer.getRoute(prefix) != nil || delay < -50*time.Millisecond {
					t.Errorf("%v is not withdrawn from 0 to 2s after the deadline (delay %v)", prefix, delay)
				}
			}
			if path, _ := wire.ParseASPath(4, observer.getRoute(replaced[0])[wire.AttributeASPath].Value); slices.Contains(path, source.as) {
				t.Errorf("the observer still has the expired AS_PATH %v 2s after the deadline", path)
			}
			time.Sleep(time.Second)
			probes.stopProbes()
			if delay := probes.getStatistics(expiring[0]).lastReceiveTime.Sub(deadline); delay > 1300*time.Millisecond {
				t.Errorf("an expired route forwarded %v after the deadline", delay)
			}
			for _, prefix := range slices.Concat(replaced, stable) {
				if flow := probes.getStatistics(prefix); flow.receivedCount != flow.sentCount {
					t.Errorf("probes for %v were lost: %+v", prefix, flow)
				}
			}
			assertEqual(t, "the withdrawal of the unchanged route", !observer.getDeletionTime(stable[0]).IsZero(), false)
			if hasNonstopRouting {
				assertEqual(t, "the observer's disconnect count", observer.countDisconnects(), 0)
			}
			if t.Failed() {
				t.Logf("nonstop routing %t, %s at %v, slow alternative %t, restarting alternative %t", hasNonstopRouting, fault, offset, isAlternativeSlow, isAlternativeRestarting)
			}
		})
	}
}

func TestRandomFaultNearDeadlineWithSilenceTimeout(t *testing.T) {
	TestRandomFaultNearDeadline(t)
}
