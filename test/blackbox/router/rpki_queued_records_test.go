//go:build blackbox

package router

import (
	"net"
	"net/netip"
	"syscall"
	"testing"
	"time"
)

// addFurtherCache starts another cache beside that of addScriptedCache, and adds it to the config.
func (r *router) addFurtherCache() *scriptedCache {
	settings := r.config["rpki"].(fields)
	addresses := settings["caches"].([]netip.AddrPort)
	address := netip.AddrPortFrom(r.getHost(250, byte(len(addresses)+1)), 3323)
	listener, err := net.Listen("tcp4", address.String())
	if err != nil {
		r.t.Fatal(err)
	}
	cache := &scriptedCache{listener: listener}
	r.t.Cleanup(cache.stopCache)
	settings["caches"] = append(addresses, address)
	go func() {
		for {
			connection, err := listener.Accept()
			if err != nil {
				return
			}
			go cache.answerQueries(connection)
		}
	}()
	return cache
}

// runRecordsOfThreeCaches has each of three caches send an unrelated record. The first one then sends a record that makes every
// route invalid, which may wait 5 s for a stopped standby.
func runRecordsOfThreeCaches(t *testing.T, stopsStandby bool) {
	const otherAS, delayLimit = 64999, 7 * time.Second
	r := newRouter(t)
	caches := []*scriptedCache{r.addScriptedCache(), r.addFurtherCache(), r.addFurtherCache()}
	source, observer := r.addSpeaker(64501, speakerOptions{}), r.addSpeaker(64502, speakerOptions{})
	source.neighbor["import"] = "reject-invalid"
	source.announcePrefixes(generatePrefixes(0, 100)...)
	for index, cache := range caches {
		cache.addRecords(otherAS+uint32(index), netip.MustParsePrefix("198.51.100.0/24"))
	}
	r.startRouter()
	r.waitForRPKIRecordCount(len(caches))
	waitForValue(t, "the observer's route count", observer.countRoutes, 100)
	r.waitUntilReady()

	if stopsStandby {
		r.signalProcess(processorNames[1-r.getRedundancy().Slot], syscall.SIGSTOP)
	}
	for _, cache := range caches {
		cache.addRecords(otherAS, netip.MustParsePrefix("203.0.113.0/24"))
	}
	time.Sleep(200 * time.Millisecond)
	startTime := time.Now()
	caches[0].addRecords(otherAS, netip.MustParsePrefix("10.0.0.0/8"))
	waitUntil(t, time.Minute, "the withdrawal of the invalid routes", func() bool { return observer.countRoutes() == 0 })
	if delay := time.Since(startTime); delay > delayLimit {
		t.Errorf("the invalid routes were withdrawn %s after their record, expected at most %s", delay, delayLimit)
	}
}

// TestStoppedStandbyDelaysRecordsOnce checks that the waits of several responses for one stopped standby do not add up.
func TestStoppedStandbyDelaysRecordsOnce(t *testing.T) { runRecordsOfThreeCaches(t, true) }

func TestStoppedStandbyDelaysRecordsOnceControl(t *testing.T) { runRecordsOfThreeCaches(t, false) }
