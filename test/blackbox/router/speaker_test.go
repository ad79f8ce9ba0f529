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
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"nsfr/test/blackbox/wire"
)

const prefixesPerUpdate = 400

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
	// onUpdate runs for each received UPDATE, with the speaker's mutex held.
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
	isEstablished   bool
	opens           []wire.OpenMessage
	notifications   [][]byte
	routes          map[netip.Prefix]wire.AttributeSet
	stalePrefixes   map[netip.Prefix]bool
	deletionTimes   map[netip.Prefix]time.Time
	disconnectCount int // established sessions that have ended
	updateCount     int
	keepaliveCount  int
	announcedCount  int   // prefixes in all announcements, duplicates included
	deletionCount   int   // routes deleted by a withdrawal, a sweep or a session reset
	endOfRIBSizes   []int // number of non-stale routes at each IPv4 End-of-RIB
	maxMessageSize  int
	maxMessageGap   time.Duration
}

// speaker is a BGP neighbor that connects to the router, and a graceful restart helper
// (RFC 4724, RFC 8538). It has neither a hold timer nor a restart timer.
type speaker struct {
	t    *testing.T
	link link
	as   uint32
	// port and neighbor are this speaker's entries in the router's config.
	port, neighbor fields
	isPortOmitted  bool // omits both entries

	mutex      sync.Mutex
	options    speakerOptions
	state      speakerState
	connection net.Conn
	table      []announcement
	// sendRoutes, unless nil, sends further routes in each table transfer.
	sendRoutes func()
	// forwarder is nil until startForwarder.
	forwarder *forwarder
}

type announcement struct {
	attributes wire.AttributeSet
	prefixes   []netip.Prefix
}

func (s *speaker) setOptions(change func(*speakerOptions)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	change(&s.options)
}

// setOffline stops or resumes connection attempts. It does not close the current connection.
func (s *speaker) setOffline(isOffline bool) {
	s.setOptions(func(options *speakerOptions) { options.isOffline = isOffline })
}

func (s *speaker) getOptions() speakerOptions {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.options
}

// readState returns the result of read, which runs with the speaker's mutex held.
func readState[T any](s *speaker, read func(*speakerState) T) T {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return read(&s.state)
}

func (s *speaker) isEstablished() bool {
	return readState(s, func(state *speakerState) bool { return state.isEstablished })
}

func (s *speaker) countRoutes() int {
	return readState(s, func(state *speakerState) int { return len(state.routes) })
}

func (s *speaker) countNonStaleRoutes() int {
	return readState(s, func(state *speakerState) int { return len(state.routes) - len(state.stalePrefixes) })
}

func (s *speaker) countDeletions() int {
	return readState(s, func(state *speakerState) int { return state.deletionCount })
}

func (s *speaker) countOpens() int {
	return readState(s, func(state *speakerState) int { return len(state.opens) })
}

func (s *speaker) countDisconnects() int {
	return readState(s, func(state *speakerState) int { return state.disconnectCount })
}

func (s *speaker) countUpdates() int {
	return readState(s, func(state *speakerState) int { return state.updateCount })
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
	return readState(s, func(state *speakerState) wire.AttributeSet { return state.routes[prefix] })
}

func (s *speaker) getASSize() int {
	if s.options.noFourByteAS {
		return 2
	}
	return 4
}

// buildAttributes returns the mandatory attributes of family. On eBGP, the speaker's AS precedes path.
func (s *speaker) buildAttributes(family uint16, path ...uint32) wire.AttributeSet {
	attributes := wire.AttributeSet{wire.AttributeOrigin: {Flags: wire.FlagTransitive, Value: []byte{0}}}
	if s.as == routerAS {
		attributes[wire.AttributeLocalPreference] = wire.Attribute{Flags: wire.FlagTransitive, Value: wire.NetworkOrder.AppendUint32(nil, 100)}
	} else {
		path = append([]uint32{s.as}, path...)
	}
	attributes[wire.AttributeASPath] = wire.Attribute{Flags: wire.FlagTransitive, Value: wire.EncodeASPath(s.getASSize(), path...)}
	if family == wire.AFIIPv4 {
		attributes[wire.AttributeNextHop] = wire.Attribute{Flags: wire.FlagTransitive, Value: s.link.peerIPv4.AsSlice()}
	} else {
		attributes[wire.AttributeMPReach] = wire.Attribute{Flags: wire.FlagOptional, Value: s.link.peerIPv6.AsSlice()}
	}
	return attributes
}

func (s *speaker) announcePrefixes(prefixes ...netip.Prefix) {
	s.announceRoutes(s.buildAttributes(wire.GetFamily(prefixes[0])), prefixes...)
}

// announceRoutes sends the routes if the session is established, and in each later table transfer.
func (s *speaker) announceRoutes(attributes wire.AttributeSet, prefixes ...netip.Prefix) {
	for chunk := range slices.Chunk(prefixes, prefixesPerUpdate) {
		s.mutex.Lock()
		s.table = append(s.table, announcement{maps.Clone(attributes), slices.Clone(chunk)})
		s.mutex.Unlock()
		s.sendMessage(wire.EncodeAnnouncement(attributes, chunk))
	}
}

