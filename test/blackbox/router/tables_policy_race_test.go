//go:build blackbox

package router

import (
	"bytes"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"nsfr/test/blackbox/wire"
)

var (
	prefixesPerSet   = flag.Int("prefixes-per-set", 400, "prefixes with one attribute set in TestImportPolicyChangeDuringSelection")
	raceRoundCount   = flag.Int("rounds", 20, "rounds of TestImportPolicyChangeDuringSelection")
	lowersPreference = flag.Bool("lower-preference", false, "TestImportPolicyChangeDuringSelection lowers local_preference instead of disabling ports")
)

// TestImportPolicyChangeDuringSelection disables the ports of the best and the backup path, and
// changes the import policy of the third path, in one commit.
func TestImportPolicyChangeDuringSelection(t *testing.T) { runImportPolicyChange(t, true) }

// TestImportPolicyChangeDuringSelectionControl makes the same changes in two commits.
func TestImportPolicyChangeDuringSelectionControl(t *testing.T) { runImportPolicyChange(t, false) }

func runImportPolicyChange(t *testing.T, isOneCommit bool) {
	const prefixCount = 1_000_000
	r := newSerialRouter(t)
	first, second, third := r.addSpeaker(64501, speakerOptions{}), r.addSpeaker(64501, speakerOptions{}), r.addSpeaker(64503, speakerOptions{})
	observer := r.addSpeaker(64504, speakerOptions{})
	policies := fields{}
	r.config["policies"] = policies
	setTag := func(value int) {
		policies["tag"] = []fields{{"set": fields{"add_communities": []string{fmt.Sprintf("%d:%d", routerAS, value)}}, "action": "accept"}}
	}
	setDrained := func(isDrained bool) {
		preference := 200
		if !*lowersPreference {
			first.port["disabled"], second.port["disabled"] = isDrained, isDrained
		} else if isDrained {
			preference = 50
		}
		policies["transit"] = []fields{{"set": fields{"local_preference": preference}, "action": "accept"}}
	}
	setTag(0)
	setDrained(false)
	first.neighbor["import"], second.neighbor["import"], third.neighbor["import"] = "transit", "transit", "tag"
	first.neighbor["export"], second.neighbor["export"], third.neighbor["export"] = "reject", "reject", "reject"
	prefixes := generatePrefixes(0, prefixCount)
	first.announcePrefixes(prefixes...)
	second.announcePrefixes(prefixes...)
	r.startRouter()
	r.waitForPathCount(time.Minute, 2*prefixCount)
	// The prefixes of one set lie within 16,384 consecutive ones.
	random := rand.New(rand.NewPCG(1, 1))
	for block := range slices.Chunk(prefixes, 1<<14) {
		random.Shuffle(len(block), func(a, b int) { block[a], block[b] = block[b], block[a] })
	}
	third.sendGroups(prefixes, *prefixesPerSet, func(index int) wire.AttributeSet { return third.buildAttributes(wire.AFIIPv4, uint32(100_000+index)) })

	for round := 1; round <= *raceRoundCount; round++ {
		r.waitForPathCount(time.Minute, 3*prefixCount)
		r.waitUntilIdle(observer)
		if setDrained(true); !isOneCommit {
			r.commitConfig()
			r.waitUntilIdle(observer)
		}
		setTag(round)
		r.commitConfig()
		r.waitUntilIdle(observer)
		expected := encodeWords(uint32(routerAS<<16 | round))
		var outdated []netip.Prefix
		if !pollCondition(5*time.Second, func() bool {
			outdated = slices.DeleteFunc(slices.Clone(prefixes), func(prefix netip.Prefix) bool {
				return bytes.Equal(observer.getRoute(prefix)[wire.AttributeCommunities].Value, expected)
			})
			return len(outdated) == 0
		}) {
			t.Fatalf("round %d: %d of %d routes at the observer are outdated. %v has COMMUNITIES %x, expected %x\n%s", round,
				len(outdated), prefixCount, outdated[0], observer.getRoute(outdated[0])[wire.AttributeCommunities].Value, expected, r.describeRoute(outdated[0]))
		}
		setDrained(false)
		r.commitConfig()
	}
}
