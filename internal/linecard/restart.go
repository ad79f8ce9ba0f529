package linecard

import (
	"net/netip"
	"slices"
	"sync"
	"time"

	"nsfr/internal/chassis/fib"
	"nsfr/internal/platform/monotonic"
	"nsfr/internal/wire/route"
)

// bfdStartTimeout is how long after its restart a neighbor's BFD may take to come Up in a
// family that its session does not depend on.
const bfdStartTimeout = 4 * time.Second

// sessionView is what a card knows about the BGP sessions.
type sessionView struct {
	// getEntries can wait for the FIB's lock.
	getEntries      func() map[netip.Addr]fib.Neighbor
	mayBeRestarting func(neighbor netip.Addr) (isClosed, isInspecting bool)
}

func (c *card) newSessionView() sessionView {
	return sessionView{mayBeRestarting: c.relay.MayBeRestarting, getEntries: sync.OnceValue(func() map[netip.Addr]fib.Neighbor {
		entries := map[netip.Addr]fib.Neighbor{}
		for _, entry := range c.replica.GetDirectory().Neighbors {
			entries[entry.Address] = entry
		}
		return entries
	})}
}

// hasBGPSession is that of pathEvent. A session does not end with the path of another family
// that it carries, so it keeps that path in use only while the neighbor restarts.
func (p *port) hasBGPSession(current *path, sessions sessionView, now monotonic.Time) bool {
	isUndecided := false
	hasOwnSession := slices.ContainsFunc(p.neighbors, func(neighbor netip.Addr) bool {
		for family, state := range sessions.getEntries()[neighbor].Families {
			switch {
			case !state.Up:
			case p.selectPath(route.FamilyOf(neighbor)) == current:
				return true
			case p.selectPath(route.Family(family)) == current:
				isClosed, isInspecting := sessions.mayBeRestarting(neighbor)
				if isClosed || !state.StaleDeadline.IsZero() {
					current.startDeadline = now.Add(bfdStartTimeout)
				}
				isUndecided = isUndecided || isInspecting
			}
		}
		return false
	})
	return hasOwnSession || isUndecided || now < current.startDeadline
}
