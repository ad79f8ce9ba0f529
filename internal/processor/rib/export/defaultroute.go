package export

import (
	"slices"

	"nsfr/internal/processor/rib/bestpath"
	"nsfr/internal/wire/route"
)

// An originated default route depends on no path. A neighbor with default_originate is therefore sent it also while
// the default prefix has no published route: when a recovery has yet to learn its attributes, or has found it expired.

// placeholderRecords has the record from which an originated default route is encoded in that case.
var placeholderRecords = func() (records [route.FamilyCount][]byte) {
	for _, family := range route.Families {
		origin := bestpath.Origin{Source: route.LocalSource, Kind: bestpath.KindPlaceholder}
		records[family] = bestpath.Append(nil, origin, bestpath.NewLocalAttributes(family))
	}
	return records
}()

// SetDefaultID names the ID of the default prefix, which stays valid while isOriginated is true for any neighbor.
func (t *Table) SetDefaultID(id uint32, isOriginated bool) {
	if isOriginated {
		t.defaultID.Store(&id)
	} else {
		t.defaultID.Store(nil)
	}
}

// findOriginatedDefault returns the ID of the default prefix if rules originate its route, and otherwise nil.
func (t *Table) findOriginatedDefault(rules *exportRules) *uint32 {
	if !rules.policy.HasDefaultRoute() {
		return nil
	}
	return t.defaultID.Load()
}

// scheduleOriginatedDefault is part of a transfer, which covers the published and the outdated routes by itself. It needs Table.mutex.
func (out *adjRIBOut) scheduleOriginatedDefault(since exportPosition) {
	t := out.table
	if id := t.findOriginatedDefault(out.group.rules); id != nil && !t.present.Has(*id) && !t.outdated.Has(*id) {
		out.backlogs[priorityBulk].extend(since).Add(*id)
	}
}

// releaseOriginatedDefault schedules the default prefix if it was outdated, and routes leave it unresolved. It needs Table.mutex.
func (t *Table) releaseOriginatedDefault(routes []Route, since exportPosition) {
	id := t.defaultID.Load()
	if id == nil || t.present.Has(*id) {
		return
	}
	index := slices.IndexFunc(routes, func(published Route) bool { return published.ID == *id && published.Flags.Has(RouteIsUnchanged) })
	for _, group := range t.groups {
		if index >= 0 && group.rules.policy.HasDefaultRoute() {
			group.addRoute(&routes[index], since)
		}
	}
}

// encodeOriginatedDefault follows findRuns, and announces the default prefix if that has rejected it for lack of a route.
func (e *encoder) encodeOriginatedDefault(t *Table) {
	id := t.findOriginatedDefault(e.rules)
	if id == nil {
		return
	}
	index, isRejected := slices.BinarySearch(e.rejectedIDs, *id)
	if !isRejected {
		return
	}
	position, _ := slices.BinarySearch(e.ids, *id)
	run := prefixRun{listMask: e.rules.policy.GetListMask(*id), start: uint32(position), end: uint32(position + 1)}
	run.dataStart = uint32(len(e.prefixData))
	e.prefixData, e.rejectedIDs = t.index.AppendNLRI(e.prefixData, *id), slices.Delete(e.rejectedIDs, index, index+1)
	run.dataEnd = uint32(len(e.prefixData))
	e.encodeRecord(placeholderRecords[t.family], []prefixRun{run})
}
