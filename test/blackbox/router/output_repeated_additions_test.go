//go:build blackbox

package router

import (
	"fmt"
	"slices"
	"testing"
)

// runRepeatedAdditions has an export policy whose termCount terms add the same 100 large communities.
func runRepeatedAdditions(t *testing.T, termCount int) {
	r := newRouter(t)
	source, observer := r.addSpeaker(64501, speakerOptions{}), r.addSpeaker(64502, speakerOptions{})
	communities := make([]string, 100)
	for index := range communities {
		communities[index] = fmt.Sprintf("64500:1:%d", index)
	}
	terms := slices.Repeat([]fields{{"set": fields{"add_large_communities": communities}}}, termCount)
	r.config["policies"], observer.neighbor["export"] = fields{"tag": append(terms, fields{"action": "accept"})}, "tag"
	source.announcePrefixes(generatePrefixes(0, 10)...)
	r.startRouter()
	waitForValue(t, "the observer's route count", observer.countRoutes, 10)
}

func TestRepeatedAdditionsKeepRoutes(t *testing.T) { runRepeatedAdditions(t, 55) }

func TestRepeatedAdditionsKeepRoutesControl(t *testing.T) { runRepeatedAdditions(t, 54) }
