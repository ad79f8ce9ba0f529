package linecard

import (
	"slices"
	"strings"

	"nsfr/internal/api"
	"nsfr/internal/chassis/fib"
	"nsfr/internal/wire/route"
)

// nextHopSource is a replica or a snapshot.
type nextHopSource interface {
	FindNextHop(route.PortID) fib.NextHop
	GetDynamicNextHops() *fib.DynamicNextHops
}

// entryDescriber converts FIB entries for the API. It formats each name once, since garbage would delay forwarding.
type entryDescriber struct {
	directory fib.Directory
	nextHops  nextHopSource
	names     map[route.PortID]string
}

func newEntryDescriber(directory fib.Directory, nextHops nextHopSource) *entryDescriber {
	return &entryDescriber{directory, nextHops, map[route.PortID]string{route.DiscardPort: api.PortDiscard}}
}

func (d *entryDescriber) describeRoute(change route.Change) api.FIBEntry {
	return api.FIBEntry{
		Prefix: change.Prefix.NetIP(),
		Port:   d.getName(change.Entry.Port),
		Backup: d.getName(change.Entry.Backup),
		Source: d.directory.Neighbors[change.Entry.Source].Address,
		Stale:  change.Entry.Stale,
	}
}

func (d *entryDescriber) getName(id route.PortID) string {
	name, isKnown := d.names[id]
	if !isKnown {
		name = d.formatName(id)
		d.names[id] = name
	}
	return name
}

func (d *entryDescriber) formatName(id route.PortID) string {
	switch key := d.nextHops.GetDynamicNextHops().Find(id); {
	case id.IsRecursive():
		return api.RecursivePortPrefix + d.nextHops.FindNextHop(id).Prefix.String()
	case key == nil:
		return d.directory.Ports[id]
	case key.Address.IsValid():
		return key.FormatAttached(d.directory.Ports[key.Port])
	default:
		var names []string
		for _, member := range key.GetMembers() {
			names = append(names, d.getName(member))
		}
		slices.Sort(names)
		return api.MultipathPrefix + strings.Join(names, ",")
	}
}
