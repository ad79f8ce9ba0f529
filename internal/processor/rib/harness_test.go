package rib

import (
	"context"
	"encoding/binary"
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"sync"
	"testing/synctest"
	"time"

	"nsfr/internal/wire/bgp"
	"nsfr/internal/wire/route"
)

const localAS = 64500

var (
	localRouterID = netip.MustParseAddr("192.0.2.1")
	testSettings  = Settings{AS: localAS, RouterID: localRouterID}
	bothFamilies  = route.NewFamilySet(route.IPv4, route.IPv6)
)

// failer is the part of testing.T and rapid.T that the helpers use.
type failer interface {
	Helper()
	Fatalf(format string, arguments ...any)
}

// waitUntilIdle returns once every goroutine of the synctest bubble has
// finished its work.
func waitUntilIdle() {
	time.Sleep(10 * time.Second)
	synctest.Wait()
}

func assertEqualMaps[V comparable](t failer, name string, actual, expected map[route.Prefix]V) {
	t.Helper()
	for _, routes := range []map[route.Prefix]V{actual, expected} {
		for prefix := range routes {
			if actual[prefix] != expected[prefix] {
				t.Fatalf("%s has %+v for %s, expected %+v", name, actual[prefix], prefix, expected[prefix])
			}
		}
	}
}

// blocker suspends the callers of waitUntilUnblocked on request.
type blocker struct {
	mutex     sync.Mutex
	unblocked chan struct{}
}

func (b *blocker) setBlocked(isBlocked bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if isBlocked && b.unblocked == nil {
		b.unblocked = make(chan struct{})
	} else if !isBlocked && b.unblocked != nil {
		close(b.unblocked)
		b.unblocked = nil
	}
}

// releaseWaiters resumes the suspended callers, and suspends later ones.
func (b *blocker) releaseWaiters() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.unblocked != nil {
		close(b.unblocked)
	}
	b.unblocked = make(chan struct{})
}

func (b *blocker) waitUntilUnblocked(ctx context.Context) error {
	b.mutex.Lock()
	unblocked := b.unblocked
	b.mutex.Unlock()
	if unblocked != nil {
		select {
		case <-unblocked:
		case <-ctx.Done():
		}
	}
	return ctx.Err()
}

// mapFIB is a FIB whose acknowledgements can be blocked.
type mapFIB struct {
	blocker blocker
	mutex   sync.Mutex
	entries map[route.Prefix]route.Entry
	// batches holds the arguments of Program. The sequence of each is its index plus 1.
	batches [][]route.Change
	// acknowledgedSequence is the highest one for which WaitInstalled has returned.
	acknowledgedSequence uint64
	changeCount          int
	// firstChange is the first change since changeCount was 0.
	firstChange route.Change
	// onProgram, unless nil, is called at the start of Program.
	onProgram func(changeCount int)
}

func newMapFIB() *mapFIB {
	return &mapFIB{entries: make(map[route.Prefix]route.Entry)}
}

