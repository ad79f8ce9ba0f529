//go:build blackbox

package router

import (
	"bytes"
	"testing"
	"time"

	"nsfr/test/blackbox/wire"
)

// checkChangeAfterRecoveryCommit changes the import of a feed that has resent its table, and with changesExport the
// export of a third neighbor, while another feed's transfer advances. The first feed then changes its AS paths.
func checkChangeAfterRecoveryCommit(t *testing.T, changesExport bool) {
	r := newRouter(t)
	r.setGracePeriod(120 * time.Second)
	feed, slow := r.addSpeaker(64501, speakerOptions{}), r.addSpeaker(64502, speakerOptions{})
	receiver, other := r.addSpeaker(64503, speakerOptions{}), r.addSpeaker(64504, speakerOptions{})
	prefixes, slowPrefixes := generatePrefixes(0, 100), generatePrefixes(100, 10_000)
	feed.announcePrefixes(prefixes...)
	slow.announcePrefixes(slowPrefixes...)
	r.config["policies"] = fields{
		"prefer":  []fields{{"set": fields{"local_preference": 200}, "action": "accept"}},
		"set-med": []fields{{"set": fields{"med": 5}, "action": "accept"}},
	}
	r.startRouter()
	waitForValue(t, "the receiver's route count", receiver.countRoutes, len(prefixes)+len(slowPrefixes))
	r.waitUntilReady()
	slow.setOptions(func(options *speakerOptions) { options.isTableDeferred = true })
	r.killBothProcessors()
	waitUntil(t, defaultTimeout, "a standby and new sessions", func() bool {
		return r.findActive().StandbySynchronized && slow.countOpens() > 1 && slow.isEstablished() && receiver.countOpens() > 1
	})
	waitForValue(t, "the number of resent routes", receiver.countNonStaleRoutes, len(prefixes))
	if feed.neighbor["import"] = "prefer"; changesExport {
		other.neighbor["export"] = "set-med"
	}
	r.commitConfig()
	time.Sleep(time.Second)

	previousPath, changeTime := receiver.getRoute(prefixes[0])[wire.AttributeASPath].Value, time.Now()
	feed.announceRoutes(feed.buildAttributes(wire.AFIIPv4, 1, 2, 3), prefixes...)
	hasChanged := func() bool {
		return !bytes.Equal(receiver.getRoute(prefixes[0])[wire.AttributeASPath].Value, previousPath)
	}
	timeout := time.Duration(getIntegerSetting("TIMEOUT_SECONDS", 5)) * time.Second
	for ; !pollCondition(time.Second, hasChanged) && time.Since(changeTime) < timeout; slowPrefixes = slowPrefixes[100:] {
		slow.announcePrefixes(slowPrefixes[:100]...)
	}
	if delay := time.Since(changeTime); delay > 2*time.Second {
		t.Errorf("the receiver kept the previous AS path for %v, expected less than 2 s", delay.Round(time.Second))
	}
}

// A neighbor whose export is unchanged is sent each change of a resent prefix at once.
func TestChangeAfterRecoveryCommitIsExported(t *testing.T) { checkChangeAfterRecoveryCommit(t, true) }
func TestChangeAfterRecoveryCommitIsExportedControl(t *testing.T) {
	checkChangeAfterRecoveryCommit(t, false)
}
