//go:build blackbox

package router

import (
	"fmt"
	"syscall"
	"testing"
	"time"

	"nsfr/test/blackbox/wire"
)

// configureSlowImport gives source an import policy, and returns attributes for which that takes a large part of a second.
func (r *router) configureSlowImport(source *speaker) wire.AttributeSet {
	r.disablePolicyIndex()
	var terms []fields
	for index := range 3500 {
		terms = append(terms, fields{"match": fields{"as_path": fmt.Sprintf("_%d_", 200_001+index)}, "action": "reject"})
	}
	r.config["policies"], source.neighbor["import"] = fields{"costly": append(terms, fields{"action": "accept"})}, "costly"
	var path []uint32
	for index := range 15000 {
		path = append(path, uint32(300_000+index))
	}
	return source.buildAttributes(wire.AFIIPv4, path...)
}

// checkBlameAfterThirdDeath crashes two processors while they import one slow, harmless UPDATE, which makes it
// a suspect. The third, which applies it alone, gets signal. Its neighbor must not be held down for that.
func checkBlameAfterThirdDeath(t *testing.T, signal syscall.Signal, isAdopted bool) {
	r := newRouter(t)
	r.setNonstopRouting(false)
	r.setGracePeriod(120 * time.Second)
	source := r.addSpeaker(64501, speakerOptions{hasExtendedMessage: true, isOffline: true})
	source.announceRoutes(r.configureSlowImport(source), generatePrefixes(0, 1)...)
	r.startRouter()
	if isAdopted {
		r.stopSupervisor(syscall.SIGKILL)
		r.startSupervisor()
	}
	var name string
	var pid int
	for _, current := range []syscall.Signal{syscall.SIGABRT, syscall.SIGABRT, signal} {
		waitUntil(t, 30*time.Second, "a synchronized standby", func() bool { return r.getRedundancy().StandbySynchronized })
		previous := r.getRedundancy()
		source.setOffline(false)
		waitUntil(t, defaultTimeout, "the session", source.isEstablished)
		source.setOffline(true)
		waitUntil(t, defaultTimeout, "the import", func() bool { return r.hasGoroutineIn(previous.Slot, "applyRecorded") })
		name = processorNames[previous.Slot]
		pid = r.signalProcess(name, current)
		waitUntil(t, defaultTimeout, "the end of the session", func() bool { return !source.isEstablished() })
	}
	waitUntil(t, 45*time.Second, "the replacement", func() bool { next, err := r.readPID(name); return err == nil && next != pid })
	time.Sleep(2 * time.Second)
	source.setOffline(false)
	if !pollCondition(defaultTimeout, func() bool { return r.countFIBEntries() == 1 }) {
		t.Errorf("the neighbor's route is missing\n%s", r.describeCommand("show", "bgp", "neighbor", source.link.peerIPv4.String()))
	}
}

func TestStoppedProcessorBlamesNoUpdate(t *testing.T) {
	checkBlameAfterThirdDeath(t, syscall.SIGSTOP, false)
}
func TestStoppedProcessorBlamesNoUpdateControl(t *testing.T) {
	checkBlameAfterThirdDeath(t, syscall.SIGKILL, false)
}
func TestAdoptedProcessorBlamesNoUpdate(t *testing.T) {
	checkBlameAfterThirdDeath(t, syscall.SIGKILL, true)
}
