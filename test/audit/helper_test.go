//go:build audit

package audit

import (
	"bytes"
	"fmt"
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
	// change collects the stable routes that changed during one call of modify.
	change event
}

type helperEntry struct {
	route   route
	isStale bool
}

// modify runs apply with the mutex held and records the stable routes that it changed.
func (h *helper) modify(cause string, apply func()) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if apply(); h.change.Owners != 0 {
		h.events.add(event{getTime(), routeChanged, h.neighbor, h.change.Owners, cause + " of " + h.change.Detail})
		h.change = event{}
	}
}

func (h *helper) setRoute(index int, next route) {
	previous := h.entries[index].route
	h.entries[index] = helperEntry{route: next}
	if previous != next && previous.path != 0 && isStable(index) && int(previous.source) == getOwner(index) {
		if h.change.Owners == 0 {
			h.change.Detail = getPrefix(index).String()
		}
		h.change.Owners |= makeSet(getOwner(index))
	}
}

func (h *helper) applyUpdate(body []byte) (err error) {
	u := decodeUpdate(body)
	h.modify("UPDATE", func() {
		for _, f := range families {
			if u.isEndOfRIB[f] {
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
func (h *helper) compareRoutes(best []route, isFiltered bool) string {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.hasEndOfRIB != [2]bool{true, true} {
		return fmt.Sprintf("neighbor %d lacks End-of-RIB", h.neighbor)
	}
	for index, expected := range best {
		if int(expected.source) == h.neighbor || isFiltered && isAggregate(index) {
			expected = route{}
		}
		if actual := h.entries[index].route; actual != expected {
			return fmt.Sprintf("neighbor %d has %+v for %s, expected %+v", h.neighbor, actual, getPrefix(index), expected)
		}
	}
	return ""
}
