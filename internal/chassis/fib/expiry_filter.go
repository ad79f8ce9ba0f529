package fib

import (
	"net/netip"
	"runtime"
	"sync/atomic"
	"time"

	"nsfr/internal/platform/wait"
	"nsfr/internal/wire/route"
)

// replacementTimeout is how long an expired entry waits for a processor if it may have
// a replacement that no backup port shows, such as another neighbor's path on its own port.
const replacementTimeout = time.Second

// expiryFilter maps the entries of a table to what remains of them after the deadlines
// that have passed. It never changes once published.
type expiryFilter struct {
	entries expiredEntries
	// isRecent is set for the sources that are within replacementTimeout of their deadline, or removed.
	isRecent [MaxSource + 1]route.FamilySet
	// The last element of ports stands for all recursive next hops, and the neighbors that supply them.
	ports [route.FirstRecursiveNextHop + 1][route.FamilyCount]struct {
		// liveSource is a neighbor on the port whose routes are all valid.
		liveSource route.SourceID
		hasExpiry  bool
	}
	hasLiveSource, hasExpiry route.FamilySet
	// hasExpiredIGP ends every path with a recursive next hop.
	hasExpiredIGP bool
	// An attached next hop has the element of ports of its base port, which stands for all neighbors on that interface.
	// dynamic may be nil.
	dynamic   *atomic.Pointer[DynamicNextHops]
	basePorts map[route.PortID]route.PortID
}

// newExpiryFilter requires mutex.
func (r *Replica) newExpiryFilter() *expiryFilter {
	return &expiryFilter{dynamic: &r.dynamic, basePorts: r.basePorts}
}

func (f *expiryFilter) findKey(id route.PortID) *route.NextHopKey {
	if !id.IsDynamic() || f.dynamic == nil {
		return nil
	}
	return f.dynamic.Load().Find(id)
}

// getIndex returns the index of ports for a next hop other than a multipath set.
func (f *expiryFilter) getIndex(id route.PortID) route.PortID {
	if id.IsDynamic() {
		return f.findKey(id).GetBasePort()
	}
	return getFilterIndex(id)
}

// filterMembers reports whether an entry with a multipath set is intact. Otherwise it returns a remaining
// member as the backup, preferably one that can replace the entry's own path.
func (f *expiryFilter) filterMembers(family route.Family, entry route.Entry, members []route.PortID) (backup route.PortID, isIntact bool) {
	isIntact = f.hasLiveSource[family] && !f.entries.contains(family, entry)
	for _, member := range members {
		switch state := &f.ports[f.getIndex(member)][family]; {
		case member == entry.Port:
		case state.hasExpiry:
			isIntact = false
		case backup == route.NoPort || member.IsPort() && state.liveSource != route.NoSource:
			backup = member
		}
	}
	return backup, isIntact
}

func getFilterIndex(id route.PortID) route.PortID { return min(id, route.FirstRecursiveNextHop) }

// apply returns entry, the entry of its backup path, or the zero Entry. A nil filter changes nothing.
//
// An entry names neither the source of its backup path nor whether that is stale. It
// therefore ends with any route of the port's neighbors, or with the last neighbor.
func (f *expiryFilter) apply(family route.Family, entry route.Entry) route.Entry {
	if f == nil {
		return entry
	}
	if f.hasExpiry[family] {
		entry = f.removeNeighborPaths(family, entry)
	}
	if f.hasExpiredIGP && entry.Port.IsRecursive() {
		return route.Entry{}
	}
	if f.hasExpiredIGP && entry.Backup.IsRecursive() {
		entry.Backup = route.NoPort
	}
	return entry
}

func (f *expiryFilter) removeNeighborPaths(family route.Family, entry route.Entry) route.Entry {
	if members := f.findKey(entry.Backup).GetMembers(); len(members) > 0 {
		backup, isIntact := f.filterMembers(family, entry, members)
		if isIntact {
			return entry
		}
		entry.Backup = backup
	}
	if f.ports[f.getIndex(entry.Backup)][family].hasExpiry || !f.hasLiveSource[family] {
		entry.Backup = route.NoPort
	}
	if !f.entries.contains(family, entry) {
		return entry
	}
	if source := f.ports[f.getIndex(entry.Backup)][family].liveSource; source != route.NoSource && entry.Backup.IsPort() {
		return route.Entry{Source: source, Port: entry.Backup, Stale: true}
	}
	hasOtherSource := f.ports[f.getIndex(entry.Port)][family].liveSource != route.NoSource
	if f.isRecent[entry.Source][family] && (entry.Backup != route.NoPort || hasOtherSource) {
		return entry
	}
	return route.Entry{}
}

// addExpiredNeighbor records which routes of source have expired.
func (f *expiryFilter) addExpiredNeighbor(source route.SourceID, port route.PortID, family route.Family, expired expiredRoutes) {
	f.entries[source&MaxSource][family] = expired
	f.hasExpiry[family], f.ports[getFilterIndex(port)][family].hasExpiry = true, true
	if basePort := f.basePorts[port]; basePort != route.NoPort {
		f.ports[basePort][family].hasExpiry = true
	}
}

