//go:build blackbox

package router

import (
	"bufio"
	"context"
	"io"
	"maps"
	"net"
	"net/netip"
	"slices"
	"testing"
	"time"

	"nsfr/test/blackbox/bgp"
	"nsfr/test/blackbox/wire"
)

const (
	prefixesPerUpdate      = 400
	smallReceiveBufferSize = 128 << 10
)

// speakerOptions selects a speaker's behavior. The zero value is a dual-stack neighbor with
// 4-byte AS numbers, graceful restart and the N bit, and without extended messages.
type speakerOptions struct {
	routerID           netip.Addr
	password           string
	holdTime           time.Duration
	restartTime        time.Duration
	ttl                int  // 0 is the system default
	isOffline          bool // makes no connection
	noGracefulRestart  bool
	noNotificationBit  bool
	noFourByteAS       bool
	noBFDCBit          bool
	hasEnhancedRefresh bool
	hasExtendedMessage bool
	hasRestartBit      bool
	noForwardingBit    bool
	isHelperOnly       bool // lists no family in the graceful restart capability
	// onUpdate runs for each received UPDATE, with the speaker's Mutex held.
	onUpdate           func(wire.UpdateMessage)
	isTableDeferred    bool // sends neither routes nor End-of-RIB until sendTable is called
	readBytesPerSecond int  // 0 is unlimited
	isReadPaused       bool // reads no further message while it is set
	// isHandshakeACKDelayed sends the last ACK of the TCP handshake together with the first data.
	isHandshakeACKDelayed bool
	// onEstablished, unless nil, replaces sendTable at the start of each session. It runs in its own goroutine.
	onEstablished func()
	// onDisconnect, unless nil, is called after an established session has ended.
	onDisconnect func()
}

// speakerState is what a speaker has received from the router.
type speakerState struct {
	*bgp.Status
	*bgp.MapTable[wire.AttributeSet]
	opens          []wire.OpenMessage
	notifications  [][]byte
	deletionTimes  map[netip.Prefix]time.Time
	keepaliveCount int
	announcedCount int   // prefixes in all announcements, duplicates included
	deletionCount  int   // routes deleted by a withdrawal, a sweep or a session reset
	endOfRIBSizes  []int // number of non-stale routes at each IPv4 End-of-RIB
	maxMessageSize int
	maxMessageGap  time.Duration
}

// speaker is a scripted neighbor that connects to the router. It has neither a hold timer nor a restart timer.
type speaker struct {
	t    *testing.T
	link link
	as   uint32
	// port and neighbor are this speaker's entries in the router's config.
	port, neighbor fields
	isPortOmitted  bool // omits both entries

	bgp.Speaker // Its Mutex also guards the following fields.
	options     speakerOptions
	state       speakerState
	table       []announcement
	// sendRoutes, unless nil, sends further routes in each table transfer.
	sendRoutes func()
	// forwarder is nil until startForwarder.
	forwarder *forwarder
}

type announcement struct {
	attributes wire.AttributeSet
	prefixes   []netip.Prefix
}

func newSpeaker(t *testing.T, addresses link, as uint32, options speakerOptions) *speaker {
	s := &speaker{t: t, link: addresses, as: as, options: options}
	received := bgp.NewMapTable(func(prefix netip.Prefix, _ wire.AttributeSet) {
		s.state.deletionCount++
		s.state.deletionTimes[prefix] = time.Now()
	})
	s.AdjRIBIn, s.state = received, speakerState{Status: &s.Status, MapTable: received, deletionTimes: map[netip.Prefix]time.Time{}}
	return s
}

func (s *speaker) setOptions(change func(*speakerOptions)) {
	s.Mutex.Lock()
	defer s.Mutex.Unlock()
	change(&s.options)
}

// setOffline stops or resumes connection attempts. It does not close the current connection.
func (s *speaker) setOffline(isOffline bool) {
	s.setOptions(func(options *speakerOptions) { options.isOffline = isOffline })
}

func (s *speaker) getOptions() speakerOptions {
	s.Mutex.Lock()
	defer s.Mutex.Unlock()
	return s.options
}

// readState returns the result of read, which runs with the speaker's Mutex held.
func readState[T any](s *speaker, read func(*speakerState) T) T {
	s.Mutex.Lock()
	defer s.Mutex.Unlock()
	return read(&s.state)
}

func (s *speaker) isEstablished() bool {
	return readState(s, func(state *speakerState) bool { return state.IsEstablished })
}

func (s *speaker) countRoutes() int {
	return readState(s, func(state *speakerState) int { return len(state.Routes) })
}

func (s *speaker) countNonStaleRoutes() int {
	return readState(s, func(state *speakerState) int { return len(state.Routes) - len(state.StalePrefixes) })
}

