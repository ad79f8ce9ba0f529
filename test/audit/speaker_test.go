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
	"time"

	"github.com/osrg/gobgp/v4/pkg/packet/bgp"
)

const (
	holdTime       = 9 * time.Second
	redialInterval = 20 * time.Millisecond
	chunkSize      = 64 << 10
)

// behavior is what a speaker does on its next connection.
type behavior int

const (
	sendTable behavior = iota
	omitEndOfRIB
	sendNothing
	stayOffline
)

// speaker is the BGP side of one neighbor. Speakers with an even index accept
// connections, and the others dial.
type speaker struct {
	index    int
	helper   *helper
	listener net.Listener
	wakeup   chan struct{}

	mutex        sync.Mutex
	paths        []path
	behavior     behavior
	isRestarting bool
	connection   net.Conn
	// establishedAt is zero unless connection is established.
	establishedAt time.Duration
	// pending lists the changed prefixes to send on the established connection.
	pending []int
	// hasSentTable is set once the connection has carried all that behavior allows.
	hasSentTable bool
}

func newSpeaker(index int, events *recorder[event]) *speaker {
	s := &speaker{
		index: index, wakeup: make(chan struct{}, 1), paths: make([]path, *prefixCount),
		helper: &helper{neighbor: index, events: events, entries: make([]helperEntry, *prefixCount)},
	}
	for prefix := range s.paths {
		s.paths[prefix] = getInitialPath(index, prefix)
	}
	return s
}

func isDialer(neighbor int) bool { return neighbor%2 == 1 }

// getRestartTime is short for two neighbors, so that their expiry takes little time.
func getRestartTime(neighbor int) time.Duration {
	if neighbor == offlineRestarter || neighbor == stalledRestarter {
		return *gracePeriod / 4
	}
	return *gracePeriod
}

func (s *speaker) run(ctx context.Context) {
	lowerThreadPriority()
	dialer := net.Dialer{LocalAddr: net.TCPAddrFromAddrPort(getNeighborEndpoint(s.index, 0))}
	for ; ctx.Err() == nil; time.Sleep(redialInterval) {
		var connection net.Conn
		var err error
		if isDialer(s.index) {
			connection, err = dialer.DialContext(ctx, "tcp", getCardEndpoint(s.index, bgpPort).String())
		} else {
			connection, err = s.listener.Accept()
		}
		if err == nil {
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
	if behavior == stayOffline {
		return
	}
	var writer sync.WaitGroup
	defer writer.Wait()
	acquireCore()
	defer releaseCore()
	reader := bufio.NewReaderSize(sessionReader{connection}, 4*chunkSize)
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
	}
	s.helper.events.add(event{Time: getTime(), Kind: connectionLost, Neighbor: s.index})
	s.disconnect()
	s.helper.retainRoutes(restartTime)
}

// sessionReader enforces the hold time, and frees the caller's core while it blocks.
type sessionReader struct{ net.Conn }

func (r sessionReader) Read(buffer []byte) (int, error) {
	releaseCore()
	defer acquireCore()
	_ = r.SetReadDeadline(time.Now().Add(holdTime)) // It fails only if the read fails too.
	return r.Conn.Read(buffer)
}

// readUpdates returns nil for a plain loss of the connection.
func (s *speaker) readUpdates(reader *bufio.Reader) error {
	for {
		switch messageType, body, err := readMessage(reader); {
		case errors.Is(err, os.ErrDeadlineExceeded):
			return fmt.Errorf("hold time of %s expired", holdTime)
		case messageType == bgp.BGP_MSG_NOTIFICATION:
			return fmt.Errorf("NOTIFICATION % x", body)
		case messageType == bgp.BGP_MSG_UPDATE:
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
	groups := rand.Perm((*prefixCount + groupSize - 1) / groupSize)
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
		if _, err := connection.Write(buffer); err != nil {
			return
		}
		if buffer = buffer[:0]; isLastChunk {
			s.mutex.Lock()
			isInitial, s.hasSentTable, s.isRestarting = false, s.connection == connection, s.connection != connection && s.isRestarting
			s.mutex.Unlock()
		}
		if isInitial {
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

// appendChunk encodes the pending changes and the next groups. Every 20th
// neighbor sends one prefix in each UPDATE.
func (s *speaker) appendChunk(buffer []byte, groups []int) (_ []byte, remainingGroups []int) {
	acquireCore()
	defer releaseCore()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, index := range s.pending {
		buffer = appendUpdate(buffer, s.index, index, index+1, s.paths[index])
	}
	s.pending = s.pending[:0]
	for isPacked := s.index%20 != 19; len(groups) > 0 && len(buffer) < chunkSize; groups = groups[1:] {
		groupLimit := min((groups[0]+1)*groupSize, *prefixCount)
		for first := groups[0] * groupSize; first < groupLimit; {
			limit := first + 1
			for isPacked && limit < groupLimit && s.paths[limit] == s.paths[first] {
				limit++
			}
			if s.paths[first] != 0 {
				buffer = appendUpdate(buffer, s.index, first, limit, s.paths[first])
			}
			first = limit
		}
	}
	return buffer, groups
}

// setPath changes an announcement. The router learns of a withdrawal during an
// outage only from the route's absence in the next table.
func (s *speaker) setPath(index int, announced path) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.paths[index] = announced; s.establishedAt != 0 {
		s.pending = append(s.pending, index)
	}
	select {
	case s.wakeup <- struct{}{}:
	default:
	}
}

// omitRoutes deletes about 1% of the unstable routes without an UPDATE. The
// caller must end the connection next.
func (s *speaker) omitRoutes() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for range *prefixCount / 100 {
		if index := rand.N(*prefixCount); !isStable(index) {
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
	s.connection, s.establishedAt, s.pending, s.hasSentTable = nil, 0, nil, false
}

func (s *speaker) setBehavior(next behavior, isRestarting bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.behavior, s.isRestarting = next, isRestarting
}

func (s *speaker) isEstablishedSince(start time.Duration) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.establishedAt != 0 && s.establishedAt < start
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
// half of them at their owner. It returns the number of changes.
func runChurn(ctx context.Context, speakers []*speaker) (changeCount int) {
	const scatterFactor = 2_654_435_761 // A prime, so that ranks map to distinct prefixes.
	ranks := rand.NewZipf(rand.New(rand.NewPCG(rand.Uint64(), 0)), 1.05, 10, uint64(*prefixCount-1))
	for start := time.Now(); ctx.Err() == nil; time.Sleep(5 * time.Millisecond) {
		for dueCount := int(time.Since(start).Seconds() * float64(*churnRate)); changeCount < dueCount; {
			index := int(ranks.Uint64()) * scatterFactor % *prefixCount
			if isStable(index) {
				continue
			}
			neighbor, announced := getOwner(index), makePath(2+rand.N(4), rand.N(3))
			if !isExclusive(index) && rand.N(2) == 0 {
				neighbor = (neighbor + 1 + rand.N(3)) % len(speakers)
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
