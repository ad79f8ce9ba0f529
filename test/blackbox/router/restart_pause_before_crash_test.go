//go:build blackbox

package router

import (
	"syscall"
	"testing"
	"time"
)

// runPauseBeforeTakeover pauses all cards for pauseDuration. With killsActive it pauses the processors too,
// and kills the active one at the end. The source resends its table after 4 s of a grace period of 10 s.
func runPauseBeforeTakeover(t *testing.T, pauseDuration time.Duration, killsActive bool) {
	r := newRouter(t)
	r.setGracePeriod(10 * time.Second)
	r.setNonstopRouting(false)
	source, observer := r.addSpeaker(64501, speakerOptions{}), r.addSpeaker(64502, speakerOptions{})
	prefixes := generatePrefixes(0, 1000)
	source.announcePrefixes(prefixes...)
	r.startRouter()
	waitForValue(t, "the observer's route count", observer.countRoutes, len(prefixes))
	r.waitUntilReady()
	source.setOptions(func(options *speakerOptions) {
		options.onEstablished = func() { time.Sleep(4 * time.Second); source.sendTable() }
	})
	activeName, pausedNames := r.getActiveProcessorName(), []string{"card-0", "card-1", "card-2"}
	if killsActive {
		pausedNames = append(pausedNames, processorNames[:]...)
	}
	var pids []int
	for _, name := range pausedNames {
		pids = append(pids, r.signalProcess(name, syscall.SIGSTOP))
	}
	time.Sleep(pauseDuration)
	source.requireFirstSession() // Its restart timer has not started.
	if killsActive {
		r.killProcesses(activeName)
	}
	for _, pid := range pids {
		syscall.Kill(pid, syscall.SIGCONT)
	}
	time.Sleep(200 * time.Millisecond)
	probes := r.startProber(observer, 5*time.Millisecond, prefixes[0])
	time.Sleep(6 * time.Second)
	probes.stopProbes()
	flow := probes.getStatistics(prefixes[0])
	assertEqual(t, "the number of lost probes", flow.sentCount-flow.receivedCount, 0)
	assertEqual(t, "the number of routes withdrawn from the observer", observer.countDeletions(), 0)
}

func TestRouterPauseBeforeCrash(t *testing.T) { runPauseBeforeTakeover(t, 8*time.Second, true) }

func TestRouterPauseBeforeCrashControl(t *testing.T) { runPauseBeforeTakeover(t, 0, true) }

func TestPauseOfAllCards(t *testing.T) { runPauseBeforeTakeover(t, 8*time.Second, false) }

func TestPauseOfAllCardsControl(t *testing.T) { runPauseBeforeTakeover(t, 3*time.Second, false) }
