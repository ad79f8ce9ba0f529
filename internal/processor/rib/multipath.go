package rib

import (
	"slices"

	"nsfr/internal/processor/rib/decision"
	"nsfr/internal/processor/rib/hotloop"
	"nsfr/internal/wire/route"
)

// With Settings.MaximumPaths above 1, the external paths from the best path's neighbor AS that tie with it before the
// router ID share its traffic. The entry's Backup is then the set of their ports, which includes the entry's Port.
// Only the best path is advertised, and the set does not depend on which of its members that is.

// getMembers returns none unless id is a multipath set.
func (t *topology) getMembers(id route.PortID) []route.PortID {
	return t.nextHops.FindKey(id).GetMembers()
}

// appendBackups appends the next hops of entry other than its Port.
func (t *topology) appendBackups(backups []route.PortID, entry route.Entry) []route.PortID {
	members := t.getMembers(entry.Backup)
	if len(members) == 0 && entry.Backup != route.NoPort {
		return append(backups, entry.Backup)
	}
	for _, member := range members {
		if member != entry.Port {
			backups = append(backups, member)
		}
	}
	return backups
}

// hasBackup reports whether port is one of the results of appendBackups.
func (t *topology) hasBackup(entry route.Entry, port route.PortID) bool {
	return entry.Backup == port || entry.Backup.IsDynamic() && entry.Port != port && slices.Contains(t.getMembers(entry.Backup), port)
}

// keepBackup returns backup if an entry whose Port becomes port can keep it, and otherwise route.NoPort.
func (t *topology) keepBackup(backup, port route.PortID) route.PortID {
	if members := t.getMembers(backup); backup == port || len(members) > 0 && !slices.Contains(members, port) {
		return route.NoPort
	}
	return backup
}

// removeBackups removes from entry the matching results of appendBackups.
func (t *topology) removeBackups(entry *route.Entry, matches func(route.PortID) bool) {
	var buffer [route.MaxMultipathCount]route.PortID
	backups := slices.DeleteFunc(t.appendBackups(buffer[:0], *entry), matches)
	switch {
	case len(backups) == 0:
		entry.Backup = route.NoPort
	case len(t.getMembers(entry.Backup)) > 0:
		entry.Backup = t.internMembers(append(backups, entry.Port))
	}
}

// internMembers returns route.NoPort for a single port, or if no ID is left.
func (t *topology) internMembers(members []route.PortID) route.PortID {
	if len(members) < 2 {
		return route.NoPort
	}
	return t.nextHops.Intern(route.NewMultipathKey(members))
}

// multipathFinder is the working memory with which a selection worker finds sets.
type multipathFinder struct {
	equalPaths []*candidate
	members    []route.PortID
	// lastMembers is the set with lastID in this pass. Adjacent prefixes mostly have the same.
	lastMembers []route.PortID
	lastID      route.PortID
}

// findSet returns the set of the best path of result, or route.NoPort if that path is alone or no ID is free.
func (f *multipathFinder) findSet(t *topology, result *rowDecision) (set route.PortID, lacksID bool) {
	best := result.best
	if t.settings.MaximumPaths < 2 || len(result.Candidates) < 2 || best.IsInternal || best.Port == route.DiscardPort {
		return route.NoPort, false
	}
	f.equalPaths, f.members = f.equalPaths[:0], append(f.members[:0], best.Port)
	for index := range result.Candidates {
		if path := &result.Candidates[index]; result.TiesWithBest(path, best) {
			f.equalPaths = append(f.equalPaths, path)
		}
	}
	slices.SortFunc(f.equalPaths, func(a, b *candidate) int {
		return hotloop.CountTrue(decision.IsBetterPath(b, a)) - hotloop.CountTrue(decision.IsBetterPath(a, b))
	})
	for _, path := range f.equalPaths {
		f.addMember(t, path.Port)
	}
	if !slices.Equal(f.members, f.lastMembers) {
		f.lastMembers, f.lastID = append(f.lastMembers[:0], f.members...), t.internMembers(f.members)
	}
	return f.lastID, f.lastID == route.NoPort && len(f.members) > 1
}

func (f *multipathFinder) addMember(t *topology, port route.PortID) {
	if len(f.members) < min(t.settings.MaximumPaths, route.MaxMultipathCount) && !slices.Contains(f.members, port) {
		f.members = append(f.members, port)
	}
}

// extendSet returns set, which has port or is route.NoPort, with the members in added.
func (f *multipathFinder) extendSet(t *topology, set, port route.PortID, added []route.PortID) route.PortID {
	f.members = append(f.members[:0], port)
	for _, members := range [...][]route.PortID{t.getMembers(set), added} {
		for _, member := range members {
			f.addMember(t, member)
		}
	}
	return t.internMembers(f.members)
}

// markMembers sets Multipath for the best of the candidates through each member of the installed set.
func (d *routeDescriber) markMembers(entry route.Entry) {
	for _, member := range d.topology.getMembers(entry.Backup) {
		bestIndex := -1
		for index := range d.candidates {
			path := &d.candidates[index]
			isInstalled := member != entry.Port || path.View.neighbor.source == entry.Source
			if path.Port == member && isInstalled && (bestIndex < 0 || decision.IsBetterPath(path, &d.candidates[bestIndex])) {
				bestIndex = index
			}
		}
		if bestIndex >= 0 {
			d.paths[d.pathIndexes[bestIndex]].Multipath = true
		}
	}
}
