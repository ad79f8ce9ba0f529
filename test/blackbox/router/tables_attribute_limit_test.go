//go:build blackbox

package router

import (
	"os"
	"slices"
	"strconv"
	"syscall"
	"testing"
	"time"

	"nsfr/test/blackbox/wire"
)

// encodeCommunities returns count distinct communities, of which the first identifies setIndex.
func encodeCommunities(setIndex, count int) wire.Attribute {
	value := wire.NetworkOrder.AppendUint32(nil, uint32(1<<16+setIndex))
	for index := 1; index < count; index++ {
		value = wire.NetworkOrder.AppendUint32(value, uint32(30000+index)<<16|7)
	}
	return wire.Attribute{Flags: wire.FlagOptional | wire.FlagTransitive, Value: value}
}

// TestAttributeLimitCountsDuplicates sends 1,000,000 routes with 5,000 distinct attribute
// sets, of less than 0.6 MB together, in rotation. maximum_attribute_bytes is 16 MiB.
func TestAttributeLimitCountsDuplicates(t *testing.T) { runRepeatedSets(t, true) }

// TestAttributeLimitCountsDuplicatesControl sends the same UPDATEs, ordered by attribute set.
func TestAttributeLimitCountsDuplicatesControl(t *testing.T) { runRepeatedSets(t, false) }

func runRepeatedSets(t *testing.T, isRotated bool) {
	const setCount, updatesPerSet, routesPerUpdate, communityCount = 5000, 50, 4, 20
	r := newSerialRouter(t)
	feed := r.addSpeaker(64501, speakerOptions{})
	feed.neighbor["maximum_attribute_bytes"] = 16 * mebibyte
	r.startRouter()
	groups := slices.Collect(slices.Chunk(generatePrefixes(0, setCount*updatesPerSet*routesPerUpdate), routesPerUpdate))
	for position := range groups {
		groupIndex := position
		if !isRotated {
			groupIndex = position%updatesPerSet*setCount + position/updatesPerSet
		}
		attributes := feed.buildAttributes(wire.AFIIPv4)
		attributes[wire.AttributeCommunities] = encodeCommunities(groupIndex%setCount, communityCount)
		feed.sendMessage(wire.EncodeAnnouncement(attributes, groups[groupIndex]))
	}
	pollCondition(30*time.Second, func() bool { return feed.countDisconnects() > 0 || r.countPaths() == len(groups)*routesPerUpdate })
	status := r.getSummary().Neighbors[0]
	t.Logf("state %s, attribute_bytes %d, last_error %q", status.State, status.AttributeBytes, status.LastError)
	feed.requireFirstSession()
	assertEqual(t, "the number of paths", r.countPaths(), len(groups)*routesPerUpdate)
}

// TestSharedAttributeLimit has 60 neighbors with 24 MB of attribute sets each, a tenth of the
// default maximum_attribute_bytes.
func TestSharedAttributeLimit(t *testing.T) { runLargeFeeds(t, 60) }

// TestSharedAttributeLimitControl has 30 such neighbors.
func TestSharedAttributeLimitControl(t *testing.T) { runLargeFeeds(t, 30) }

// TestSharedAttributeLimitOnSmallMachine shows the router a cgroup limit of 8 GiB, in the test's own mount namespace.
func TestSharedAttributeLimitOnSmallMachine(t *testing.T) {
	const cgroupDirectory = "/sys/fs/cgroup"
	requireNamespace(t)
	if err := syscall.Mount("tmpfs", cgroupDirectory, "tmpfs", 0, ""); err != nil {
		t.Fatal(err)
	}
	if err := os.WriteFile(cgroupDirectory+"/memory.max", []byte(strconv.Itoa(8<<30)), 0o644); err != nil {
		t.Fatal(err)
	}
	runLargeFeeds(t, 60)
}

func runLargeFeeds(t *testing.T, feedCount int) {
	const setCount, communityCount = 100_000, 58
	r := newSerialRouter(t)
	for index := range feedCount {
		r.addSpeaker(uint32(64510+index), speakerOptions{}).neighbor["export"] = "reject"
	}
	r.startRouter()
	prefixes := generatePrefixes(0, setCount)
	for _, feed := range r.speakers {
		attributes := feed.buildAttributes(wire.AFIIPv4)
		feed.sendGroups(prefixes, 1, func(index int) wire.AttributeSet {
			attributes[wire.AttributeCommunities] = encodeCommunities(index, communityCount)
			return attributes
		})
	}
	hasDisconnected := func(feed *speaker) bool { return feed.countDisconnects() > 0 }
	waitUntil(t, time.Minute, "all paths or a closed session", func() bool {
		return r.countPaths() == feedCount*setCount || slices.ContainsFunc(r.speakers, hasDisconnected)
	})
	assertEqual(t, "the number of paths", r.countPaths(), feedCount*setCount)
	maxByteCount := 0
	for _, status := range r.getSummary().Neighbors {
		if maxByteCount = max(maxByteCount, status.AttributeBytes); status.State != "Established" {
			t.Errorf("%s is %s, expected Established: %s", status.Address, status.State, status.LastError)
		}
	}
	t.Logf("the largest attribute_bytes is %d", maxByteCount)
	for _, feed := range r.speakers {
		feed.requireFirstSession()
	}
}