func (s *speaker) countDeletions() int {
	return readState(s, func(state *speakerState) int { return state.deletionCount })
}

func (s *speaker) countOpens() int {
	return readState(s, func(state *speakerState) int { return len(state.opens) })
}

func (s *speaker) countDisconnects() int {
	return readState(s, func(state *speakerState) int { return state.DisconnectCount })
}

func (s *speaker) countUpdates() int {
	return readState(s, func(state *speakerState) int { return state.UpdateCount })
}

func (s *speaker) countEndOfRIBs() int {
	return readState(s, func(state *speakerState) int { return len(state.endOfRIBSizes) })
}

func (s *speaker) countNotifications() int {
	return readState(s, func(state *speakerState) int { return len(state.notifications) })
}

func (s *speaker) getLastOpen() wire.OpenMessage {
	return readState(s, func(state *speakerState) wire.OpenMessage { return state.opens[len(state.opens)-1] })
}

// getRoute returns the attributes that the router advertises for prefix, or nil.
func (s *speaker) getRoute(prefix netip.Prefix) wire.AttributeSet {
	return readState(s, func(state *speakerState) wire.AttributeSet { return state.Routes[prefix] })
}

func (s *speaker) getASSize() int {
	if s.options.noFourByteAS {
		return 2
	}
	return 4
}

// buildAttributes returns the mandatory attributes of family. On eBGP, the speaker's AS precedes path.
func (s *speaker) buildAttributes(family uint16, path ...uint32) wire.AttributeSet {
	if s.as != routerAS {
		path = append([]uint32{s.as}, path...)
	}
	nextHop := s.link.peerIPv6
	if family == wire.AFIIPv4 {
		nextHop = s.link.peerIPv4
	}
	return wire.BuildAttributes(nextHop, s.as == routerAS, wire.EncodeASPath(s.getASSize(), path...))
}

func (s *speaker) announcePrefixes(prefixes ...netip.Prefix) {
	s.announceRoutes(s.buildAttributes(wire.GetFamily(prefixes[0])), prefixes...)
}

// announceRoutes sends the routes if the session is established, and in each later table transfer.
func (s *speaker) announceRoutes(attributes wire.AttributeSet, prefixes ...netip.Prefix) {
	for chunk := range slices.Chunk(prefixes, prefixesPerUpdate) {
		s.Mutex.Lock()
		s.table = append(s.table, announcement{maps.Clone(attributes), slices.Clone(chunk)})
		s.Mutex.Unlock()
		s.sendMessage(wire.EncodeAnnouncement(attributes, chunk))
	}
}

func (s *speaker) withdrawPrefixes(prefixes ...netip.Prefix) {
	s.Mutex.Lock()
	for index := range s.table {
		s.table[index].prefixes = slices.DeleteFunc(slices.Clone(s.table[index].prefixes),
			func(prefix netip.Prefix) bool { return slices.Contains(prefixes, prefix) })
	}
	s.Mutex.Unlock()
	for chunk := range slices.Chunk(prefixes, prefixesPerUpdate) {
		s.sendMessage(wire.EncodeWithdrawal(wire.GetFamily(chunk[0]), chunk))
	}
}

func (s *speaker) sendMessage(message []byte) (isSent bool) { return s.SendMessage(message) }

// sendTable sends all announced routes and both End-of-RIB markers.
func (s *speaker) sendTable() {
	s.Mutex.Lock()
	table := slices.Clone(s.table)
	s.Mutex.Unlock()
	for _, entry := range table {
		if len(entry.prefixes) > 0 {
			s.sendMessage(wire.EncodeAnnouncement(entry.attributes, entry.prefixes))
		}
	}
	if s.sendRoutes != nil {
		s.sendRoutes()
	}
	s.sendMessage(wire.EncodeWithdrawal(wire.AFIIPv4, nil))
	s.sendMessage(wire.EncodeWithdrawal(wire.AFIIPv6, nil))
}

// disconnectSession closes the connection without a NOTIFICATION, and sets isOffline.
func (s *speaker) disconnectSession() {
	s.Mutex.Lock()
	defer s.Mutex.Unlock()
	s.options.isOffline = true
	s.CloseConnection()
}

func (s *speaker) runConnectLoop(ctx context.Context) {
	bgp.RunConnectLoop(ctx, func() {
		options := s.getOptions()
		if options.isOffline {
			return
		}
		if connection, err := s.buildEndpoint(options).Dial(ctx); err == nil {
			s.runSession(ctx, connection, options)
		}
	})
}

