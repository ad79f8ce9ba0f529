//go:build blackbox

package record

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"
)

// TestRandomDeadlines lets neighbors restart and miss deadlines at random during takeovers. No deleted route may
// return, no stale route may outlast the grace period by 2 s, and no route of an established connection may be missing.
func TestRandomDeadlines(t *testing.T) {
	seed := uint64(getIntegerVariable("RECORD_SEED", 0))
	if seed == 0 {
		t.Skip("RECORD_SEED is not set")
	}
	if !runInNamespace(t) {
		return
	}
	const sourceCount, prefixCount, gracePeriod = 14, 20, 5 * time.Second
	r := newRouter(t, getIntegerVariable("RECORD_NONSTOP", 0) == 1, gracePeriod, sourceCount*prefixCount)
	receiver := r.addSpeaker(speakerOptions{})
	for index := range sourceCount {
		r.addSpeaker(speakerOptions{card: index % cardCount, restartSeconds: []int{2, 120}[index%2], noNotificationBit: index%5 == 4}).addStableRoutes(index*prefixCount, prefixCount, 2)
	}
	r.startConverged()
	startTime, deadline := time.Now(), time.Now().Add(time.Duration(getIntegerVariable("RECORD_SECONDS", 60))*time.Second)
	var lock sync.Mutex
	traces := make([][]string, sourceCount)
	trace := func(step string, indexes ...int) {
		lock.Lock()
		defer lock.Unlock()
		for index := range traces {
			if len(indexes) == 0 || indexes[0] == index {
				traces[index] = append(traces[index], fmt.Sprintf("%.2f %s;", time.Since(startTime).Seconds(), step))
			}
		}
	}
	var sources sync.WaitGroup
	for index, s := range r.speakers[1:] {
		s.sendPauseCount.Add(1)
		sources.Go(func() {
			random := rand.New(rand.NewPCG(seed, uint64(1+index)))
			var sendTimes, staleTimes [prefixCount]time.Time
			var isDeleted, isReported [prefixCount]bool
			var lastConnection net.Conn
			var resume func()
			for nextTime := time.Now(); time.Now().Before(deadline); time.Sleep(15 * time.Millisecond) {
				s.Mutex.Lock()
				connection, isUp := s.Connection, s.IsEstablished && resume == nil
				s.Mutex.Unlock()
				now, failures := time.Now(), map[string][]int{}
				for offset := range prefixCount {
					if staleTimes[offset].IsZero() && (!isUp || lastConnection != nil && connection != lastConnection) {
						staleTimes[offset] = now
					}
					isPresent, isSettled, failure := receiver.hasRoute(index*prefixCount+offset), now.Sub(sendTimes[offset]) > 1500*time.Millisecond, ""
					switch {
					case isPresent && isDeleted[offset]:
						failure = "returned"
					case isPresent && !staleTimes[offset].IsZero() && now.Sub(staleTimes[offset]) > gracePeriod+2*time.Second:
						failure = "late"
					case !isPresent && isSettled && staleTimes[offset].IsZero():
						failure = "missing"
					}
					if isDeleted[offset] = !isPresent && isSettled; failure != "" && !isReported[offset] {
						failures[failure], isReported[offset] = append(failures[failure], offset), true
					}
				}
				if lastConnection = connection; len(failures) > 0 {
					lock.Lock()
					t.Errorf("%.2f source %d: %v after %v", now.Sub(startTime).Seconds(), index, failures, traces[index][max(len(traces[index])-14, 0):])
					lock.Unlock()
				}
				if now.Before(nextTime) {
					continue
				}
				nextTime = now.Add(time.Duration(random.IntN(2500)) * time.Millisecond)
				switch choice := random.IntN(10); {
				case resume != nil:
					trace("return", index)
					resume()
					resume = nil
				case !isUp:
				case choice < 5:
					count := []int{prefixCount / 2, prefixCount}[choice%2]
					trace(fmt.Sprint("send", count), index)
					for offset := range count {
						s.sendMessage(s.encodeAnnouncement(route{r.lastVersion.Add(1), 2}, []int{index*prefixCount + offset}))
						sendTimes[offset], staleTimes[offset], isDeleted[offset], isReported[offset] = now, time.Time{}, false, false
					}
				case choice < 8:
					trace(fmt.Sprint("end-of-rib", choice-5), index)
					for family := range 2 {
						if choice-5 == family || choice == 7 {
							s.sendMessage(encodeWithdrawal(family, nil))
						}
					}
				default:
					trace("leave", index)
					resume, nextTime = s.goOffline(false), now.Add(time.Duration(random.IntN(6000))*time.Millisecond)
				}
			}
		})
	}
	random, faults := rand.New(rand.NewPCG(seed, 0)), strings.Split(cmp.Or(os.Getenv("RECORD_FAULTS"), "kill"), ",")
	for time.Now().Before(deadline) {
		time.Sleep(time.Duration(1500+random.IntN(5500)) * time.Millisecond)
		status := r.getRedundancy()
		if !status.StandbySynchronized {
			continue
		}
		slot, fault := max(r.findActive(), 0), faults[random.IntN(len(faults))]
		trace(fmt.Sprint(strings.ToUpper(fault), " ready=", status.Ready))
		switch fault {
		case "switchover":
			r.sendRequest(slot, "/v1/switchover", fields{"force": true}, 3*time.Second)
		case "lag":
			heal := r.cutFabric(slot, 1-slot)
			time.Sleep(time.Duration(100+random.IntN(700)) * time.Millisecond)
			trace("KILL")
			r.signalMember(slot, syscall.SIGKILL)
			heal()
		case "both":
			r.forceTakeoverWithoutTables()
		default:
			r.forceTakeover()
		}
	}
	sources.Wait()
}
