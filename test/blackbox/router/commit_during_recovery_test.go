//go:build blackbox

package router

import (
	"testing"
	"time"

	"nsfr/test/blackbox/wire"
)

// checkCommitDuringRecovery crashes the active processor while one neighbor stays offline, and with
// hasCommit adds an unrelated static route. With hasSecondCrash, the successor crashes too.
// The source then resends its routes.
func checkCommitDuringRecovery(t *testing.T, hasCommit, isSourceRestarting, hasSecondCrash bool) {
	runForEachCrash(t, func(t *testing.T, crash func(*router)) {
		r := newRouter(t)
		r.setGracePeriod(120 * time.Second)
		r.setNonstopRouting(false)
		source, observer, absent := r.addSpeaker(64501, speakerOptions{}), r.addSpeaker(64502, speakerOptions{}), r.addSpeaker(64503, speakerOptions{})
		prefixes := generatePrefixes(0, 10)
		source.announcePrefixes(prefixes...)
		absent.announceRoutes(absent.buildAttributes(wire.AFIIPv4, 1, 2, 3), prefixes...)
		r.startRouter()
		waitForValue(t, "the observer's route count", observer.countRoutes, 10)
		time.Sleep(2 * time.Second)
		previous := r.getRedundancy()
		absent.setOffline(!isSourceRestarting)
		source.setOptions(func(options *speakerOptions) {
			options.isTableDeferred, options.hasRestartBit = true, isSourceRestarting
		})
		crash(r)
		waitForValue(t, "the source's OPEN count", source.countOpens, 2)
		time.Sleep(3 * time.Second)
		if hasCommit {
			r.config["routes"] = []fields{{"prefix": "172.16.0.0/24", "discard": true}}
			r.commitConfig()
		}
		time.Sleep(2 * time.Second)
		if hasSecondCrash {
			r.killProcesses(r.getActiveProcessorName())
			waitForValue(t, "the source's OPEN count", source.countOpens, 3)
			time.Sleep(time.Second)
		}
		t.Log(previous.Epoch, r.getFIB()[prefixes[0]], observer.countDeletions())
		if port := r.getFIB()[prefixes[0]]; port != source.port["name"] {
			t.Errorf("the FIB port is %q before the source has resent, expected %q", port, source.port["name"])
		}
		source.sendTable()
		waitForValue(t, "the number of routes resent to the observer", observer.countNonStaleRoutes, 10)
		assertEqual(t, "the number of routes that the observer deleted", observer.countDeletions(), 0)
	})
}

func TestCommitDuringRecoveryDelaysExport(t *testing.T) {
	checkCommitDuringRecovery(t, true, false, false)
}
func TestCommitDuringRecoveryDelaysExportControl(t *testing.T) {
	checkCommitDuringRecovery(t, false, false, false)
}
func TestCommitDuringRecoveryKeepsSource(t *testing.T) {
	checkCommitDuringRecovery(t, true, true, false)
}
func TestCommitDuringRecoveryKeepsSourceControl(t *testing.T) {
	checkCommitDuringRecovery(t, false, true, false)
}
func TestSecondRecoveryAfterCommit(t *testing.T) { checkCommitDuringRecovery(t, true, false, true) }
func TestSecondRecoveryAfterCommitControl(t *testing.T) {
	checkCommitDuringRecovery(t, false, false, true)
}
