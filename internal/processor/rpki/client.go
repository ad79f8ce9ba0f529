package rpki

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"sync"
	"syscall"
	"time"

	"nsfr/internal/platform/wait"
	"nsfr/internal/wire/rtr"
)

const (
	// maxRecordCount limits one response and the table. It is about five times the RPKI of 2026.
	maxRecordCount = 4_000_000
	dialTimeout    = 10 * time.Second
	// responseTimeout bounds a query with its whole answer.
	responseTimeout = 2 * time.Minute
	// The delay before a new connection doubles from minRetryDelay, and starts again after one that has lasted maxRetryDelay.
	// A cache's Retry Interval can only shorten it, because a restarted cache should be used at once.
	minRetryDelay, maxRetryDelay = 100 * time.Millisecond, 30 * time.Second
	// minQueryInterval bounds the work that a cache causes with Serial Notify.
	minQueryInterval = 100 * time.Millisecond
)

// defaultTimers are those of RFC 8210 section 6.
var defaultTimers = rtr.Timers{Refresh: time.Hour, Retry: 10 * time.Minute, Expire: 2 * time.Hour}

// limitTimers moves each timer into the range of RFC 8210 section 6, and lets a refresh precede the expiry.
func limitTimers(timers rtr.Timers) rtr.Timers {
	expire := min(max(timers.Expire, 10*time.Minute), 48*time.Hour)
	return rtr.Timers{Refresh: min(max(timers.Refresh, time.Second), expire/2), Retry: max(timers.Retry, time.Second), Expire: expire}
}

// The states of the connection to a cache.
const (
	StateConnecting    = "connecting"
	StateSynchronizing = "synchronizing"
	StateSynchronized  = "synchronized"
)

// ConnectionStatus describes the connection to one cache in this epoch.
type ConnectionStatus struct {
	State string
	// Since is when the connection last became synchronized or ended.
	Since                   time.Time
	LastError               string
	UpdateCount, ErrorCount uint64
}

// client follows one cache. Each connection starts with a Reset Query, because a restarted
// cache may repeat its session ID with other data.
type client struct {
	service *Service
	cache   netip.AddrPort
	// stop ends run.
	stop context.CancelFunc

	// The goroutine of run owns this group.
	protocolVersion uint8
	timers          rtr.Timers

	mutex  sync.Mutex
	status ConnectionStatus
}

func (c *client) getStatus() ConnectionStatus {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.status
}

func (c *client) editStatus(edit func(*ConnectionStatus)) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	edit(&c.status)
}

// errVersionRefused makes the next connection use version 0 (RFC 8210 section 7).
var errVersionRefused = errors.New("the cache does not speak protocol version 1")

func (c *client) run(ctx context.Context) {
	c.protocolVersion, c.timers = rtr.LatestVersion, defaultTimers
	for delay := minRetryDelay; ; delay = min(2*delay, maxRetryDelay, c.timers.Retry) {
		startTime := time.Now()
		err := c.runConnection(ctx)
		if ctx.Err() != nil {
			return
		}
		if errors.Is(err, errVersionRefused) {
			c.protocolVersion = 0
			continue
		}
		c.protocolVersion = rtr.LatestVersion
		c.recordFailure(err)
		if time.Since(startTime) >= maxRetryDelay {
			delay = minRetryDelay
		}
		if wait.Sleep(ctx, delay) != nil {
			return
		}
	}
}

func (c *client) recordFailure(err error) {
	if errors.Is(err, io.EOF) {
		err = errors.New("the cache has closed the connection")
	}
	c.editStatus(func(status *ConnectionStatus) {
		if status.State == StateSynchronized || status.LastError != err.Error() {
			c.service.logger.Warn("RPKI cache failed, its records stay until they expire", "cache", c.cache, "error", err)
		}
		if status.State == StateSynchronized {
			status.Since = time.Now()
		}
		status.State, status.LastError = StateConnecting, err.Error()
		status.ErrorCount++
	})
}

// runConnection always returns an error.
func (c *client) runConnection(ctx context.Context) error {
	dialContext, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	socket, err := c.service.dial(dialContext, c.cache)
	if err != nil {
		return err
	}
	defer socket.Close()
	defer context.AfterFunc(ctx, func() { socket.Close() })()
	c.editStatus(func(status *ConnectionStatus) { status.State = StateSynchronizing })
	current := connection{client: c, socket: socket, reader: bufio.NewReaderSize(socket, rtr.MaxSize)}
	err = current.follow(ctx)
	if failure, isProtocolError := errors.AsType[*rtr.Error](err); isProtocolError {
		_ = socket.SetDeadline(time.Now().Add(time.Second)) // The connection ends whatever the outcome.
		_ = rtr.Write(socket, rtr.PDU{Version: c.protocolVersion, Type: rtr.ErrorReport, Error: failure})
	}
	return err
}

// connection is the state of one TCP connection of a client.
type connection struct {
	*client
	socket net.Conn
	reader *bufio.Reader
	// isNegotiated is set once protocolVersion cannot change.
	isNegotiated bool
	// held is the version of the last response, or zero if the next query is a Reset Query.
	held Version
	// notice is the last Serial Notify since the last query, if any.
	notice *rtr.PDU
}

func (c *connection) follow(ctx context.Context) error {
	for {
		received, err := c.query()
		if err != nil {
			return err
		}
		if received == nil { // RFC 8210 section 8.3
			c.held = Version{}
			continue
		}
		if err := c.service.applyResponse(ctx, received); err != nil {
			return err
		}
		c.held = received.Version
		c.recordUpdate(len(received.changes))
		if err := wait.Sleep(ctx, minQueryInterval); err != nil {
			return err
		}
		if err := c.waitForRefresh(); err != nil {
			return err
		}
	}
}