func (f *mapFIB) Program(changes []route.Change) uint64 {
	if f.onProgram != nil {
		f.onProgram(len(changes))
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.applyBatch(slices.Clone(changes))
	if f.changeCount == 0 && len(changes) > 0 {
		f.firstChange = changes[0]
	}
	f.changeCount += len(changes)
	return uint64(len(f.batches))
}

func (f *mapFIB) applyBatch(changes []route.Change) {
	f.batches = append(f.batches, changes)
	for _, change := range changes {
		if f.entries[change.Prefix] = change.Entry; change.Entry == (route.Entry{}) {
			delete(f.entries, change.Prefix)
		}
	}
}

func (f *mapFIB) setBlocked(isBlocked bool) { f.blocker.setBlocked(isBlocked) }

func (f *mapFIB) WaitInstalled(ctx context.Context, sequence uint64) error {
	f.mutex.Lock()
	isAcknowledged := sequence <= f.acknowledgedSequence
	f.mutex.Unlock()
	if isAcknowledged {
		return nil
	}
	if err := f.blocker.waitUntilUnblocked(ctx); err != nil {
		return err
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.acknowledgedSequence = max(f.acknowledgedSequence, sequence)
	return nil
}

func (f *mapFIB) getBatches() [][]route.Change {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.batches
}

func (f *mapFIB) getEntries() map[route.Prefix]route.Entry {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return maps.Clone(f.entries)
}

func (f *mapFIB) readBack() (installed []route.Change) {
	for prefix, entry := range f.getEntries() {
		installed = append(installed, route.Change{Prefix: prefix, Entry: entry})
	}
	slices.SortFunc(installed, func(a, b route.Change) int { return a.Prefix.Compare(b.Prefix) })
	return installed
}

// receiver decodes what one stream exports. Its writes can be blocked.
type receiver struct {
	blocker
	watermarkBlocker blocker
	ctx              context.Context
	parser           bgp.Parser

	mutex sync.Mutex
	// routes maps each prefix to formatAttributes of its route.
	routes                             map[route.Prefix]string
	announcementCount, withdrawalCount int
	// countAtEndOfRIB holds len(routes) at each marker.
	countAtEndOfRIB []int
	// countAtWithdrawal is announcementCount at the last withdrawal.
	countAtWithdrawal int
	// onAnnouncement may be nil.
	onAnnouncement func(route.Prefix)
	// stale holds the prefixes that End-of-RIB removes, and lost those that were removed.
	stale map[route.Prefix]bool
	lost  []route.Prefix
	// watermarks is the last of watermarkHistory.
	watermarks       [route.FamilyCount]Watermark
	watermarkHistory [][route.FamilyCount]Watermark
}

func formatAttributes(nextHop []byte, attributes *bgp.Attributes) string {
	return fmt.Sprintf("via %x: %x", nextHop, attributes.Append(nil, true))
}

// listAdvertised returns the result of WalkAdvertised in the form of receiver.routes.
func listAdvertised(neighbor *Neighbor) map[route.Prefix]string {
	routes := map[route.Prefix]string{}
	for _, family := range route.Families {
		for found := range neighbor.WalkAdvertised(family) {
			routes[found.Prefix] = fmt.Sprintf("via %x: %x", found.Paths[0].NextHop.AsSlice(), found.Paths[0].Attributes)
		}
	}
	return routes
}

func (r *receiver) Write(data []byte) (int, error) {
	if err := r.waitUntilUnblocked(r.ctx); err != nil {
		return 0, err
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for rest := data; len(rest) > 0; {
		_, length, err := bgp.ParseHeader(rest, bgp.MaxMessageLength)
		if err == nil {
			err = r.applyUpdate(rest[:length])
		}
		if err != nil {
			panic(fmt.Errorf("the RIB exported an invalid message: %w", err))
		}
		rest = rest[length:]
	}
	return len(data), nil
}

func (r *receiver) applyUpdate(message []byte) error {
	if family, isMarker := bgp.ParseEndOfRIB(message); isMarker {
		for prefix := range r.stale {
			if prefix.Family == family {
				r.removeRoute(prefix)
			}
		}
		r.countAtEndOfRIB = append(r.countAtEndOfRIB, len(r.routes))
		return nil
	}
	var update bgp.Update
	if err := r.parser.ParseUpdate(message, &update); err != nil {
		return err
	}
	for index, routes := range append(update.Withdrawn[:], update.Announced[:]...) {
		prefixes, err := bgp.DecodePrefixes(nil, routes.Family, routes.NLRI)
		if err != nil {
			return err
		}
		description := formatAttributes(routes.NextHop, &update.Attributes)
		for _, prefix := range prefixes {
			if index < len(update.Withdrawn) {
				r.removeRoute(prefix)
				r.withdrawalCount++
				r.countAtWithdrawal = r.announcementCount
			} else {
				if r.onAnnouncement != nil {
					r.onAnnouncement(prefix)
				}
				r.routes[prefix] = description
				delete(r.stale, prefix)
				r.announcementCount++
			}
		}
	}
	return nil
}

func (r *receiver) removeRoute(prefix route.Prefix) {
	if r.routes[prefix] != "" {
		r.lost = append(r.lost, prefix)
	}
	delete(r.routes, prefix)
	delete(r.stale, prefix)
}

// WriteWithWatermarks can be blocked between its parts, so that a crash can separate them.
func (r *receiver) WriteWithWatermarks(data []byte, watermarks [route.FamilyCount]Watermark) error {
	if len(data) > 0 {
		if _, err := r.Write(data); err != nil {
			return err
		}
	}
	if err := r.watermarkBlocker.waitUntilUnblocked(r.ctx); err != nil {
		return err
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.watermarks, r.watermarkHistory = watermarks, append(r.watermarkHistory, watermarks)
	return nil
}

func (r *receiver) getWatermarks() [route.FamilyCount]Watermark {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.watermarks
}

func (r *receiver) takeLostPrefixes() (lost []route.Prefix) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	lost, r.lost = r.lost, nil
	return lost
}

func (r *receiver) discardRoutes(family route.Family) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	maps.DeleteFunc(r.routes, func(prefix route.Prefix, _ string) bool { return prefix.Family == family })
}

func (r *receiver) getRoutes() map[route.Prefix]string {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return maps.Clone(r.routes)
}

// testSession is an open stream with its receiver.
type testSession struct {
	*Stream
	receiver *receiver
	cancel   context.CancelFunc
}

func openSession(neighbor *Neighbor, parameters SessionParameters) *testSession {
	return startSession(neighbor.Open(parameters), newReceiver(parameters))
}

func newReceiver(parameters SessionParameters) *receiver {
	return &receiver{parser: bgp.Parser{FourByteAS: parameters.FourByteAS}, routes: make(map[route.Prefix]string)}
}

// startSession needs the previous Export to receiver, if any, to have returned.
func startSession(stream *Stream, receiver *receiver) *testSession {
	session := &testSession{Stream: stream, receiver: receiver}
	receiver.ctx, session.cancel = context.WithCancel(context.Background())
	go func() { _ = session.Export(receiver.ctx, receiver) }()
	return session
}

func (s *testSession) close() {
	s.Close()
	s.cancel()
}

func (s *testSession) announce(t failer, path testPath, prefixes ...route.Prefix) {
	t.Helper()
	s.importUpdates(t, path.appendUpdates(nil, s.parameters.FourByteAS, prefixes))
}

func (s *testSession) withdraw(t failer, prefixes ...route.Prefix) {
	t.Helper()
	s.importUpdates(t, bgp.AppendWithdrawals(nil, prefixes, bgp.MaxMessageLength))
}

func (s *testSession) importUpdates(t failer, updates []byte) {
	t.Helper()
	if err := s.Import(updates); err != nil {
		t.Fatalf("Import: %v", err)
	}
}

// getLinkAddress returns an address on the link of port: host 1 is the router
// and host 2 its peer.
func getLinkAddress(port route.PortID, family route.Family, host byte) netip.Addr {
	if family == route.IPv4 {
		return netip.AddrFrom4([4]byte{10, byte(port >> 8), byte(port), host})
	}
	return netip.AddrFrom16([16]byte{0xfd, 6: byte(port >> 8), 7: byte(port), 15: host})
}

func getLinkAddresses(port route.PortID, host byte) [route.FamilyCount]netip.Addr {
	return [...]netip.Addr{getLinkAddress(port, route.IPv4, host), getLinkAddress(port, route.IPv6, host)}
}

func makePorts(count int) []Port {
	ports := make([]Port, count)
	for index := range ports {
		id := route.FirstPort + route.PortID(index)
		ports[index] = Port{ID: id, Peers: getLinkAddresses(id, 2), Up: true}
	}
	return ports
}

func makePrefix(family route.Family, index int) route.Prefix {
	if family == route.IPv4 {
		return route.PrefixFromIPv4(1<<24+uint32(index)<<8, 24)
	}
	return route.Prefix{High: 0x20010db8 << 32, Low: uint64(index) << 16, Length: 112, Family: family}
}

func makePrefixes(start, count int) []route.Prefix {
	prefixes := make([]route.Prefix, count)
	for index := range prefixes {
		prefixes[index] = makePrefix(route.IPv4, start+index)
	}
	return prefixes
}

// testPath is a path in decoded form. A zero number is an absent attribute.
type testPath struct {
	port                             route.PortID
	asPath, communities, clusterList []uint32
	origin                           bgp.Origin
	med, localPreference, originator uint32
}

func encodeNumbers(numbers []uint32) (encoded []byte) {
	for _, number := range numbers {
		encoded = binary.BigEndian.AppendUint32(encoded, number)
	}
	return encoded
}

func (p testPath) getAttributes() *bgp.Attributes {
	attributes := &bgp.Attributes{
		Origin:      p.origin,
		ASPath:      bgp.AppendASSequence(nil, p.asPath...),
		Communities: encodeNumbers(p.communities),
		ClusterList: encodeNumbers(p.clusterList),
	}
	if p.med != 0 {
		attributes.SetMED(p.med)
	}
	if p.localPreference != 0 {
		attributes.SetLocalPreference(p.localPreference)
	}
	if p.originator != 0 {
		attributes.SetOriginatorID(p.originator)
	}
	return attributes
}

func (p testPath) appendUpdates(buffer []byte, fourByteAS bool, prefixes []route.Prefix) []byte {
	nextHop := getLinkAddress(p.port, prefixes[0].Family, 2)
	return bgp.AppendAnnouncements(buffer, nextHop, p.getAttributes().Append(nil, fourByteAS), prefixes, bgp.MaxMessageLength)
}
