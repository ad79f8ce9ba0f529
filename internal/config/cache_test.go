package config

import (
	"fmt"
	"testing"
)

func TestCacheKeepsTheTwoMostRecentlyUsedConfigs(t *testing.T) {
	var cache Cache
	parseWithAS := func(as uint32) *Router {
		router, err := cache.Parse("test", fmt.Appendf(nil, "as: %d\nrouter_id: 192.0.2.1\n", as))
		if err != nil || router.AS != as {
			t.Fatalf("the config with AS %d parses to %+v with error %v", as, router, err)
		}
		return router
	}
	committed, firstCandidate := parseWithAS(64500), parseWithAS(64501)
	parseWithAS(64500)
	parseWithAS(64502)
	if _, err := cache.Parse("test", []byte("as: x")); err == nil {
		t.Error("an invalid config is accepted")
	}
	if parseWithAS(64500) != committed || parseWithAS(64501) == firstCandidate {
		t.Error("the cache did not evict the least recently used config")
	}
}