func (c *connection) recordUpdate(changeCount int) {
	c.editStatus(func(status *ConnectionStatus) {
		if status.State != StateSynchronized {
			status.State, status.Since = StateSynchronized, time.Now()
			c.service.logger.Info("RPKI cache synchronized", "cache", c.cache, "record_count", changeCount)
		}
		status.UpdateCount++
	})
}

// readPDU handles what may arrive at any time: errors, and Serial Notify, which it also returns.
func (c *connection) readPDU() (rtr.PDU, error) {
	pdu, err := rtr.Read(c.reader)
	switch {
	case !c.isNegotiated && c.protocolVersion > 0 && (errors.Is(err, io.EOF) || errors.Is(err, syscall.ECONNRESET)):
		return pdu, errVersionRefused // A cache of version 0 need not send an Error Report.
	case err != nil:
		return pdu, err
	case pdu.Type == rtr.ErrorReport:
		if !c.isNegotiated && c.protocolVersion > 0 && (pdu.Error.Code == rtr.UnsupportedVersion || pdu.Version == 0) {
			return pdu, errVersionRefused
		}
		return pdu, fmt.Errorf("the cache reports %s: %.200q", pdu.Error.Code, pdu.Error.Text)
	case pdu.Type == rtr.SerialNotify:
		c.notice = new(pdu)
	case !c.isNegotiated && pdu.Version <= c.protocolVersion:
		c.protocolVersion, c.isNegotiated = pdu.Version, true
	case pdu.Version != c.protocolVersion:
		return pdu, rtr.Errorf(rtr.UnexpectedVersion, "%s has version %d, expected %d", pdu.Type, pdu.Version, c.protocolVersion)
	}
	return pdu, nil
}

// query returns nil if the cache cannot answer a Serial Query.
func (c *connection) query() (*response, error) {
	received := &response{Version: c.held, isIncremental: c.held.Cache.IsValid()}
	query := rtr.PDU{Version: c.protocolVersion, Type: rtr.ResetQuery}
	if received.isIncremental {
		query.Type, query.SessionID, query.Serial = rtr.SerialQuery, c.held.SessionID, c.held.Serial
	} else {
		received.changes = make([]change, 0, len(c.service.GetTable().tree.GetEntries()))
	}
	c.notice = nil
	if err := errors.Join(c.socket.SetDeadline(time.Now().Add(responseTimeout)), rtr.Write(c.socket, query)); err != nil {
		return nil, err
	}
	for hasStarted := false; ; {
		pdu, err := c.readPDU()
		switch isPrefix := pdu.Type == rtr.IPv4Prefix || pdu.Type == rtr.IPv6Prefix; {
		case err != nil:
			return nil, err
		case pdu.Type == rtr.SerialNotify, pdu.Type == rtr.RouterKey && hasStarted:
		case isPrefix && hasStarted && len(received.changes) < maxRecordCount:
			record := Record{Prefix: pdu.Prefix, Value: Authorization{AS: pdu.AS, MaxLength: pdu.MaxLength}}
			received.changes = append(received.changes, change{record, uint32(len(received.changes)), pdu.IsAnnouncement})
		case isPrefix && hasStarted:
			return nil, rtr.Errorf(rtr.InternalError, "the response exceeds the limit of %d records", maxRecordCount)
		case pdu.Type == rtr.CacheReset && !hasStarted && received.isIncremental:
			return nil, nil
		case pdu.Type == rtr.CacheResponse && !hasStarted && !received.isIncremental:
			received.SessionID, hasStarted = pdu.SessionID, true
		case pdu.Type != rtr.CacheResponse && pdu.Type != rtr.EndOfData, (pdu.Type == rtr.EndOfData) != hasStarted:
			return nil, rtr.Errorf(rtr.CorruptData, "%s is out of place in the answer to a %s", pdu.Type, query.Type)
		case pdu.SessionID != received.SessionID:
			return nil, rtr.Errorf(rtr.CorruptData, "%s has session ID %d, expected %d", pdu.Type, pdu.SessionID, received.SessionID)
		case pdu.Type == rtr.CacheResponse:
			hasStarted = true
		default:
			c.completeResponse(received, &pdu)
			return received, nil
		}
	}
}

func (c *connection) completeResponse(received *response, endOfData *rtr.PDU) {
	c.timers = defaultTimers
	if endOfData.Version > 0 {
		c.timers = limitTimers(endOfData.Timers)
	}
	received.Cache, received.ProtocolVersion, received.Serial = c.cache, endOfData.Version, endOfData.Serial
	received.UpdateTime = time.Now()
	received.ExpiryTime = received.UpdateTime.Add(c.timers.Expire)
	received.sortChanges()
}

// waitForRefresh returns when the cache has announced other data, or after the Refresh Interval.
func (c *connection) waitForRefresh() error {
	if err := c.socket.SetDeadline(c.held.UpdateTime.Add(c.timers.Refresh)); err != nil {
		return err
	}
	for c.notice == nil || c.notice.SessionID == c.held.SessionID && c.notice.Serial == c.held.Serial {
		switch pdu, err := c.readPDU(); {
		case errors.Is(err, os.ErrDeadlineExceeded): // The reader keeps a partial PDU.
			return nil
		case err != nil:
			return err
		case pdu.Type != rtr.SerialNotify:
			return rtr.Errorf(rtr.CorruptData, "%s answers no query", pdu.Type)
		}
	}
	return nil
}
