//go:build interop

package interop

import (
	"cmp"
	"encoding/binary"
	"maps"
	"net/netip"
	"slices"
	"sync"
	"time"

	"nsfr/internal/wire/bgp"
	"nsfr/internal/wire/route"
	"nsfr/test/testbed"
)

// The attributes that a speaker adds on an iBGP session.
const (
	internalLocalPreference = 150
	internalMED             = 7
)

// speaker is a BGP neighbor inside the test process, with one address family. It
// sends its feed on each connection and records what it receives. Like any
// helper it retains routes through a restart.
type speaker struct {
	family        route.Family
	as            uint32
	nextHop       netip.Addr
	routerID      uint32
	routerAddress netip.Addr
	isInternal    bool
	// updates passes UPDATEs to a connection that has sent the feed. It is never closed.
	updates chan []byte

	mutex sync.Mutex
	feed  []byte
	// transferGate is closed while the speaker may send its feed.
	transferGate chan struct{}
	// routes maps each prefix to its canonical attribute block.
	routes      map[route.Prefix]string
	staleRoutes map[route.Prefix]string
	withdrawals []withdrawal
	changeCount int
}

// withdrawal is the loss of a route, by an UPDATE or by a sweep.
type withdrawal struct {
	prefix route.Prefix
	time   time.Time
}

// startSpeaker starts a speaker at the remote end of l. It holds its feed until
// releaseTransfer.
func startSpeaker(n *testbed.Namespace, l link, family route.Family, routerID netip.Addr, neighborAS uint32) *speaker {
	s := &speaker{
		family: family, as: l.RemoteAS, nextHop: l.Remote[family], routerID: binary.BigEndian.Uint32(routerID.AsSlice()),
		isInternal: l.RemoteAS == neighborAS, routes: map[route.Prefix]string{}, routerAddress: routerID, updates: make(chan []byte),
	}
	s.holdTransfer()
	var group sync.WaitGroup
	group.Go(func() { s.runSessions(n.T.Context(), n, netip.AddrPortFrom(l.Local[family], bgp.Port)) })
	n.T.Cleanup(group.Wait)
	return s
}

// holdTransfer makes later connections send no UPDATE before releaseTransfer.
func (s *speaker) holdTransfer() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.transferGate = make(chan struct{})
}

// releaseTransfer makes the held and later connections send the UPDATEs in feed.
func (s *speaker) releaseTransfer(feed []byte) {
	s.setFeed(feed)
	close(s.transferGate)
}

func (s *speaker) setFeed(feed []byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.feed = bgp.AppendEndOfRIB(feed, s.family)
}

// encodeFeed gives every six prefixes their own AS path, as in a real table.
func (s *speaker) encodeFeed(prefixes []route.Prefix) []byte {
	var feed []byte
	originAS := uint32(100000)
	for group := range slices.Chunk(prefixes, 6) {
		originAS++
		attributes := bgp.Attributes{ASPath: bgp.AppendASSequence(nil, 1+originAS%50, 1000+originAS%5000, originAS)}
		if s.isInternal {
			attributes.SetLocalPreference(internalLocalPreference)
			attributes.SetMED(internalMED)
		} else {
			attributes.PrependAS(nil, s.as, 1)
		}
		feed = bgp.AppendAnnouncements(feed, s.nextHop, attributes.Append(nil, true), group, bgp.MaxMessageLength)
	}
	return feed
}

// observation summarizes what a speaker has received.
type observation struct {
	routeCount  int
	withdrawals []withdrawal
	// changeCount counts the routes that were replaced by different ones.
	changeCount int
}

func (s *speaker) getObservation() observation {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return observation{len(s.routes), slices.Clip(s.withdrawals), s.changeCount}
}

func (s *speaker) getRoutes() map[route.Prefix]string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return maps.Clone(s.routes)
}

func (s *speaker) retainStale() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.staleRoutes = maps.Clone(s.routes)
}

func (s *speaker) sweepStale() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for prefix := range s.staleRoutes {
		s.setRoute(prefix, "")
	}
}

func (s *speaker) flush() {
	s.retainStale()
	s.sweepStale()
}

func (s *speaker) importUpdate(message []byte) error {
	if _, isEndOfRIB := bgp.ParseEndOfRIB(message); isEndOfRIB {
		s.sweepStale()
		return nil
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var update bgp.Update
	parser := bgp.Parser{FourByteAS: true, External: !s.isInternal, LocalAS: s.as}
	err := parser.ParseUpdate(message, &update)
	if err != nil && !bgp.IsTreatAsWithdraw(err) {
		return err
	}
	var attributes string
	if err == nil && !update.Attributes.HasLoop && update.Attributes.OriginatorID != s.routerID {
		attributes = string(update.Attributes.Append(nil, true))
	}
	return cmp.Or(s.setRoutes(update.Withdrawn, ""), s.setRoutes(update.Announced, attributes))
}

func (s *speaker) setRoutes(sections [2]bgp.Routes, attributes string) error {
	for _, section := range sections {
		prefixes, err := bgp.DecodePrefixes(nil, section.Family, section.NLRI)
		if err != nil {
			return err
		}
		for _, prefix := range prefixes {
			s.setRoute(prefix, attributes)
		}
	}
	return nil
}

// setRoute withdraws the prefix if attributes is empty.
func (s *speaker) setRoute(prefix route.Prefix, attributes string) {
	previous, exists := s.routes[prefix]
	delete(s.staleRoutes, prefix)
	switch attributes {
	case previous:
	case "":
		delete(s.routes, prefix)
		s.withdrawals = append(s.withdrawals, withdrawal{prefix, time.Now()})
	default:
		s.routes[prefix] = attributes
		if exists {
			s.changeCount++
		}
	}
}
