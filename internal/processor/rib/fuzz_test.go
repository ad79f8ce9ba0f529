package rib

import (
	"context"
	"errors"
	"io"
	"testing"
	"testing/synctest"

	gobgp "github.com/osrg/gobgp/v4/pkg/packet/bgp"

	"nsfr/internal/config"
	"nsfr/internal/wire/bgp"
	"nsfr/internal/wire/route"
)

// sessionKind is a bit mask that describes one neighbor of FuzzImportAndExport.
type sessionKind uint8

const (
	sessionInternal sessionKind = 1 << iota
	sessionTwoByteAS
	sessionEditingPolicy
	sessionKindCount
)

var editingPolicy = compilePolicy(
	config.Term{Match: matchListed, Set: config.Set{MED: new(uint32(2)), AddLargeCommunities: []config.LargeCommunity{{1, 2, 3}}}},
	config.Term{Match: config.Match{ASPath: "_70000_"}, Set: config.Set{Prepend: 32, RemoveCommunities: matchCommunity.Communities}},
)

// FuzzImportAndExport imports two UPDATE bodies into a RIB with one neighbor of
// each kind. GoBGP must decode all output, and no route may outlive the neighbors.
func FuzzImportAndExport(f *testing.F) {
	for kind := range sessionKindCount {
		path := testPath{
			port: route.FirstPort + route.PortID(kind), asPath: []uint32{1, 70000}, communities: []uint32{testCommunity},
			med: 5, localPreference: 200, originator: 1, clusterList: []uint32{2},
		}
		encodeBody := func(family route.Family) []byte {
			return path.appendUpdates(nil, kind&sessionTwoByteAS == 0, []route.Prefix{makePrefix(family, 0)})[bgp.HeaderLength:]
		}
		f.Add(uint8(kind), encodeBody(route.IPv4), uint8(kind), encodeBody(route.IPv6))
		f.Add(uint8(kind), encodeBody(route.IPv4), uint8(kind|sessionInternal), encodeBody(route.IPv4))
	}
	f.Fuzz(func(t *testing.T, firstKind uint8, firstBody []byte, secondKind uint8, secondBody []byte) {
		synctest.Test(t, func(t *testing.T) {
			fib := newMapFIB()
			r := New(Options{Settings: nonstopSettings, FIB: fib})
			defer r.Close()
			r.SetPorts(makePorts(int(sessionKindCount)))
			var sessions [sessionKindCount]*testSession
			for kind := range sessionKindCount {
				sessions[kind] = openVerifiedSession(t, r, kind)
			}
			sessions[sessionKind(firstKind)%sessionKindCount].importBody(t, firstBody)
			sessions[sessionKind(secondKind)%sessionKindCount].importBody(t, secondBody)
			assertQueriesAgreeWithFIB(t, r, fib)
			for _, session := range sessions {
				session.neighbor.Flush(route.IPv4)
				session.neighbor.Flush(route.IPv6)
			}
			waitUntilIdle()
			assertEqualMaps(t, "the FIB", fib.getEntries(), nil)
			for _, session := range sessions {
				assertEqualMaps(t, "a neighbor", session.receiver.getRoutes(), nil)
			}
		})
	})
}

func openVerifiedSession(t *testing.T, r *RIB, kind sessionKind) *testSession {
	neighbor := makeNeighborConfig(int(kind))
	if kind&sessionInternal != 0 {
		neighbor.AS, neighbor.ReflectorClient = localAS, true
	}
	if kind&sessionEditingPolicy != 0 {
		neighbor.Import, neighbor.Export = editingPolicy, editingPolicy
	}
	parameters := SessionParameters{RouterID: neighbor.Address, Families: bothFamilies, FourByteAS: kind&sessionTwoByteAS == 0}
	ctx, cancel := context.WithCancel(t.Context())
	session := &testSession{
		Stream:   r.AddNeighbor(neighbor).Open(parameters),
		receiver: &receiver{ctx: ctx, parser: bgp.Parser{FourByteAS: parameters.FourByteAS}, routes: map[route.Prefix]string{}},
		cancel:   cancel,
	}
	go func() {
		_ = session.Export(ctx, io.MultiWriter(session.receiver, referenceDecoder{t, parameters.FourByteAS}))
	}()
	return session
}

// importBody ignores a body whose length is invalid for an UPDATE.
func (s *testSession) importBody(t *testing.T, body []byte) {
	message := append(bgp.AppendHeader(nil, bgp.TypeUpdate, bgp.HeaderLength+len(body)), body...)
	if _, length, err := bgp.ParseHeader(message, bgp.MaxExtendedMessageLength); err != nil || length != len(message) {
		return
	}
	err := s.Import(message)
	if _, isNotification := errors.AsType[*bgp.Notification](err); err != nil && !isNotification {
		t.Errorf("Import returned %v, expected a NOTIFICATION", err)
	}
	waitUntilIdle()
}

// assertQueriesAgreeWithFIB compares selection by class with that of Walk, which
// decodes every path.
func assertQueriesAgreeWithFIB(t *testing.T, r *RIB, fib *mapFIB) {
	entries := fib.getEntries()
	for _, family := range route.Families {
		for found := range r.Walk(family) {
			expected := route.NoSource
			if found.Paths[0].Best {
				expected = found.Paths[0].Source
			}
			assertEqual(t, "installed source of "+found.Prefix.String(), entries[found.Prefix].Source, expected)
		}
	}
}

// referenceDecoder fails the test on a message that GoBGP rejects. It skips those
// with attributes that the RIB passes on unread, because GoBGP validates some.
type referenceDecoder struct {
	t          *testing.T
	fourByteAS bool
}

func (d referenceDecoder) Write(data []byte) (int, error) {
	parser := bgp.Parser{FourByteAS: d.fourByteAS}
	for rest := data; len(rest) > 0; rest = rest[bgp.GetMessageLength(rest):] {
		var update bgp.Update
		message := rest[:bgp.GetMessageLength(rest)]
		err := parser.ParseUpdate(message, &update)
		if err == nil && len(update.Attributes.Unknown) == 0 {
			_, err = gobgp.ParseBGPMessage(message, &gobgp.MarshallingOption{Use2ByteAS: !d.fourByteAS})
		}
		if err != nil {
			d.t.Errorf("exported message %x is invalid: %v", message, err)
		}
	}
	return len(data), nil
}
