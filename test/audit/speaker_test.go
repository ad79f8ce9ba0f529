//go:build audit

package audit

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/osrg/gobgp/v4/pkg/packet/bgp"
)

const (
	holdTime       = 9 * time.Second
	redialInterval = 20 * time.Millisecond
	chunkSize      = 64 << 10
	// A version is the time of the change in versionUnit.
	versionUnit = 100 * time.Microsecond
)

// behavior is what a speaker does on its next connection.
type behavior int

const (
	sendTable behavior = iota
	// omitGracefulRestart sends the table, but neither the capability nor End-of-RIB.
	omitGracefulRestart
	omitEndOfRIB
	sendNothing
	stayOffline
)

// speaker is the BGP side of one neighbor. Speakers with an even index accept
// connections, and the others dial.
type speaker struct {
	index int
	// namespace is nil without -backbone.
	namespace *namespace
	helper    *helper
	accepted  chan net.Conn
	wakeup    chan struct{}
	// bytesPerSecond limits each direction unless it is 0. While isReadPaused is set, nothing is read.
	bytesPerSecond atomic.Int64
	isReadPaused   atomic.Bool
	// isQuiet keeps routes from vanishing while there is no connection.
	isQuiet         atomic.Bool
	isResendPending atomic.Bool

	mutex sync.Mutex
	paths []path
	// versions is shared by the speakers. Each accesses the prefixes that it owns.
	versions     []uint32
	behavior     behavior
	isRestarting bool
	connection   net.Conn
	// establishedAt is zero unless connection is established.
	establishedAt time.Duration
	// pending lists the changed prefixes to send on the established connection.
	pending []int
	// pendingMessages follow them.
	pendingMessages []byte
	// hasReadUpdate shows that the router too regards the connection as established.
	hasReadUpdate bool
	// hasSentTable is set once the connection has carried all that behavior allows.
	hasSentTable bool
}

func newSpeaker(index int, events *recorder[event], versions []uint32) *speaker {
	s := &speaker{
		index: index, wakeup: make(chan struct{}, 1), paths: make([]path, *prefixCount),
		accepted: make(chan net.Conn, 1024), versions: versions,
		helper: &helper{neighbor: index, events: events, entries: make([]helperEntry, *prefixCount), versions: make([]uint32, *prefixCount)},
	}
	for prefix := range s.paths {
		s.paths[prefix] = getInitialPath(index, prefix)
	}
	return s
}

func isDialer(neighbor int) bool { return neighbor%2 == 1 }

// isPacked is false for a neighbor that sends one prefix in each UPDATE.
func isPacked(neighbor int) bool { return neighbor%20 != 19 }

// getRestartTime is short for two neighbors, so that their expiry takes little time.
func getRestartTime(neighbor int) time.Duration {
	if neighbor == offlineRestarter || neighbor == stalledRestarter {
		return *gracePeriod / 4
	}
	return *gracePeriod
}

// runListener also records the connections that arrive beside an established one.
func (s *speaker) runListener(listener net.Listener) {
	defer close(s.accepted)
	for {
		connection, err := listener.Accept()
		if err != nil {
			return
		}
		s.helper.events.add(event{Time: getTime(), Kind: connectionOpened, Neighbor: s.index})
		s.accepted <- connection
	}
}

func (s *speaker) run(ctx context.Context) {
	if lowerThreadPriority(); s.namespace != nil {
		s.namespace.enterThread()
	}
	dialer := net.Dialer{LocalAddr: net.TCPAddrFromAddrPort(getNeighborEndpoint(s.index, 0))}
	for ; ctx.Err() == nil; time.Sleep(redialInterval) {
		var connection net.Conn
		if isDialer(s.index) {
			connection, _ = dialer.DialContext(ctx, "tcp", getCardEndpoint(s.index, bgpPort).String()) // It is nil after an error.
		} else {
			connection = <-s.accepted
		}
		if connection != nil {
			s.serveConnection(connection)
		}
	}
}

func (s *speaker) serveConnection(connection net.Conn) {
	defer s.disconnect()
	s.mutex.Lock()
	s.connection = connection
	behavior, open := s.behavior, encodeOpen(s.index, getRestartTime(s.index), s.isRestarting)
	s.mutex.Unlock()
	switch behavior {
	case stayOffline:
		return
	case omitGracefulRestart:
		open = encodeOpen(s.index, 0, false)
	default:
	}
	var writer sync.WaitGroup
	defer writer.Wait()
	acquireCore()
	defer releaseCore()
	reader := bufio.NewReaderSize(sessionReader{connection, s}, 4*chunkSize)
	_, _ = connection.Write(open) // A failed write also fails the next read.
	messageType, body, err := readMessage(reader)
	if err != nil || messageType != bgp.BGP_MSG_OPEN {
		return
	}
	restartTime, isForwarding, openError := decodeOpen(body)
	_, _ = connection.Write(keepalive)
	if messageType, _, err = readMessage(reader); err != nil || messageType != bgp.BGP_MSG_KEEPALIVE {
		return
	}
	if openError != nil || isForwarding != [2]bool{true, true} || restartTime != *gracePeriod {
		s.helper.dropSession(fmt.Sprintf("OPEN has F bits %v, Restart Time %s and error %v", isForwarding, restartTime, openError))
	}

	s.mutex.Lock()
	s.establishedAt = getTime()
	s.mutex.Unlock()
	closed := make(chan struct{})
	defer close(closed)
	writer.Go(func() { s.writeUpdates(connection, behavior, closed) })
	if err := s.readUpdates(reader); err != nil {
		s.helper.dropSession(err.Error())
	} else if behavior == omitGracefulRestart {
		s.helper.dropSession("connection lost without graceful restart")
	}
	s.helper.events.add(event{Time: getTime(), Kind: connectionLost, Neighbor: s.index})
	s.disconnect()
	s.omitRoutes()
	s.helper.retainRoutes(restartTime)
}

