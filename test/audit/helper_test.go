//go:build audit

package audit

import (
	"bytes"
	"fmt"
	"slices"
	"sync"
	"time"
)

// helper is one neighbor's table of the router's routes, with the retention
// rules of RFC 4724 section 4.2 and RFC 8538.
type helper struct {
	neighbor int
	events   *recorder[event]

	mutex   sync.Mutex
	entries []helperEntry
	// timers holds the stale timer of each family while it runs.
	timers      [2]*time.Timer
	hasEndOfRIB [2]bool
	// versions has the highest version that each versioned prefix has arrived with.
	versions []uint32
	// retiredOwners have routes that must not return once they have been replaced.
	retiredOwners neighborSet
	// isRestricted is set if the neighbor may be sent only the routes of customers.
	isRestricted bool
	reception    reception
	// changes collects an event of each kind during one call of modify.
	changes []event
}

type helperEntry struct {
	route   route
	isStale bool
}

// modify runs apply with the mutex held and records the stable routes that it changed.
func (h *helper) modify(cause string, apply func()) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	apply()
	for _, change := range h.changes {
		h.events.add(event{getTime(), change.Kind, h.neighbor, change.Owners, cause + " of " + change.Detail})
	}
	h.changes = h.changes[:0]
}

func (h *helper) recordChange(kind eventKind, index, owner int) {
	if found := slices.IndexFunc(h.changes, func(change event) bool { return change.Kind == kind }); found >= 0 {
		h.changes[found].Owners |= makeSet(owner)
	} else {
		h.changes = append(h.changes, event{Kind: kind, Owners: makeSet(owner), Detail: getPrefix(index).String()})
	}
}

func (h *helper) setRoute(index int, next route) {
	previous := h.entries[index].route
	h.entries[index] = helperEntry{route: next}
	switch owner := getOwner(index); {
	case !isStable(index):
		if previous.path != 0 && next.path == 0 && !h.isRestricted && hasBetterFallback(h.neighbor, index) && !isRevocable(index) {
			h.recordChange(sharedRouteLost, index, getFallbackSource(index))
		}
		if next.path != 0 && isForged(index) {
			h.recordChange(forgedRouteReceived, index, int(next.source))
		}
	case previous == next:
		if next.path != 0 && !isVersioned(index) {
			h.reception.RepeatedCount++
		}
	case previous.path != 0 && int(previous.source) == owner:
		if h.recordChange(routeChanged, index, owner); next.path == 0 && isExclusive(index) {
			h.recordChange(exclusiveRouteLost, index, owner)
		}
	case next.path != 0 && int(next.source) == owner && h.retiredOwners.contains(owner):
		h.recordChange(routeRegressed, index, owner)
	}
}

// setVersion takes the version of a route from the prefix's owner.
func (h *helper) setVersion(index int, version uint32) {
	switch owner := getOwner(index); {
	case version < h.versions[index]:
		h.recordChange(routeRegressed, index, owner)
	case version > h.versions[index]:
		h.versions[index] = version
		h.reception.Delays[owner] = max(h.reception.Delays[owner], getTime()-time.Duration(version)*versionUnit)
	}
}

func (h *helper) takeReception() (taken reception) {
	h.modify("", func() { taken, h.reception = h.reception, reception{} })
	return taken
}

// discardRoutes empties the table without an event, as before a route refresh.
func (h *helper) discardRoutes() { h.modify("", func() { clear(h.entries) }) }

func (h *helper) applyUpdate(body []byte) (err error) {
	u := decodeUpdate(body)
	h.modify("UPDATE", func() {
		h.reception.UpdateCount++
		for _, f := range families {
			if u.isEndOfRIB[f] {
				if h.hasEndOfRIB[f] {
					h.events.add(event{Time: getTime(), Kind: endOfRIBRepeated, Neighbor: h.neighbor})
				}
				h.deleteRoutes(f, true)
				h.hasEndOfRIB[f] = true
				h.events.add(event{Time: getTime(), Kind: endOfRIBReceived, Neighbor: h.neighbor})
			} else if err == nil {
				err = h.applyPrefixes(&u, f)
			}
		}
	})
	return err
}

