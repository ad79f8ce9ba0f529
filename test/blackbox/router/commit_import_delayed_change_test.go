//go:build blackbox

package router

import (
	"bytes"
	"net/netip"
	"testing"
	"time"

	"nsfr/test/blackbox/wire"
)

// TestPathChangeWaitsBehindImportCommit has a neighbor change the AS path of 200 routes directly after the second of two
// commits that add a community to all of its routes. The receiver needs about a minute for the table that each commit changes.
func TestPathChangeWaitsBehindImportCommit(t *testing.T) { runPathChangeAfterCommit(t, true) }

// TestPathChangeWaitsBehindImportCommitControl adds that community in the receiver's export policy.
func TestPathChangeWaitsBehindImportCommitControl(t *testing.T) { runPathChangeAfterCommit(t, false) }

func runPathChangeAfterCommit(t *testing.T, changesImport bool) {
	const prefixCount, changedCount, changedAS, readBytesPerSecond, delayLimit = 1_000_000, 200, 4_100_000_000, 256 << 10, 10 * time.Second
	r := newSerialRouter(t)
	var startTime time.Time
	delays := map[netip.Prefix]time.Duration{}
	changedSuffix := wire.NetworkOrder.AppendUint32(nil, changedAS)
	feed := r.addSpeaker(64501, speakerOptions{})
	receiver := r.addSpeaker(64502, speakerOptions{readBytesPerSecond: 1 << 30, onUpdate: func(update wire.UpdateMessage) {
		for _, prefix := range update.Announced {
			if delays[prefix] == 0 && bytes.HasSuffix(update.Attributes[wire.AttributeASPath].Value, changedSuffix) {
				delays[prefix] = time.Since(startTime)
			}
		}
	}})
	r.startRouter()
	prefixes := generatePrefixes(0, prefixCount)
	feed.sendFullTable(prefixes)
	waitUntil(t, 2*time.Minute, "the table at the receiver", func() bool { return receiver.countRoutes() == prefixCount })
	r.waitUntilIdle(receiver)
	r.waitUntilReady()
	receiver.setOptions(func(options *speakerOptions) { options.readBytesPerSecond = readBytesPerSecond })

	if changesImport {
		feed.neighbor["import"] = "tag"
	} else {
		receiver.neighbor["export"] = "tag"
	}
	var changed []netip.Prefix
	for index := range changedCount {
		changed = append(changed, prefixes[(index+1)*(prefixCount/changedCount)-1])
	}
	for _, community := range []string{"64500:1", "64500:2"} {
		time.Sleep(3 * time.Second)
		r.config["policies"] = fields{"tag": []fields{{"set": fields{"add_communities": []string{community}}, "action": "accept"}}}
		r.commitConfig()
	}
	readState(receiver, func(*speakerState) bool { startTime = time.Now(); return true })
	feed.sendGroups(changed, 1, func(index int) wire.AttributeSet {
		return feed.buildAttributes(wire.AFIIPv4, uint32(1+index), changedAS)
	})

	pollCondition(2*time.Minute, func() bool {
		return readState(receiver, func(*speakerState) bool { return len(delays) == changedCount })
	})
	receiver.requireFirstSession()
	receiver.Mutex.Lock()
	defer receiver.Mutex.Unlock()
	lateCount, maxDelay := changedCount-len(delays), time.Duration(0)
	for _, delay := range delays {
		if maxDelay = max(maxDelay, delay); delay > delayLimit {
			lateCount++
		}
	}
	t.Logf("the longest delay is %v", maxDelay)
	if lateCount > 0 {
		t.Errorf("%d of %d changed paths took over %v to reach the receiver, and the last one took %v",
			lateCount, changedCount, delayLimit, maxDelay)
	}
}