// sessionReader enforces the hold time and the speaker's rate, and frees the caller's core while it blocks.
type sessionReader struct {
	net.Conn
	speaker *speaker
}

// limitTransfer returns how many of byteCount bytes to transfer now. A slow speaker
// sleeps for their duration, and divides messages at random.
func (s *speaker) limitTransfer(byteCount int) int {
	const transfersPerSecond = 50
	rate := int(s.bytesPerSecond.Load())
	if rate == 0 {
		return byteCount
	}
	byteCount = 1 + rand.N(min(byteCount, rate/transfersPerSecond))
	time.Sleep(time.Duration(byteCount) * time.Second / time.Duration(rate))
	return byteCount
}

func (s *speaker) writeMessages(connection net.Conn, messages []byte) (err error) {
	for byteCount := 0; len(messages) > 0 && err == nil; messages = messages[byteCount:] {
		byteCount, err = connection.Write(messages[:s.limitTransfer(len(messages))])
	}
	return err
}

func (r sessionReader) Read(buffer []byte) (int, error) {
	releaseCore()
	defer acquireCore()
	for r.speaker.isReadPaused.Load() {
		time.Sleep(pollInterval)
	}
	buffer = buffer[:r.speaker.limitTransfer(len(buffer))]
	_ = r.SetReadDeadline(time.Now().Add(holdTime)) // It fails only if the read fails too.
	return r.Conn.Read(buffer)
}

// readUpdates returns nil for a plain loss of the connection.
func (s *speaker) readUpdates(reader *bufio.Reader) error {
	for isFirstUpdate := true; ; {
		switch messageType, body, err := readMessage(reader); {
		case errors.Is(err, os.ErrDeadlineExceeded):
			return fmt.Errorf("hold time of %s expired", holdTime)
		case messageType == bgp.BGP_MSG_NOTIFICATION:
			return fmt.Errorf("NOTIFICATION % x", body)
		case messageType == bgp.BGP_MSG_OPEN:
			return errors.New("OPEN on an established connection")
		case messageType == bgp.BGP_MSG_UPDATE:
			if isFirstUpdate {
				s.mutex.Lock()
				isFirstUpdate, s.hasReadUpdate = false, s.establishedAt != 0
				s.mutex.Unlock()
			}
			if err := s.helper.applyUpdate(body); err != nil {
				return err
			}
		case body == nil:
			return nil
		}
	}
}

// writeUpdates sends the table in a new random order, interleaved with the changes.
func (s *speaker) writeUpdates(connection net.Conn, behavior behavior, closed <-chan struct{}) {
	lowerThreadPriority()
	groupCount := (*prefixCount + groupSize - 1) / groupSize
	groups := rand.Perm(groupCount)
	buffer := make([]byte, 0, 2*chunkSize)
	keepalives := time.Tick(time.Second)
	for isInitial := true; ; {
		if behavior == sendNothing {
			groups = nil
		} else {
			buffer, groups = s.appendChunk(buffer, groups)
		}
		isLastChunk := isInitial && len(groups) == 0
		if isLastChunk && behavior == sendTable {
			buffer = append(append(buffer, endOfRIB[ipv4]...), endOfRIB[ipv6]...)
		}
		if s.writeMessages(connection, buffer) != nil {
			return
		}
		if buffer = buffer[:0]; isLastChunk {
			s.mutex.Lock()
			isInitial, s.hasSentTable, s.isRestarting = false, s.connection == connection, s.connection != connection && s.isRestarting
			s.mutex.Unlock()
		}
		if s.isResendPending.Swap(false) {
			groups = rand.Perm(groupCount)
		}
		if len(groups) > 0 {
			continue
		}
		select {
		case <-s.wakeup:
		case <-keepalives:
			buffer = append(buffer, keepalive...)
		case <-closed:
			return
		}
	}
}