func (s *speaker) withdrawPrefixes(prefixes ...netip.Prefix) {
	s.mutex.Lock()
	for index := range s.table {
		s.table[index].prefixes = slices.DeleteFunc(slices.Clone(s.table[index].prefixes),
			func(prefix netip.Prefix) bool { return slices.Contains(prefixes, prefix) })
	}
	s.mutex.Unlock()
	for chunk := range slices.Chunk(prefixes, prefixesPerUpdate) {
		s.sendMessage(wire.EncodeWithdrawal(wire.GetFamily(chunk[0]), chunk))
	}
}

// sendMessage discards message if the session is not established.
func (s *speaker) sendMessage(message []byte) (isSent bool) {
	s.mutex.Lock()
	connection, isEstablished := s.connection, s.state.isEstablished
	s.mutex.Unlock()
	if !isEstablished {
		return false
	}
	_, err := connection.Write(message)
	return err == nil
}

// sendTable sends all announced routes and both End-of-RIB markers.
func (s *speaker) sendTable() {
	s.mutex.Lock()
	table := slices.Clone(s.table)
	s.mutex.Unlock()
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
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.options.isOffline = true
	if s.connection != nil {
		s.connection.Close()
	}
}

func (s *speaker) runConnectLoop(ctx context.Context) {
	for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
		options := s.getOptions()
		if options.isOffline {
			continue
		}
		if connection, err := s.dialRouter(ctx, options); err == nil {
			s.runSession(ctx, connection, options)
		}
	}
}

func (s *speaker) dialRouter(ctx context.Context, options speakerOptions) (net.Conn, error) {
	dialer := net.Dialer{Timeout: 500 * time.Millisecond, LocalAddr: &net.TCPAddr{IP: s.link.speakerHost.AsSlice()}}
	dialer.Control = func(_, _ string, socket syscall.RawConn) error {
		return socket.Control(func(descriptor uintptr) {
			if options.readBytesPerSecond > 0 {
				unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_RCVBUF, 128<<10)
			}
			if options.ttl > 0 {
				unix.SetsockoptInt(int(descriptor), unix.IPPROTO_IP, unix.IP_TTL, options.ttl)
			}
			if options.isHandshakeACKDelayed {
				unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_DEFER_ACCEPT, 1)
			}
			if options.password == "" {
				return
			}
			signature := unix.TCPMD5Sig{Keylen: uint16(len(options.password))}
			signature.Addr.Family = unix.AF_INET
			copy(signature.Addr.Data[2:], s.link.routerHost.AsSlice())
			copy(signature.Key[:], options.password)
			if err := unix.SetsockoptTCPMD5Sig(int(descriptor), unix.IPPROTO_TCP, unix.TCP_MD5SIG, &signature); err != nil {
				s.t.Errorf("setsockopt TCP_MD5SIG: %v", err)
			}
		})
	}
	return dialer.DialContext(ctx, "tcp4", netip.AddrPortFrom(s.link.routerHost, bgpPort).String())
}