// addRemovedSources expires the entries that still name a removed neighbor. Its session has ended, so they
// need no deadline. awaitsReplacement is the value of isRecent for them.
func (f *expiryFilter) addRemovedSources(directory *Directory, family route.Family, awaitsReplacement bool) {
	for source := range directory.RemovedSources {
		f.addExpiredNeighbor(source, route.NoPort, family, expiredRoutes{hasUnmarked: true})
		f.isRecent[source&MaxSource][family] = awaitsReplacement
	}
}

func (f *expiryFilter) addLiveNeighbor(source route.SourceID, port route.PortID, family route.Family) {
	f.hasLiveSource[family] = true
	if state := &f.ports[getFilterIndex(port)][family]; port != route.NoPort {
		state.liveSource = max(state.liveSource, source) // Every card selects the same one.
	}
	if basePort := f.basePorts[port]; basePort != route.NoPort {
		f.ports[basePort][family].liveSource = source // A base port is never a backup, so this one is not promoted.
	}
}

// SetNeighborPorts names the port of each neighbor, which ties backup ports to its deadlines.
// A neighbor whose next hops are recursive has route.FirstRecursiveNextHop.
func (r *Replica) SetNeighborPorts(ports map[netip.Addr]route.PortID) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.neighborPorts = ports
}

// SetBasePorts names the base port of each port of an interface, which ties attached next hops to its neighbors' deadlines.
func (r *Replica) SetBasePorts(basePorts map[route.PortID]route.PortID) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.basePorts = basePorts
}

// HideExpired makes lookups skip the paths of removed sources, and those whose deadline is at or before now.
// The table itself stays in the stream, so a processor can still sweep it. Recovery deadlines count
// recoveryExtension later. The call is due again at next, and after each change of the directory.
//
// A neighbor that has returned in time may have resent routes. Without stale marks, the
// processor has replacementTimeout to install those or to sweep, before all of them are hidden.
func (r *Replica) HideExpired(now time.Time, recoveryExtension time.Duration) (next time.Time) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if next = r.findNextDeadline(); !(Deadline{next}).HasExpired(now) && len(r.directory.RemovedSources) == 0 {
		r.publishFilter(nil)
		return next
	}
	next = time.Time{}
	hasPassed := func(deadline Deadline, extension time.Duration) bool {
		if !deadline.IsZero() && deadline.Add(extension).After(now) {
			next = wait.GetEarlierDeadline(next, deadline.Add(extension))
		}
		return deadline.HasExpired(now.Add(-extension))
	}
	filter, previous := r.newExpiryFilter(), r.table.filter.Load()
	for source, neighbor := range r.directory.Neighbors {
		for _, family := range route.Families {
			state, port := neighbor.Families[family], r.neighborPorts[neighbor.Address]
			var markTimeout time.Duration
			if neighbor.HasReturned && (previous == nil || !previous.entries[source&MaxSource][family].hasUnmarked) {
				markTimeout = replacementTimeout
			}
			var expired expiredRoutes
			addDeadline := func(deadline Deadline, extension time.Duration, hasMarks bool) {
				if hasMarks {
					expired.hasStale = hasPassed(deadline, extension) || expired.hasStale
				} else {
					expired.hasUnmarked = hasPassed(deadline, extension+markTimeout) || expired.hasUnmarked
				}
			}
			addDeadline(state.StaleDeadline, 0, state.HasStaleMarks)
			addDeadline(state.RecoveryDeadline, recoveryExtension, state.HasRecoveryMarks)
			if expired != (expiredRoutes{}) {
				filter.addExpiredNeighbor(source, port, family, expired)
				filter.isRecent[source&MaxSource][family] = !hasPassed(Deadline{state.GetNextDeadline()}, replacementTimeout)
			} else if state.Up {
				filter.addLiveNeighbor(source, port, family)
			}
		}
	}
	for _, family := range route.Families {
		filter.addRemovedSources(&r.directory, family, true)
	}
	filter.hasExpiredIGP = hasPassed(r.directory.IGPDeadline, recoveryExtension)
	r.publishFilter(filter)
	return next
}

func (r *Replica) publishFilter(filter *expiryFilter) {
	if previous := r.table.filter.Swap(filter); previous != nil {
		r.published.Synchronize() // The garbage collector does not see a lookup's reference.
		runtime.KeepAlive(previous)
	}
}

// BorrowForwardingSnapshot is BorrowSnapshot with the routes as lookups see them.
func (r *Replica) BorrowForwardingSnapshot(use func(Snapshot) error) error {
	return r.BorrowSnapshot(func(snapshot Snapshot) error {
		snapshot.Annotations = Annotations{}
		if snapshot.filter != nil {
			visible := snapshot.Routes[:0]
			_ = snapshot.Routes.Walk(func(change route.Change) { // Prefixes that come from the table are well formed.
				if change.Entry = snapshot.filter.apply(change.Prefix.Family, change.Entry); change.Entry != (route.Entry{}) {
					visible = visible.Append(change)
				}
			})
			snapshot.Routes = visible
		}
		return use(snapshot)
	})
}