// appendChunk encodes the pending changes and the next groups.
func (s *speaker) appendChunk(buffer []byte, groups []int) (_ []byte, remainingGroups []int) {
	acquireCore()
	defer releaseCore()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, index := range s.pending {
		buffer = appendUpdate(buffer, s.index, index, index+1, s.paths[index], s.getVersion(index))
	}
	buffer, s.pendingMessages = append(buffer, s.pendingMessages...), nil
	s.pending = s.pending[:0]
	for ; len(groups) > 0 && len(buffer) < chunkSize; groups = groups[1:] {
		groupLimit := min((groups[0]+1)*groupSize, *prefixCount)
		for first := groups[0] * groupSize; first < groupLimit; {
			limit := first + 1
			for isPacked(s.index) && limit < groupLimit && s.paths[limit] == s.paths[first] && s.getVersion(limit) == s.getVersion(first) {
				limit++
			}
			if s.paths[first] != 0 {
				buffer = appendUpdate(buffer, s.index, first, limit, s.paths[first], s.getVersion(first))
			}
			first = limit
		}
	}
	return buffer, groups
}

// getVersion requires the mutex.
func (s *speaker) getVersion(index int) uint32 {
	if getOwner(index) != s.index {
		return 0
	}
	return s.versions[index]
}

// setPath changes an announcement. The router learns of a withdrawal during an
// outage only from the route's absence in the next table.
func (s *speaker) setPath(index int, announced path) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.paths[index] = announced
	s.queueChange(index)
}

func (s *speaker) raiseVersion(index int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.versions[index] = uint32(getTime() / versionUnit)
	s.queueChange(index)
}

// requestRefresh discards the router's routes and requests them again.
func (s *speaker) requestRefresh() {
	s.helper.discardRoutes()
	s.sendMessages(routeRefresh)
}

// resendTable announces every route again, as after a change of the neighbor's policy.
func (s *speaker) resendTable() {
	s.isResendPending.Store(true)
	s.wakeWriter()
}

func (s *speaker) sendMessages(messages []byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.pendingMessages = append(s.pendingMessages, messages...)
	s.wakeWriter()
}

// queueChange requires the mutex.
func (s *speaker) queueChange(index int) {
	if s.establishedAt != 0 {
		s.pending = append(s.pending, index)
	}
	s.wakeWriter()
}

func (s *speaker) wakeWriter() {
	select {
	case s.wakeup <- struct{}{}:
	default:
	}
}

// omitRoutes deletes about 1% of the unstable routes between two connections.
func (s *speaker) omitRoutes() {
	if s.isQuiet.Load() {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for range *prefixCount / 100 {
		if index := rand.N(*prefixCount); !isStable(index) && getFallbackSource(index) != s.index {
			s.paths[index] = 0
		}
	}
}

func (s *speaker) disconnect() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.connection != nil {
		s.connection.Close()
	}
	s.connection, s.establishedAt, s.hasSentTable, s.hasReadUpdate = nil, 0, false, false
	s.pending, s.pendingMessages = nil, nil
}

func (s *speaker) setBehavior(next behavior, isRestarting bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.behavior, s.isRestarting = next, isRestarting
}

func (s *speaker) getBehavior() behavior {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.behavior
}

func (s *speaker) isEstablishedSince(start time.Duration) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.establishedAt != 0 && s.establishedAt < start
}

// getSessionState reports whether the router has sent an UPDATE on the current
// connection, and whether the speaker will finish its table transfer.
func (s *speaker) getSessionState() (hasReadUpdate, isCooperative bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.hasReadUpdate, s.behavior == sendTable || s.behavior == omitGracefulRestart
}

func (s *speaker) hasFinishedTransfer() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.hasSentTable || s.behavior == stayOffline
}

// getAnnouncements returns what the current connection has announced.
func (s *speaker) getAnnouncements() (paths []path, isEstablished bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.hasSentTable && s.behavior != sendNothing {
		paths = slices.Clone(s.paths)
	}
	return paths, s.hasSentTable
}

// runChurn changes Zipf-distributed unstable prefixes at churnRate, open loop,
// half of them at their owner, and raises versions in addition. It returns the
// number of changes to unstable prefixes.
func runChurn(ctx context.Context, speakers []*speaker) (changeCount int) {
	const scatterFactor = 2_654_435_761 // A prime, so that ranks map to distinct prefixes.
	ranks := rand.NewZipf(rand.New(rand.NewPCG(rand.Uint64(), 0)), 1.05, 10, uint64(*prefixCount-1))
	for start := time.Now(); ctx.Err() == nil; time.Sleep(5 * time.Millisecond) {
		for dueCount := int(time.Since(start).Seconds() * float64(*churnRate)); changeCount < dueCount; {
			index := int(ranks.Uint64()) * scatterFactor % *prefixCount
			if isVersioned(index) {
				speakers[getOwner(index)].raiseVersion(index)
			}
			if isStable(index) {
				continue
			}
			neighbor, announced := getOwner(index), makePath(2+rand.N(4), rand.N(3))
			if !isExclusive(index) && rand.N(2) == 0 {
				neighbor = (neighbor + 1 + rand.N(churningNeighborCount-1)) % len(speakers)
			}
			if rand.N(3) == 0 {
				announced = 0
			}
			speakers[neighbor].setPath(index, announced)
			changeCount++
		}
	}
	return changeCount
}
