//go:build blackbox

package router

import (
	"testing"
	"time"
)

// checkAdminDownAfterFailure lets a link fail. After its repair, the neighbor removes BFD with an AdminDown.
// With disablesPort, the router's port is disabled during that maintenance.
func checkAdminDownAfterFailure(t *testing.T, disablesPort bool) {
	r := newRouter(t)
	s, prefix := r.addSpeaker(64501, speakerOptions{}), generatePrefixes(0, 1)[0]
	bfd := s.addBFDPeer(100 * time.Millisecond)
	s.announcePrefixes(prefix)
	r.startRouter()
	getPort := func() string { return r.getFIB()[prefix] }
	waitUntil(t, defaultTimeout, "BFD Up", bfd.isUp)
	waitForValue(t, "the port while BFD is Up", getPort, "port-1")
	time.Sleep(500 * time.Millisecond)
	bfd.setStopped(true)
	waitForValue(t, "the port after the failure", getPort, "")
	s.port["disabled"] = disablesPort
	r.commitConfig()
	time.Sleep(500 * time.Millisecond)
	bfd.mutex.Lock()
	bfd.isStopped, bfd.state = false, bfdAdminDown
	bfd.mutex.Unlock()
	bfd.signalAdminDown(2 * time.Second)
	time.Sleep(6 * time.Second) // The detection time expires.
	s.port["disabled"] = false
	r.commitConfig()
	if !pollCondition(20*time.Second, func() bool { return getPort() == "port-1" }) {
		t.Errorf("the link is unused 20 s after the commit\n%s", r.describeCommand("show", "cards"))
	}
}

func TestAdminDownOnDisabledPortEndsFailure(t *testing.T) { checkAdminDownAfterFailure(t, true) }
func TestAdminDownOnDisabledPortEndsFailureControl(t *testing.T) {
	checkAdminDownAfterFailure(t, false)
}