func (h *helper) applyPrefixes(u *update, f family) (err error) {
	var index int
	for nlri := u.withdrawn[f]; len(nlri) > 0; h.setRoute(index, route{}) {
		if index, nlri, err = decodePrefix(f, nlri); err != nil {
			return err
		}
	}
	isValid := u.leftmostAS == routerAS && bytes.Equal(u.nextHop[f], appendLinkAddress(make([]byte, 0, 16), f, h.neighbor, 1))
	if isLoop := int(u.route.source) == h.neighbor; isLoop {
		u.route = route{}
	}
	for nlri := u.announced[f]; len(nlri) > 0; h.setRoute(index, u.route) {
		if index, nlri, err = decodePrefix(f, nlri); err != nil {
			return err
		}
		if !isValid || u.originAS != firstOrigin+index/groupSize {
			return fmt.Errorf("%s has next hop %x and a path from AS %d to AS %d", getPrefix(index), u.nextHop[f], u.leftmostAS, u.originAS)
		}
		if u.route.path != 0 && int(u.route.source) == getOwner(index) && isVersioned(index) {
			h.setVersion(index, u.version)
		}
	}
	return nil
}

// deleteRoutes also stops the stale timer. The caller holds the mutex.
func (h *helper) deleteRoutes(f family, isStaleOnly bool) {
	if isStaleOnly && h.timers[f] == nil {
		return
	}
	h.timers[f] = nil
	for index, limit := f.getRange(); index < limit; index++ {
		if !isStaleOnly || h.entries[index].isStale {
			h.setRoute(index, route{})
		}
	}
}

// retainRoutes marks all routes stale. It never extends a running timer.
func (h *helper) retainRoutes(restartTime time.Duration) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.hasEndOfRIB = [2]bool{}
	for _, f := range families {
		if h.timers[f] != nil {
			continue
		}
		var timer *time.Timer
		timer = time.AfterFunc(restartTime, func() {
			h.modify("expiry", func() {
				if h.timers[f] == timer {
					h.events.add(event{Time: getTime(), Kind: staleTimerExpired, Neighbor: h.neighbor})
					h.deleteRoutes(f, true)
				}
			})
		})
		h.timers[f] = timer
	}
	for index := range h.entries {
		h.entries[index].isStale = true
	}
}

// dropSession deletes all routes, as in a reset without graceful restart.
func (h *helper) dropSession(cause string) {
	h.events.add(event{Time: getTime(), Kind: sessionDropped, Neighbor: h.neighbor, Detail: cause})
	h.modify("flush", func() {
		h.deleteRoutes(ipv4, false)
		h.deleteRoutes(ipv6, false)
	})
}

// compareRoutes describes the first difference from what the router should export, or returns "".
func (h *helper) compareRoutes(best []route, versions []uint32, config routingConfig) string {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.hasEndOfRIB != [2]bool{true, true} {
		return fmt.Sprintf("neighbor %d lacks End-of-RIB", h.neighbor)
	}
	for index, expected := range best {
		if !config.isExported(index, int(expected.source), h.neighbor) {
			expected = route{}
		} else if expected.path != 0 && config.drained&makeSet(h.neighbor, int(expected.source)) != 0 {
			expected.path |= gracefulShutdown
		}
		if actual := h.entries[index].route; actual != expected {
			return fmt.Sprintf("neighbor %d has %+v for %s, expected %+v", h.neighbor, actual, getPrefix(index), expected)
		}
		if expected.path != 0 && int(expected.source) == getOwner(index) && isVersioned(index) && h.versions[index] != versions[index] {
			return fmt.Sprintf("neighbor %d has version %d of %s, expected %d", h.neighbor, h.versions[index], getPrefix(index), versions[index])
		}
	}
	return ""
}
