//go:build blackbox

package router

import (
	"fmt"
	"os"
	"syscall"
	"testing"
	"time"
)

// measureCardLogs returns the total size of the cards' logs.
func (r *router) measureCardLogs() (byteCount int64) {
	for slot := range r.cardCount {
		if info, err := os.Stat(r.getStatePath(fmt.Sprintf("card-%d", slot), "log")); err == nil {
			byteCount += info.Size()
		}
	}
	return byteCount
}

// runPauseScenario pauses the active processor up to 10 times, each until resumeDelay after the
// first card has logged its heartbeat timeout, which is after 0.75 to 1 s.
func runPauseScenario(t *testing.T, resumeDelay time.Duration) {
	neighborKinds := map[string]speakerOptions{"helper-only": {isHelperOnly: true}, "no-forwarding-bit": {noForwardingBit: true}, "bird": {}}
	for kind, options := range neighborKinds {
		for _, hasNonstopRouting := range []bool{true, false} {
			t.Run(fmt.Sprintf("%s,nonstop=%t", kind, hasNonstopRouting), func(t *testing.T) {
				r := newRouter(t)
				r.useHeartbeatTimeout()
				r.setCardCount(8)
				r.setNonstopRouting(hasNonstopRouting)
				prefixes := generatePrefixes(0, 8)
				for index, prefix := range prefixes {
					if kind == "bird" {
						r.addBIRD("graceful restart on;", prefixes[index:][:1]).requestRealTimePriority(t)
					} else {
						r.addSpeaker(uint32(64501+index), options).announcePrefixes(prefix)
					}
				}
				observer := r.addSpeaker(64599, speakerOptions{})
				r.startRouter()
				waitForValue(t, "the observer's route count", observer.countRoutes, len(prefixes))
				time.Sleep(3 * time.Second)
				for _, s := range r.speakers[:len(prefixes)] {
					s.setOptions(func(options *speakerOptions) {
						options.onEstablished = func() { time.Sleep(time.Second); s.sendTable() }
					})
				}
				probes := r.startProber(observer, 20*time.Millisecond)
				for pauseCount := 1; pauseCount <= 10 && !t.Failed(); pauseCount++ {
					r.waitUntilReady()
					probes.resetFlows(prefixes...)
					activeName, logSize := r.getActiveProcessorName(), r.measureCardLogs()
					pid, startTime := r.signalProcess(activeName, syscall.SIGSTOP), time.Now()
					for time.Sleep(700 * time.Millisecond); r.measureCardLogs() == logSize && time.Since(startTime) < 2*time.Second; {
						syscall.Nanosleep(&syscall.Timespec{Nsec: 20_000}, nil)
					}
					time.Sleep(resumeDelay)
					syscall.Kill(pid, syscall.SIGCONT)
					duration := time.Since(startTime)
					time.Sleep(3500 * time.Millisecond)
					deletionCount, lostCount, maxGap := observer.countDeletions(), 0, time.Duration(0)
					for _, prefix := range prefixes {
						flow := probes.getStatistics(prefix)
						lostCount, maxGap = lostCount+max(flow.sentCount-flow.receivedCount-1, 0), max(maxGap, flow.maxGap)
					}
					if deletionCount > 0 || lostCount > 0 {
						t.Errorf("pause %d (%v): %d of 8 routes were withdrawn, and %d probes were lost with a gap of %v, expected none",
							pauseCount, duration.Round(time.Millisecond), deletionCount, lostCount, maxGap.Round(time.Millisecond))
					}
				}
			})
		}
	}
}

func TestResumeAtHeartbeatTimeout(t *testing.T) { runPauseScenario(t, 0) }

func TestResumeAtHeartbeatTimeoutControl(t *testing.T) { runPauseScenario(t, 300*time.Millisecond) }
