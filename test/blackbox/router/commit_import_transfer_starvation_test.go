//go:build blackbox

package router

import (
	"fmt"
	"net/netip"
	"sync"
	"testing"
	"time"

	"nsfr/test/blackbox/wire"
)

// TestImportCommitsWithholdEndOfRIB restarts a session gracefully while commits keep changing a community in the import policy of
// the table's source. The receiver reads the table in a fifth of the grace period, so it must get End-of-RIB within that period.
func TestImportCommitsWithholdEndOfRIB(t *testing.T) {
	f := startTransferFixture(t, 400_000, 2<<20)
	f.feed.neighbor["import"] = "tag"
	f.requireEndOfRIBInTime(true, 200*time.Millisecond)
}

// TestImportCommitsWithholdEndOfRIBControl changes that community in the receiver's export policy.
func TestImportCommitsWithholdEndOfRIBControl(t *testing.T) {
	f := startTransferFixture(t, 400_000, 2<<20)
	f.receiver.neighbor["export"] = "tag"
	f.requireEndOfRIBInTime(true, 200*time.Millisecond)
}

// TestUnrelatedCommitsWithholdEndOfRIBInBurst restarts the session during a burst that exceeds the receiver's rate.
// The commits change only the export policy of another neighbor, and so none of the receiver's routes.
func TestUnrelatedCommitsWithholdEndOfRIBInBurst(t *testing.T) { runTransferInBurst(t, true) }

// TestUnrelatedCommitsWithholdEndOfRIBInBurstControl has the same burst without commits.
func TestUnrelatedCommitsWithholdEndOfRIBInBurstControl(t *testing.T) { runTransferInBurst(t, false) }

func runTransferInBurst(t *testing.T, hasCommits bool) {
	const prefixCount, stepSize, stepInterval = 240_000, 8000, 100 * time.Millisecond
	f := startTransferFixture(t, prefixCount, 1500<<10)
	f.feed.neighbor["export"] = "tag"
	var burst sync.WaitGroup
	t.Cleanup(burst.Wait)
	burst.Go(func() {
		for step := 0; t.Context().Err() == nil; step++ {
			f.feed.sendGroups(f.prefixes[step*stepSize%prefixCount:][:stepSize], 3, func(index int) wire.AttributeSet {
				return f.feed.buildAttributes(wire.AFIIPv4, uint32(100_000+step), uint32(100_000+index))
			})
			time.Sleep(stepInterval)
		}
	})
	// The transfer is affected only if a batch starts while a commit is being evaluated.
	f.requireEndOfRIBInTime(hasCommits, 10*time.Millisecond)
}

const transferGracePeriod = 15 * time.Second

// transferFixture is a router whose receiver holds the prefixes of feed.
type transferFixture struct {
	*router
	feed, receiver *speaker
	prefixes       []netip.Prefix
}

// startTransferFixture limits the receiver to readBytesPerSecond once it has the table.
func startTransferFixture(t *testing.T, prefixCount, readBytesPerSecond int) transferFixture {
	r := newSerialRouter(t)
	r.setGracePeriod(transferGracePeriod)
	feed, receiver := r.addFeeds(1)[0], r.addSpeaker(64502, speakerOptions{readBytesPerSecond: 1 << 30})
	prefixes := generatePrefixes(0, prefixCount)
	feed.sendRoutes = func() { feed.sendFullTable(prefixes) }
	r.startRouter()
	waitUntil(t, time.Minute, "the table at the receiver", func() bool { return receiver.countRoutes() == prefixCount })
	r.waitUntilIdleAndReady()
	receiver.setOptions(func(options *speakerOptions) { options.readBytesPerSecond = readBytesPerSecond })
	return transferFixture{r, feed, receiver, prefixes}
}

// requireEndOfRIBInTime restarts the receiver's session. With hasCommits, it changes the policy "tag" until End-of-RIB arrives.
func (f transferFixture) requireEndOfRIBInTime(hasCommits bool, commitInterval time.Duration) {
	markerCount, startTime, commitCount := f.receiver.countEndOfRIBs(), time.Now(), 0
	f.receiver.disconnectSession()
	f.receiver.setOffline(false)
	for f.receiver.countEndOfRIBs() == markerCount {
		if time.Since(startTime) > transferGracePeriod {
			f.t.Fatalf("no End-of-RIB after %v and %d commits, and %d of %d routes have not been resent",
				transferGracePeriod, commitCount, len(f.prefixes)-f.receiver.countNonStaleRoutes(), len(f.prefixes))
		}
		if time.Sleep(commitInterval); hasCommits {
			commitCount++
			communities := []string{fmt.Sprint("64500:", commitCount)}
			f.config["policies"] = fields{"tag": []fields{{"set": fields{"add_communities": communities}, "action": "accept"}}}
			f.commitConfig()
		}
	}
	f.t.Logf("End-of-RIB came after %v and %d commits", time.Since(startTime), commitCount)
	assertEqual(f.t, "the number of deleted routes", f.receiver.countDeletions(), 0)
}
