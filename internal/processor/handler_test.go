package processor

import (
	"testing"
	"testing/synctest"

	"nsfr/internal/policy"
	"nsfr/internal/rib"
	"nsfr/internal/route"
)

// A RIB that is loading selects nothing, so a sweep that waited would deadlock.
func TestSweepDoesNotWaitForTheOtherFamily(t *testing.T) {
	for _, sweep := range []func(*neighbor, route.Family, string){(*neighbor).Flush, (*neighbor).SweepStale} {
		synctest.Test(t, func(t *testing.T) {
			a := &active{ctx: t.Context(), rib: rib.New(rib.Options{Recovering: true})}
			defer a.rib.Close()
			a.takeover = newTakeover(a)
			routes := a.rib.AddNeighbor(rib.NeighborConfig{Source: route.FirstNeighborSource, Import: policy.AcceptAll, Export: policy.AcceptAll})
			n := &neighbor{active: a, routes: routes}
			for _, family := range route.Families {
				sweep(n, family, "expired")
			}
		})
	}
}
