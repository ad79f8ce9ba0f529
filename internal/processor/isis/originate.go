package isis

import (
	"bytes"
	"cmp"
	"maps"
	"math"
	"net/netip"
	"slices"
	"time"

	"nsfr/internal/platform/wait"
	wire "nsfr/internal/wire/isis"
)

const (
	// An own LSP has the longest lifetime and is refreshed at half of it, which outlasts any time without a processor.
	ownLifetime     = math.MaxUint16 * time.Second
	refreshLifetime = ownLifetime / 2

	fragmentCount = 256
	// tlvHeaderReserve covers the TLV headers of a full fragment: one for each of three types, and for each 234 bytes of entries.
	tlvHeaderReserve = 2 * (3 + wire.MaxOriginatedSize/234 + 1)
)

// item is a neighbor or a prefix of the router's own LSPs.
type item struct {
	neighbor wire.NodeID
	prefix   netip.Prefix
}

func (a item) compare(b item) int {
	return cmp.Or(a.prefix.Compare(b.prefix), cmp.Compare(a.neighbor, b.neighbor))
}

func (a item) getSize() int {
	if a.prefix.IsValid() {
		return wire.Prefix{Prefix: a.prefix}.GetSize()
	}
	return wire.NeighborSize
}

// collectItems returns what the router advertises, each with its lowest metric. Parallel links are thus one item.
func (i *Instance) collectItems() map[item]uint32 {
	metrics := map[item]uint32{}
	add := func(key item, metric uint32) {
		if previous, isPresent := metrics[key]; !isPresent || metric < previous {
			metrics[key] = metric
		}
	}
	prefixes := slices.Clone(i.config.Prefixes)
	for _, current := range i.circuits {
		if current.isInTopology() {
			add(item{neighbor: current.adjacency.Neighbor.GetNodeID()}, current.getMetric())
			prefixes = append(prefixes, current.Prefixes...)
		}
	}
	for _, prefix := range prefixes {
		add(item{prefix: prefix.Prefix.Masked()}, prefix.Metric)
	}
	return metrics
}

// getItemFragments returns the fragment that now holds each item.
func (i *Instance) getItemFragments() map[item]uint8 {
	fragments := map[item]uint8{}
	for _, stored := range i.database.getSystemEntries(i.config.SystemID) {
		for _, neighbor := range stored.Neighbors {
			fragments[item{neighbor: neighbor.ID}] = stored.ID.GetFragment()
		}
		for _, prefix := range stored.Prefixes {
			fragments[item{prefix: prefix.Prefix}] = stored.ID.GetFragment()
		}
	}
	return fragments
}

// buildFragments returns the content of each fragment in use. An item stays in its fragment, because it would vanish
// for a moment at routers that receive the two changed fragments in the wrong order. A new one takes the first with room.
// All fragments together hold over 15,000 items, and a router has at most 1,000 ports.
func (i *Instance) buildFragments() map[wire.LSPID]wire.Content {
	first := wire.Content{Overload: i.GetOverloadReason() != "", Addressing: i.config.Addressing, Hostname: i.config.Hostname}
	getCapacity := func(content wire.Content) int {
		return wire.MaxOriginatedSize - tlvHeaderReserve - len(wire.NewLSP(wire.Summary{}, content, "any key").Data)
	}
	capacities := slices.Repeat([]int{getCapacity(wire.Content{})}, fragmentCount)
	capacities[0] = getCapacity(first)

	metrics, previous := i.collectItems(), i.getItemFragments()
	items, assigned := slices.SortedFunc(maps.Keys(metrics), item.compare), make(map[item]uint8, len(metrics))
	for _, key := range items {
		if fragment, isAdvertised := previous[key]; isAdvertised && capacities[fragment] >= key.getSize() {
			assigned[key] = fragment
			capacities[fragment] -= key.getSize()
		}
	}
	node := i.config.SystemID.GetNodeID()
	contents := map[wire.LSPID]wire.Content{node.GetLSPID(0): first}
	for _, key := range items {
		fragment, isAssigned := assigned[key]
		if !isAssigned {
			index := slices.IndexFunc(capacities, func(capacity int) bool { return capacity >= key.getSize() })
			if index < 0 {
				continue
			}
			fragment = uint8(index)
			capacities[fragment] -= key.getSize()
		}
		content := contents[node.GetLSPID(fragment)]
		if key.prefix.IsValid() {
			content.Prefixes = append(content.Prefixes, wire.Prefix{Prefix: key.prefix, Metric: metrics[key]})
		} else {
			content.Neighbors = append(content.Neighbors, wire.Neighbor{ID: key.neighbor, Metric: metrics[key]})
		}
		contents[node.GetLSPID(fragment)] = content
	}
	return contents
}

// originate replaces the own LSPs that differ from their content, are old or are superseded, and purges the unused ones.
func (i *Instance) originate(now time.Time) {
	contents := i.buildFragments()
	ids := slices.AppendSeq(slices.Collect(maps.Keys(contents)), maps.Keys(i.superseded))
	for _, stored := range i.database.getSystemEntries(i.config.SystemID) {
		ids = append(ids, stored.ID)
	}
	slices.Sort(ids)
	i.refreshDeadline = time.Time{}
	for _, id := range slices.Compact(ids) {
		content, isUsed := contents[id]
		i.updateFragment(id, content, isUsed, now)
		if stored := i.database.entries[id]; !stored.IsPurge() {
			i.refreshDeadline = wait.GetEarlierDeadline(i.refreshDeadline, stored.deadline.Add(-refreshLifetime))
		}
	}
	clear(i.superseded)
}

func (i *Instance) updateFragment(id wire.LSPID, content wire.Content, isUsed bool, now time.Time) {
	sequence, isSuperseded := i.superseded[id]
	stored := i.database.entries[id]
	if stored != nil {
		sequence = max(sequence, stored.Sequence)
	}
	summary := wire.Summary{ID: id, Sequence: sequence, Lifetime: uint16(ownLifetime / time.Second)}
	// Section 7.3.16.1: a fragment whose sequence numbers are exhausted is purged, and starts at 1 when the purge is gone.
	mustPurge := !isUsed || sequence == math.MaxUint32
	isCurrent := stored != nil && !isSuperseded
	switch {
	case isCurrent && stored.IsPurge() && mustPurge:
		return
	case isCurrent && isUsed && stored.deadline.Sub(now) > refreshLifetime &&
		bytes.Equal(wire.NewLSP(summary, content, i.config.Key).Data, stored.Data):
		return
	case mustPurge:
		i.purge(summary, now)
	default:
		summary.Sequence++
		i.install(wire.NewLSP(summary, content, i.config.Key), ownLifetime, now).isLocal = true
	}
	i.counters.OriginatedLSPs++
}