func (s *speaker) buildEndpoint(options speakerOptions) bgp.Endpoint {
	endpoint := bgp.Endpoint{
		SpeakerHost: s.link.speakerHost, RouterHost: s.link.routerHost, PortNumber: bgpPort,
		Password: options.password, TTL: options.ttl, IsHandshakeACKDelayed: options.isHandshakeACKDelayed,
	}
	if options.readBytesPerSecond > 0 {
		endpoint.ReceiveBufferSize = smallReceiveBufferSize
	}
	return endpoint
}

// openListener listens for the router's connections until the test ends.
func (s *speaker) openListener() net.Listener {
	listener, err := s.buildEndpoint(s.getOptions()).Listen(s.t.Context())
	if err != nil {
		s.t.Fatal(err)
	}
	s.t.Cleanup(func() { listener.Close() })
	return listener
}

func (s *speaker) buildOpen(options speakerOptions) wire.OpenOptions {
	return wire.OpenOptions{
		AS: s.as, RouterID: options.routerID, HoldTime: options.holdTime, RestartTime: options.restartTime,
		NoFourByteAS: options.noFourByteAS, HasEnhancedRefresh: options.hasEnhancedRefresh, HasExtendedMessage: options.hasExtendedMessage,
		NoGracefulRestart: options.noGracefulRestart, NoNotificationBit: options.noNotificationBit,
		HasRestartBit: options.hasRestartBit, NoForwardingBit: options.noForwardingBit, IsHelperOnly: options.isHelperOnly,
	}
}

// throttledReader delays each read, so that it returns the speaker's current readBytesPerSecond on average.
type throttledReader struct {
	reader       io.Reader
	speaker      *speaker
	nextReadTime time.Time
}

func (r *throttledReader) Read(buffer []byte) (int, error) {
	time.Sleep(time.Until(r.nextReadTime))
	if time.Since(r.nextReadTime) > time.Second {
		r.nextReadTime = time.Now()
	}
	byteCount, err := r.reader.Read(buffer)
	if bytesPerSecond := r.speaker.getOptions().readBytesPerSecond; bytesPerSecond > 0 {
		r.nextReadTime = r.nextReadTime.Add(time.Duration(byteCount) * time.Second / time.Duration(bytesPerSecond))
	}
	return byteCount, err
}

func (s *speaker) runSession(ctx context.Context, connection net.Conn, options speakerOptions) {
	var reader io.Reader = bufio.NewReaderSize(connection, 16<<10)
	if options.readBytesPerSecond > 0 {
		reader = &throttledReader{reader: connection, speaker: s}
	}
	var waitStartTime time.Time
	wasEstablished := s.RunSession(ctx, bgp.Session{
		Connection: connection, Reader: reader, Open: s.buildOpen(options),
		WaitToRead: func(ctx context.Context) {
			for waitStartTime = time.Now(); s.getOptions().isReadPaused && ctx.Err() == nil; {
				time.Sleep(10 * time.Millisecond)
			}
		},
		OnMessage: func(messageType byte, body []byte) {
			s.state.recordMessage(messageType, body, time.Since(waitStartTime))
		},
		OnOpen: func(ctx context.Context, open wire.OpenMessage) {
			s.state.opens = append(s.state.opens, open)
			if !open.HasForwardingBit {
				s.SweepStaleRoutes("OPEN without the F bit")
			}
			go bgp.SendKeepalives(ctx, connection, options.holdTime/3)
		},
		OnEstablished: func(context.Context) {
			if s.options.onEstablished != nil {
				go s.options.onEstablished()
			} else if !s.options.isTableDeferred {
				go s.sendTable()
			}
		},
		OnUpdate: func(update wire.UpdateMessage) {
			if s.options.onUpdate != nil {
				s.options.onUpdate(update)
			}
			if update.EndOfRIBFamily == wire.AFIIPv4 {
				s.state.endOfRIBSizes = append(s.state.endOfRIBSizes, len(s.state.Routes)-len(s.state.StalePrefixes))
			}
		},
		OnAnnouncement: s.state.storeRoutes,
		OnRouteRefresh: func(uint16) { go s.sendTable() },
	})
	if wasEstablished && options.onDisconnect != nil {
		options.onDisconnect()
	}
}

func (state *speakerState) recordMessage(messageType byte, body []byte, gap time.Duration) {
	state.maxMessageSize = max(state.maxMessageSize, wire.HeaderSize+len(body))
	state.maxMessageGap = max(state.maxMessageGap, gap)
	switch messageType {
	case wire.MessageNotification:
		state.notifications = append(state.notifications, body)
	case wire.MessageKeepalive:
		state.keepaliveCount++
	}
}

func (state *speakerState) storeRoutes(update wire.UpdateMessage) {
	state.announcedCount += len(update.Announced)
	for _, prefix := range update.Announced {
		state.SetRoute(prefix, update.Attributes)
	}
}
