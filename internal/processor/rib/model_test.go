package rib

import (
	"math"
	"slices"

	"nsfr/internal/processor/rib/hotloop"
	"nsfr/internal/wire/bgp"
	"nsfr/internal/wire/route"
)

// model is a naive RIB. It stores decoded paths and recomputes everything.
type model struct {
	alwaysCompareMED bool
	ports            []Port
	localRoutes      []LocalRoute
	neighbors        []*modelNeighbor
}

type modelNeighbor struct {
	config                     NeighborConfig
	importPolicy, exportPolicy *testPolicy
	routerID                   uint32
	paths                      map[route.Prefix]testPath
	publishesMarks             route.FamilySet
	isStale                    map[route.Prefix]bool
}

func (n *modelNeighbor) isInternal() bool {
	return n.config.AS == localAS
}

// modelPath is a path after import policy. from is nil for a local route.
type modelPath struct {
	testPath
	from *modelNeighbor
}

func (p modelPath) getNeighborAS() uint32 {
	if len(p.asPath) == 0 {
		return 0
	}
	return p.asPath[0]
}

func (m *model) isPortUp(id route.PortID) bool {
	return id == route.DiscardPort || slices.ContainsFunc(m.ports, func(port Port) bool { return port.ID == id && port.Up })
}

func (m *model) getSelectablePaths(prefix route.Prefix, excludedPort route.PortID) (paths []modelPath) {
	for _, neighbor := range m.neighbors {
		path, isPresent := neighbor.paths[prefix]
		if !neighbor.isInternal() {
			path.localPreference, path.originator, path.clusterList = 0, 0, nil
		}
		localID := encodeIdentifier(localRouterID)
		if !isPresent || path.port == excludedPort || !m.isPortUp(path.port) || !m.isPortUp(neighbor.config.Port) ||
			slices.Contains(path.asPath, localAS) || path.originator == localID || slices.Contains(path.clusterList, localID) {
			continue
		}
		if path.localPreference == 0 {
			path.localPreference = 100
		}
		if neighbor.importPolicy.apply(prefix, &path, neighbor.config.AS) {
			paths = append(paths, modelPath{path, neighbor})
		}
	}
	return paths
}

func keepLowest(paths []modelPath, getValue func(modelPath) int) []modelPath {
	lowest := math.MaxInt
	for _, path := range paths {
		lowest = min(lowest, getValue(path))
	}
	return slices.DeleteFunc(paths, func(path modelPath) bool { return getValue(path) > lowest })
}

// eliminatePaths follows RFC 4271 section 9.1.2.2 step by step, and leaves at most one path.
func (m *model) eliminatePaths(paths []modelPath) []modelPath {
	paths = keepLowest(paths, func(p modelPath) int { return -int(p.localPreference) })
	paths = keepLowest(paths, func(p modelPath) int { return len(p.asPath) })
	paths = keepLowest(paths, func(p modelPath) int { return int(p.origin) })
	tied := slices.Clone(paths)
	paths = slices.DeleteFunc(paths, func(p modelPath) bool {
		return slices.ContainsFunc(tied, func(other modelPath) bool {
			return other.med < p.med && (m.alwaysCompareMED || other.getNeighborAS() == p.getNeighborAS())
		})
	})
	if slices.ContainsFunc(paths, func(p modelPath) bool { return !p.from.isInternal() }) {
		paths = slices.DeleteFunc(paths, func(p modelPath) bool { return p.from.isInternal() })
	}
	paths = keepLowest(paths, func(p modelPath) int {
		if p.originator != 0 {
			return int(p.originator)
		}
		return int(p.from.routerID)
	})
	paths = keepLowest(paths, func(p modelPath) int { return len(p.clusterList) })
	return keepLowest(paths, func(p modelPath) int { return int(encodeIdentifier(p.from.config.Address)) })
}

// selectRoute returns the FIB entry of prefix, and the path to export if any.
func (m *model) selectRoute(prefix route.Prefix) (entry route.Entry, exported *modelPath) {
	for _, best := range m.eliminatePaths(m.getSelectablePaths(prefix, route.NoPort)) {
		isMarked := best.from.isStale[prefix] && best.from.publishesMarks[prefix.Family]
		entry, exported = route.Entry{Source: best.from.config.Source, Port: best.port, Stale: isMarked}, &best
	}
	for _, local := range m.localRoutes {
		if local.Prefix == prefix && m.isPortUp(local.Port) {
			entry, exported = route.Entry{Source: route.LocalSource, Port: local.Port}, nil
			if local.Originate {
				exported = &modelPath{testPath: testPath{localPreference: 100}}
			}
		}
	}
	if pathCount := len(m.getSelectablePaths(prefix, route.NoPort)); pathCount > hotloop.CountTrue(entry.Source != route.LocalSource) {
		entry.Flags = route.HasOtherPath
	}
	if entry.Port != route.DiscardPort {
		for _, backup := range m.eliminatePaths(m.getSelectablePaths(prefix, entry.Port)) {
			entry.Backup = backup.port
		}
	}
	return entry, exported
}

// getAdvertisement returns formatAttributes of the route that to must hold, or "".
func (m *model) getAdvertisement(prefix route.Prefix, to *modelNeighbor) string {
	_, best := m.selectRoute(prefix)
	return exportPath(prefix, best, to)
}

// exportPath is getAdvertisement for the given best path, which may be nil.
func exportPath(prefix route.Prefix, best *modelPath, to *modelNeighbor) string {
	if best == nil || best.from == to || slices.Contains(best.communities, bgp.CommunityNoAdvertise) {
		return ""
	}
	path, nextHop := best.testPath, to.config.LocalNextHops[prefix.Family]
	if !to.isInternal() {
		path.med = 0
	}
	if !to.exportPolicy.apply(prefix, &path, localAS) {
		return ""
	}
	switch {
	case !to.isInternal():
		if slices.Contains(path.communities, bgp.CommunityNoExport) {
			return ""
		}
		path.asPath = append([]uint32{localAS}, path.asPath...)
		path.localPreference, path.originator, path.clusterList = 0, 0, nil
	case best.from != nil && best.from.isInternal():
		if !best.from.config.ReflectorClient && !to.config.ReflectorClient {
			return ""
		}
		if path.originator == 0 {
			path.originator = best.from.routerID
		}
		path.clusterList = append([]uint32{encodeIdentifier(localRouterID)}, path.clusterList...)
	}
	if to.isInternal() && !to.config.NextHopSelf && best.from != nil {
		nextHop = getLinkAddress(path.port, prefix.Family, 2)
	}
	return formatAttributes(nextHop.AsSlice(), path.getAttributes())
}