func (s *speaker) encodeOpen(options speakerOptions) []byte {
	capabilities := []byte{
		wire.CapabilityMultiprotocol, 4, 0, wire.AFIIPv4, 0, wire.SAFIUnicast,
		wire.CapabilityMultiprotocol, 4, 0, wire.AFIIPv6, 0, wire.SAFIUnicast,
		wire.CapabilityRouteRefresh, 0,
	}
	if !options.noFourByteAS {
		capabilities = wire.NetworkOrder.AppendUint32(append(capabilities, wire.CapabilityFourByteAS, 4), s.as)
	}
	if options.hasEnhancedRefresh {
		capabilities = append(capabilities, wire.CapabilityEnhancedRefresh, 0)
	}
	if !options.noGracefulRestart {
		flagsAndRestartTime := 0x4000 | uint16(options.restartTime.Seconds())
		if options.noNotificationBit {
			flagsAndRestartTime &^= 0x4000
		}
		if options.hasRestartBit {
			flagsAndRestartTime |= 0x8000
		}
		familyFlags := byte(0x80)
		if options.noForwardingBit {
			familyFlags = 0
		}
		families := []byte{0, wire.AFIIPv4, wire.SAFIUnicast, familyFlags, 0, wire.AFIIPv6, wire.SAFIUnicast, familyFlags}
		if options.isHelperOnly {
			families = nil
		}
		capabilities = wire.NetworkOrder.AppendUint16(append(capabilities, wire.CapabilityGracefulRestart, byte(2+len(families))), flagsAndRestartTime)
		capabilities = append(capabilities, families...)
	}
	if options.hasExtendedMessage {
		capabilities = append(capabilities, wire.CapabilityExtendedMessage, 0)
	}
	twoByteAS := uint16(s.as)
	if s.as > 0xffff {
		twoByteAS = wire.ASTrans
	}
	body := wire.NetworkOrder.AppendUint16(wire.NetworkOrder.AppendUint16([]byte{4}, twoByteAS), uint16(options.holdTime.Seconds()))
	body = append(body, options.routerID.AsSlice()...)
	body = append(body, byte(len(capabilities)+2), 2, byte(len(capabilities)))
	return wire.EncodeMessage(wire.MessageOpen, append(body, capabilities...))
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
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { connection.Close() })
	s.mutex.Lock()
	s.connection = connection
	s.mutex.Unlock()

	var reader io.Reader = bufio.NewReaderSize(connection, 16<<10)
	if options.readBytesPerSecond > 0 {
		reader = &throttledReader{reader: connection, speaker: s}
	}
	connection.Write(s.encodeOpen(options))
	retainsRoutes := !options.noGracefulRestart
	for previousTime := time.Now(); ; previousTime = time.Now() {
		for s.getOptions().isReadPaused && ctx.Err() == nil {
			time.Sleep(10 * time.Millisecond)
		}
		messageType, body, err := wire.ReadMessage(reader)
		if err != nil {
			break
		}
		s.mutex.Lock()
		s.state.maxMessageSize = max(s.state.maxMessageSize, wire.HeaderSize+len(body))
		s.state.maxMessageGap = max(s.state.maxMessageGap, time.Since(previousTime))
		switch messageType {
		case wire.MessageOpen:
			open := wire.ParseOpen(body)
			s.state.opens = append(s.state.opens, open)
			if !open.HasForwardingBit {
				s.state.sweepFamilies(wire.AFIIPv4, wire.AFIIPv6)
			}
			connection.Write(wire.EncodeMessage(wire.MessageKeepalive, nil))
			go sendKeepalives(ctx, connection, options.holdTime/3)
		case wire.MessageUpdate:
			update := wire.ParseUpdate(body)
			if s.options.onUpdate != nil {
				s.options.onUpdate(update)
			}
			s.state.applyUpdate(update)
		case wire.MessageNotification:
			s.state.notifications = append(s.state.notifications, body)
			isHardReset := body[0] == 6 && body[1] == 9
			retainsRoutes = retainsRoutes && !options.noNotificationBit && !isHardReset
		case wire.MessageKeepalive:
			s.state.keepaliveCount++
			if !s.state.isEstablished {
				s.state.isEstablished = true
				if s.options.onEstablished != nil {
					go s.options.onEstablished()
				} else if !s.options.isTableDeferred {
					go s.sendTable()
				}
			}
		case wire.MessageRouteRefresh:
			go s.sendTable()
		}
		s.mutex.Unlock()
	}
	s.mutex.Lock()
	wasEstablished := s.state.isEstablished
	s.state.endSession(retainsRoutes, options.noNotificationBit)
	s.mutex.Unlock()
	if wasEstablished && options.onDisconnect != nil {
		options.onDisconnect()
	}
}

func sendKeepalives(ctx context.Context, connection net.Conn, interval time.Duration) {
	for interval > 0 {
		select {
		case <-ctx.Done():
			return
		case <-time.After(interval):
			connection.Write(wire.EncodeMessage(wire.MessageKeepalive, nil))
		}
	}
}

func (state *speakerState) applyUpdate(update wire.UpdateMessage) {
	state.updateCount++
	state.announcedCount += len(update.Announced)
	if update.EndOfRIBFamily == wire.AFIIPv4 {
		state.endOfRIBSizes = append(state.endOfRIBSizes, len(state.routes)-len(state.stalePrefixes))
	}
	if update.EndOfRIBFamily != 0 {
		state.sweepFamilies(update.EndOfRIBFamily)
	}
	for _, prefix := range update.Withdrawn {
		state.deleteRoute(prefix)
	}
	for _, prefix := range update.Announced {
		state.routes[prefix] = update.Attributes
		delete(state.stalePrefixes, prefix)
	}
}

func (state *speakerState) deleteRoute(prefix netip.Prefix) {
	if state.routes[prefix] != nil {
		state.deletionCount++
		state.deletionTimes[prefix] = time.Now()
	}
	delete(state.routes, prefix)
	delete(state.stalePrefixes, prefix)
}

func (state *speakerState) sweepFamilies(families ...uint16) {
	for prefix := range state.stalePrefixes {
		if slices.Contains(families, wire.GetFamily(prefix)) {
			state.deleteRoute(prefix)
		}
	}
}

// endSession marks all routes stale, or deletes them. With deletesStaleRoutes, routes that are
// already stale are deleted, as RFC 4724 section 4.2 requires for consecutive restarts.
func (state *speakerState) endSession(retainsRoutes, deletesStaleRoutes bool) {
	if !state.isEstablished {
		return
	}
	state.isEstablished = false
	state.disconnectCount++
	if deletesStaleRoutes {
		state.sweepFamilies(wire.AFIIPv4, wire.AFIIPv6)
	}
	for prefix := range state.routes {
		state.stalePrefixes[prefix] = true
	}
	if !retainsRoutes {
		state.sweepFamilies(wire.AFIIPv4, wire.AFIIPv6)
	}
}
