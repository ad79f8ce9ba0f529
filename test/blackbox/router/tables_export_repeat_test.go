//go:build blackbox

package router

import (
	"testing"
	"time"

	"nsfr/test/blackbox/wire"
)

// TestTwoExportCommitsResendTable commits two export policies, each of which changes one
// prefix, while the receiver is behind with 100,000 other changes.
func TestTwoExportCommitsResendTable(t *testing.T) { runExportCommits(t, 2) }

// TestTwoExportCommitsResendTableControl commits one.
func TestTwoExportCommitsResendTableControl(t *testing.T) { runExportCommits(t, 1) }

func runExportCommits(t *testing.T, commitCount int) {
	const prefixCount, changedCount = 1_000_000, 100_000
	r := newSerialRouter(t)
	feed, receiver := r.addSpeaker(64501, speakerOptions{}), r.addSpeaker(64502, speakerOptions{readBytesPerSecond: 1 << 30})
	r.startRouter()
	prefixes := generatePrefixes(0, prefixCount)
	feed.sendFullTable(prefixes)
	waitUntil(t, time.Minute, "the whole table", func() bool { return receiver.countRoutes() == prefixCount })
	r.waitUntilIdle(receiver)
	countAnnouncements := func() int { return readState(receiver, func(state *speakerState) int { return state.announcedCount }) }
	previousCount := countAnnouncements()

	receiver.setOptions(func(options *speakerOptions) { options.readBytesPerSecond = 500_000 })
	feed.sendGroups(prefixes[:changedCount], 1, func(index int) wire.AttributeSet { return feed.buildAttributes(wire.AFIIPv4, uint32(100_000+index)) })
	time.Sleep(time.Second)
	for index := range commitCount {
		r.config["prefix_lists"] = fields{"one": []string{prefixes[index].String()}}
		r.config["policies"] = fields{"out": []fields{{"match": fields{"prefix_list": "one"}, "action": "reject"}, {"action": "accept"}}}
		receiver.neighbor["export"] = "out"
		r.commitConfig()
		time.Sleep(time.Second)
	}
	receiver.setOptions(func(options *speakerOptions) { options.readBytesPerSecond = 1 << 30 })
	r.waitUntilIdle(receiver)
	if count := countAnnouncements() - previousCount; count > changedCount+commitCount {
		t.Errorf("the receiver got %d announcements, expected at most %d", count, changedCount+commitCount)
	}
}
