//go:build blackbox

package router

import (
	"net"
	"testing"
	"time"
)

// closeMarkedConnection resets the latest connection that has carried BGP.
func (p *fabricProxy) closeMarkedConnection() (wasOpen bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.marked == nil {
		return false
	}
	p.marked.(*net.TCPConn).SetLinger(0)
	return p.marked.Close() == nil
}

// checkBrokenRelay resets only the fabric connection that relays the session of a neighbor
// without graceful restart, several times, while routes flow in both directions.
func checkBrokenRelay(t *testing.T, hasNonstopRouting bool, breakCount int) {
	r := newRouter(t)
	r.setNonstopRouting(hasNonstopRouting)
	neighbor, other := r.addSpeaker(64501, speakerOptions{noGracefulRestart: true}), r.addSpeaker(64502, speakerOptions{})
	proxy := r.addFabricProxy(len(processorNames), 0, 1)
	r.startRouter()
	count := 0
	for index := range breakCount + 1 {
		for range 40 {
			other.announcePrefixes(generatePrefixes(count, 1)...)
			neighbor.announcePrefixes(generatePrefixes(10000+count, 1)...)
			if count++; count%40 == 20 && index < breakCount {
				waitUntil(t, defaultTimeout, "a relay to reset", proxy.closeMarkedConnection)
			}
			time.Sleep(2 * time.Millisecond)
		}
		waitForValue(t, "the neighbor's route count", neighbor.countRoutes, count)
		waitForValue(t, "the other neighbor's route count", other.countRoutes, count)
	}
	assertEqual(t, "the number of closed sessions", neighbor.countDisconnects(), 0)
	assertEqual(t, "the number of deleted routes", neighbor.countDeletions()+other.countDeletions(), 0)
}

func TestBrokenRelayResumes(t *testing.T)                      { checkBrokenRelay(t, true, 5) }
func TestBrokenRelayResumesControl(t *testing.T)               { checkBrokenRelay(t, true, 0) }
func TestBrokenRelayResumesWithoutNonstopRouting(t *testing.T) { checkBrokenRelay(t, false, 5) }

// TestBrokenRelayWithBacklog loses full socket buffers of output, because the neighbor does not read.
func TestBrokenRelayWithBacklog(t *testing.T) {
	r := newRouter(t)
	neighbor := r.addSpeaker(64501, speakerOptions{noGracefulRestart: true, readBytesPerSecond: 100 << 20})
	source, proxy := r.addSpeaker(64502, speakerOptions{}), r.addFabricProxy(len(processorNames), 0, 1)
	proxy.hasSmallBuffers.Store(true)
	r.startRouter()
	neighbor.setOptions(func(options *speakerOptions) { options.isReadPaused = true })
	source.sendFullTable(generatePrefixes(0, 500_000))
	time.Sleep(2 * time.Second)
	waitUntil(t, defaultTimeout, "a relay to reset", proxy.closeMarkedConnection)
	neighbor.setOptions(func(options *speakerOptions) { options.isReadPaused = false })
	waitUntil(t, 30*time.Second, "the whole table", func() bool { return neighbor.countRoutes() == 500_000 })
	assertEqual(t, "the number of closed sessions", neighbor.countDisconnects(), 0)
}
