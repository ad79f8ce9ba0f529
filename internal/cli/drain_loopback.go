package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"nsfr/internal/api"
	"nsfr/internal/config"
)

// No port counts the traffic that follows the routes of a loopback session. So a drain checks what depends on those sessions.

var errRouteFound = errors.New("a route was found")

// findDependency sets Dependency and IsAnchor. It removes the ports of a loopback neighbor on which nothing depends.
func (t *drainTraffic) findDependency(ctx context.Context, client *api.Client, summary *api.BGPSummary) error {
	sessions := slices.DeleteFunc(slices.Clone(summary.Neighbors), func(neighbor api.Neighbor) bool {
		return neighbor.Port != config.LoopbackName || !neighbor.IsUp()
	})
	for _, session := range sessions {
		if t.Name == fmt.Sprint("card ", session.Card) && !slices.Contains(session.Capabilities, "graceful-restart") {
			t.IsAnchor = true
			t.Dependency = fmt.Sprintf("it anchors the session with %s, which lacks graceful restart: drain and disable that first",
				session.Address)
		}
	}
	if !t.LoopbackNeighbor.IsValid() {
		return nil
	}
	isUndrained := func(session api.Neighbor) bool {
		return !slices.ContainsFunc(summary.Drains, func(target api.DrainedTarget) bool {
			return target.LoopbackNeighbor == session.Address
		})
	}
	hasOurRoutes := func(session api.Neighbor) bool {
		return session.Address == t.LoopbackNeighbor &&
			slices.ContainsFunc(session.Families, func(family api.NeighborFamily) bool { return family.AdvertisedCount > 0 })
	}
	filter := api.RouteFilter{Neighbor: t.LoopbackNeighbor, BestOnly: true}
	err := client.WalkRoutes(ctx, filter, func(route *api.Route) error {
		t.Dependency = fmt.Sprintf("on all IS-IS links, since it has the best route to %s", route.Prefix)
		return errRouteFound
	})
	switch {
	case errors.Is(err, errRouteFound):
	case err != nil:
		return err
	case slices.ContainsFunc(sessions, hasOurRoutes) && !slices.ContainsFunc(sessions, isUndrained):
		t.Dependency = "on all IS-IS links, since no other loopback session advertises this router's routes"
	default:
		t.Ports = []string{}
	}
	return nil
}
