package forwardbench

import (
	"math/rand/v2"
	"net/netip"
	"slices"

	"github.com/gaissmai/bart"

	"nsfr/internal/lab/workload"
	"nsfr/internal/wire/route"
)

// zipfExponent sends half of the packets to about 100 of a million prefixes.
const zipfExponent = 1.1

// probe is a destination with the index of the port by which it must leave.
type probe struct {
	destination netip.Addr
	portIndex   byte
}

// table holds the card's routes and the traffic for them. The expected ports
// come from a reference that shares no code with the card's FIB.
type table struct {
	random                    *rand.Rand
	routes                    []route.Change
	reference                 bart.Table[byte]
	uniformProbes, zipfProbes []probe
	// added holds the prefixes that the latest changes added.
	added []route.Prefix
}

func newTable(spec workload.Spec) (*table, error) {
	spec.FeedCount = 1
	universe, err := workload.NewUniverse(spec)
	if err != nil {
		return nil, err
	}
	t := &table{random: rand.New(rand.NewPCG(spec.Seed, 0))}
	// A card learns its routes in no particular order.
	for _, index := range t.random.Perm(universe.Len()) {
		prefix, portIndex := universe.GetPrefix(uint32(index)), t.random.IntN(portCount)
		t.reference.Insert(prefix.NetIP(), byte(portIndex))
		t.routes = append(t.routes, route.Change{Prefix: prefix, Entry: route.Entry{Source: route.LocalSource, Port: getPortID(portIndex)}})
	}
	zipf := rand.NewZipf(t.random, zipfExponent, 1, uint64(len(t.routes)-1))
	for _, index := range t.random.Perm(len(t.routes)) {
		t.uniformProbes = append(t.uniformProbes, t.getProbe(index))
		t.zipfProbes = append(t.zipfProbes, t.getProbe(int(zipf.Uint64())))
	}
	return t, nil
}

// listFamilies returns the families that have a route.
func (t *table) listFamilies() (families []route.Family) {
	for _, family := range route.Families {
		if slices.ContainsFunc(t.routes, func(change route.Change) bool { return change.Prefix.Family == family }) {
			families = append(families, family)
		}
	}
	return families
}

func (t *table) getProbe(routeIndex int) probe {
	destination := t.routes[routeIndex].Prefix.Addr()
	portIndex, _ := t.reference.Lookup(destination)
	return probe{destination, portIndex}
}

// drawChanges returns count changes that move no destination to another port:
// new backup ports, more specific prefixes, and the removal of those.
func (t *table) drawChanges(count int) []route.Change {
	changes := make([]route.Change, 0, count)
	for ; len(t.added) > 0 && len(changes) < count; t.added = t.added[1:] {
		changes = append(changes, route.Change{Prefix: t.added[0]})
	}
	for len(changes) < count {
		change := t.routes[t.random.IntN(len(t.routes))]
		change.Entry.Backup = getPortID(t.random.IntN(portCount))
		if len(changes)%2 == 0 && change.Prefix.Length < change.Prefix.Family.MaxLength() {
			change.Prefix.Length++
			if _, exists := t.reference.Get(change.Prefix.NetIP()); exists {
				continue
			}
			t.added = append(t.added, change.Prefix)
		}
		changes = append(changes, change)
	}
	return changes
}
