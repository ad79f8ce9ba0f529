//go:build blackbox

package router

import (
	"fmt"
	"testing"
	"time"

	"nsfr/test/blackbox/wire"
)

// runLargeBestPaths has an import policy that adds communityCount large communities to each of 100,000
// attribute sets. Meanwhile another neighbor announces routes with 1 and with 151 communities.
func runLargeBestPaths(t *testing.T, communityCount int) {
	const setCount, otherCount = 100_000, 20
	r := newSerialRouter(t)
	source, other, observer := r.addSpeaker(64501, speakerOptions{}), r.addSpeaker(64502, speakerOptions{}), r.addSpeaker(64503, speakerOptions{})
	communities := make([]string, communityCount)
	for index := range communities {
		communities[index] = fmt.Sprintf("64500:1:%d", index)
	}
	r.config["policies"] = fields{"tag": []fields{{"set": fields{"add_large_communities": communities}, "action": "accept"}}}
	source.neighbor["import"], source.neighbor["export"], other.neighbor["export"] = "tag", "reject", "reject"
	r.startRouter()
	r.enforceMemoryLimit(16 << 10)
	source.sendGroups(generatePrefixes(0, setCount), 1, func(index int) wire.AttributeSet { return source.buildAttributes(wire.AFIIPv4, uint32(100_000+index)) })
	otherPrefixes := generatePrefixes(setCount, otherCount)
	for index, prefix := range otherPrefixes {
		attributes := other.buildAttributes(wire.AFIIPv4)
		attributes[wire.AttributeCommunities] = encodeCommunities(index, 1+index%2*150)
		other.announceRoutes(attributes, prefix)
		time.Sleep(500 * time.Millisecond)
	}
	var missingIndexes []int
	if !pollCondition(time.Duration(getIntegerSetting("TIMEOUT_SECONDS", 10))*time.Second, func() bool {
		missingIndexes = nil
		for index, prefix := range otherPrefixes {
			if observer.getRoute(prefix) == nil {
				missingIndexes = append(missingIndexes, index)
			}
		}
		return missingIndexes == nil
	}) {
		t.Errorf("the observer lacks the other neighbor's routes %v in epoch %d\n%s", missingIndexes, r.getRedundancy().Epoch.Counter, r.describeCommand("show", "bgp", "summary"))
	}
	r.logWarnings(10)
	other.requireFirstSession()
}

func TestLargeBestPathsSpareOtherNeighbor(t *testing.T) { runLargeBestPaths(t, 5000) }

func TestLargeBestPathsSpareOtherNeighborControl(t *testing.T) { runLargeBestPaths(t, 10) }
