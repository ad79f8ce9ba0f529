//go:build blackbox

package router

import (
	"fmt"
	"testing"
	"time"

	"nsfr/test/blackbox/wire"
)

func TestOversizedCommunitySet(t *testing.T)        { checkCommunitySet(t, 100_000) }
func TestOversizedCommunitySetControl(t *testing.T) { checkCommunitySet(t, 10) }

// The router may refuse the commit. Otherwise other neighbors' routes must keep flowing.
func checkCommunitySet(t *testing.T, communityCount int) {
	r := newRouter(t)
	source, other := r.addSpeaker(64501, speakerOptions{}), r.addSpeaker(64502, speakerOptions{})
	receiver := r.addSpeaker(64503, speakerOptions{})
	for index, prefix := range generatePrefixes(0, 200) {
		source.announceRoutes(source.buildAttributes(wire.AFIIPv4, uint32(4200000000+index)), prefix)
	}
	r.startRouter()
	waitForValue(t, "route count", receiver.countRoutes, 200)

	communities := make([]string, communityCount)
	for index := range communities {
		communities[index] = fmt.Sprintf("64500:1:%d", index)
	}
	r.config["policies"] = fields{"tag": []fields{{"set": fields{"add_large_communities": communities}, "action": "accept"}}}
	source.neighbor["import"] = "tag"
	output, err := r.tryCommand("config", "commit", r.writeConfig())
	t.Logf("commit: %.200s: %.200v", output, err)

	time.Sleep(time.Second)
	other.announcePrefixes(generatePrefixes(1000, 1)...)
	receiver.waitForRoute(generatePrefixes(1000, 1)[0])
	time.Sleep(25 * time.Second)
	receiver.requireFirstSession()
}
