package checker

import (
	"sort"

	"nsfr/internal/lab/checker/model"
	"nsfr/internal/lab/record"
	"nsfr/internal/lab/workload"
	"nsfr/internal/wire/route"
)

// portResource follows the address families among the resources of a session.
const portResource = route.FamilyCount

// outage is a period in which one resource of a session is down: the routes of
// one address family, or the port.
type outage struct {
	interval
	sessionID, resource int
}

// outageIndex finds what is down in a window without visiting every session.
type outageIndex struct {
	sessionCount int
	// outages are ordered by their end.
	outages []outage
}

func newOutageIndex(sessions []*sessionHistory, getPeriods func(availability) intervalSet) outageIndex {
	var outages []outage
	for id, session := range sessions {
		for resource, available := range append(session.routes[:], session.port) {
			for _, period := range getPeriods(available) {
				outages = append(outages, outage{period, id, resource})
			}
		}
	}
	return outageIndex{len(sessions), sortByTime(outages, func(down outage) record.Time { return down.end })}
}

// getState returns the state in which each resource is down that has an outage
// for which applies is true. applies must imply that the outage intersects window.
func (x outageIndex) getState(window interval, applies func(period, window interval) bool) (state model.State) {
	var down [portResource + 1]workload.Bitset
	for resource := range down {
		down[resource] = workload.NewBitset(x.sessionCount)
	}
	first := sort.Search(len(x.outages), func(index int) bool { return x.outages[index].end >= window.start })
	for _, candidate := range x.outages[first:] {
		if applies(candidate.interval, window) {
			down[candidate.resource].Add(uint32(candidate.sessionID))
		}
	}
	return model.State{DownSessions: [route.FamilyCount]workload.Bitset(down[:]), DownPorts: down[portResource]}
}
