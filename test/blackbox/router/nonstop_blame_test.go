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
	witness := r.addSpeaker(64502, speakerOptions{}) // Once its session is protected, the standby follows every neighbor.
	r.startRouter()
	if isAdopted {
		r.stopSupervisor(syscall.SIGKILL)
		r.startSupervisor()
	}
	signalImporter := func(slot int, current syscall.Signal) (pid int) {
		waitUntil(t, defaultTimeout, "the import", func() bool { return r.hasGoroutineIn(slot, "applyRecorded") })
		pid = r.signalProcess(processorNames[slot], current)
		waitUntil(t, defaultTimeout, "the end of the session", func() bool { return !source.isEstablished() })
		return pid
	}
	connect := func() {
		source.setOffline(false)
		waitUntil(t, defaultTimeout, "the session", source.isEstablished)
		source.setOffline(true)
	}
	waitForValue(t, "the witness's End-of-RIB count", witness.countEndOfRIBs, 1)
	r.waitUntilReady()
	first := r.getRedundancy()
	slot := first.Slot
	connect()
	signalImporter(slot, syscall.SIGABRT)
	signalImporter(1-slot, syscall.SIGABRT) // The successor imports the UPDATE from the card.
	waitUntil(t, 30*time.Second, "a third processor with a standby", func() bool {
		status := r.findActive()
		return status.Epoch.Counter > first.Epoch.Counter+1 && status.StandbySynchronized
	})
	slot = r.getRedundancy().Slot
	connect()
	name, pid := processorNames[slot], signalImporter(slot, signal)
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
