package rpki

import (
	"bufio"
	"context"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"net/netip"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"nsfr/internal/chassis/fabric"
	"nsfr/internal/config"
	"nsfr/internal/wire/route"
	"nsfr/internal/wire/rtr"
)

var cacheAddresses = []netip.AddrPort{netip.MustParseAddrPort("192.0.2.1:323"), netip.MustParseAddrPort("192.0.2.2:323")}

// testNetwork connects services to scripted caches, in virtual time.
type testNetwork struct {
	t         *testing.T
	mutex     sync.Mutex
	listeners map[string]chan net.Conn
}

func runWithNetwork(t *testing.T, test func(*testNetwork)) {
	synctest.Test(t, func(t *testing.T) { test(&testNetwork{t: t, listeners: map[string]chan net.Conn{}}) })
}

func (n *testNetwork) getListener(address string) chan net.Conn {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.listeners[address] == nil {
		n.listeners[address] = make(chan net.Conn)
	}
	return n.listeners[address]
}

// dial times out unless the test accepts.
func (n *testNetwork) dial(ctx context.Context, cache netip.AddrPort) (net.Conn, error) {
	local, remote := net.Pipe()
	select {
	case n.getListener(cache.String()) <- remote:
		return local, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// testProcessor is a Service with the table that its routes follow.
type testProcessor struct {
	*Service
	t         *testing.T
	directory string
	ctx       context.Context
	kill      context.CancelFunc
	// appliedCounts has the size of each distinct table.
	appliedCounts []int
}

func (n *testNetwork) startProcessor(directory string, caches ...netip.AddrPort) *testProcessor {
	p := &testProcessor{t: n.t, directory: directory}
	p.Service = NewService(Options{StateDirectory: directory, Logger: slog.New(slog.DiscardHandler), Dial: n.dial})
	p.ctx, p.kill = context.WithCancel(n.t.Context())
	p.StartStorage(p.ctx)
	p.configure(caches)
	var last *Table
	p.Attach(func(table *Table) {
		if last == nil || table.digest != last.digest {
			last, p.appliedCounts = table, append(p.appliedCounts, len(table.tree.GetEntries()))
		}
	})
	return p
}

func (p *testProcessor) configure(caches []netip.AddrPort) { p.Configure(caches, p.apply) }

func (p *testProcessor) activate() *testProcessor {
	recovered := make(chan struct{})
	close(recovered)
	go p.RunActive(p.ctx, recovered)
	synctest.Wait()
	return p
}

// follow returns the function that ends the role.
func (p *testProcessor) follow(active *testProcessor) (stop func()) {
	ctx, cancel := context.WithCancel(p.ctx)
	p.StartStandby(ctx, func(_ context.Context, service fabric.Service) (net.Conn, error) {
		local, remote := net.Pipe()
		go map[fabric.Service]func(net.Conn){ServiceRecords: active.ServeStandby, ServiceOffer: active.ServeOffer}[service](remote)
		return local, nil
	})()
	return cancel
}

// assertOrigins takes the AS numbers of all records.
func (p *testProcessor) assertOrigins(expected ...uint32) {
	p.t.Helper()
	synctest.Wait()
	var actual []uint32
	for _, record := range p.GetTable().tree.GetEntries() {
		actual = append(actual, record.Value.AS)
	}
	if !slices.Equal(actual, expected) {
		p.t.Fatalf("the records have the origins %v, expected %v", actual, expected)
	}
}

// assertHistory fails if routes have followed any other table, however briefly.
func (p *testProcessor) assertHistory(expected ...int) {
	p.t.Helper()
	synctest.Wait()
	p.applyMutex.Lock()
	defer p.applyMutex.Unlock()
	if !slices.Equal(p.appliedCounts, expected) {
		p.t.Fatalf("the applied tables had %v records, expected %v", p.appliedCounts, expected)
	}
}

// testCache is the cache's end of one connection.
type testCache struct {
	t       *testing.T
	socket  net.Conn
	reader  *bufio.Reader
	version uint8
	serial  uint32
}

const testSessionID = 7

// accept reads the first query, which must be a Reset Query.
func (n *testNetwork) accept(cacheIndex int) *testCache {
	n.t.Helper()
	socket := <-n.getListener(cacheAddresses[cacheIndex].String())
	c := &testCache{t: n.t, socket: socket, reader: bufio.NewReaderSize(socket, rtr.MaxSize)}
	c.version = c.expect(rtr.ResetQuery).Version
	return c
}

func (c *testCache) expect(expected rtr.Type) rtr.PDU {
	c.t.Helper()
	pdu, err := rtr.Read(c.reader)
	if err != nil || pdu.Type != expected || expected == rtr.SerialQuery && (pdu.Serial != c.serial || pdu.SessionID != testSessionID) {
		c.t.Fatalf("the router has sent %+v with error %v, expected %s for serial %d", pdu, err, expected, c.serial)
	}
	return pdu
}

func (c *testCache) send(pdus ...rtr.PDU) {
	c.t.Helper()
	var data []byte
	for _, pdu := range pdus {
		pdu.Version = max(pdu.Version, c.version)
		data = pdu.Append(data)
	}
	if _, err := c.socket.Write(data); err != nil {
		c.t.Fatal(err)
	}
}

// makeChange announces a record for AS number, or withdraws it if that is negative.
func makeChange(number int) rtr.PDU {
	as := uint32(max(number, -number))
	return rtr.PDU{Type: rtr.IPv4Prefix, Prefix: route.PrefixFromIPv4(as<<24, 8), MaxLength: 24, AS: as, IsAnnouncement: number > 0}
}

var cacheResponse = rtr.PDU{Type: rtr.CacheResponse, SessionID: testSessionID}

func (c *testCache) makeEndOfData() rtr.PDU {
	c.serial++
	return rtr.PDU{Type: rtr.EndOfData, SessionID: testSessionID, Serial: c.serial, Timers: defaultTimers}
}

func (c *testCache) respond(numbers ...int) *testCache {
	pdus := []rtr.PDU{cacheResponse}
	for _, number := range numbers {
		pdus = append(pdus, makeChange(number))
	}
	c.send(append(pdus, c.makeEndOfData())...)
	synctest.Wait()
	return c
}

func (c *testCache) notify() *testCache {
	c.t.Helper()
	c.send(rtr.PDU{Type: rtr.SerialNotify, SessionID: testSessionID, Serial: c.serial + 1})
	c.expect(rtr.SerialQuery)
	return c
}

func TestRecordsChangeOnlyAtEndOfData(t *testing.T) {
	runWithNetwork(t, func(n *testNetwork) {
		p := n.startProcessor(n.t.TempDir(), cacheAddresses[0]).activate()
		cache := n.accept(0).respond(2, 1).notify()
		cache.send(cacheResponse, makeChange(-1), makeChange(3), makeChange(4), makeChange(-4), makeChange(5))
		p.assertOrigins(1, 2)
		cache.send(rtr.PDU{Type: rtr.SerialNotify, SessionID: testSessionID, Serial: 3}, cache.makeEndOfData())
		p.assertOrigins(2, 3, 5)
		cache.expect(rtr.SerialQuery) // It follows the Serial Notify within the response.
		cache.respond()
		start := time.Now()
		cache.expect(rtr.SerialQuery)
		if time.Since(start) != defaultTimers.Refresh {
			n.t.Errorf("the refresh came after %s, expected %s", time.Since(start), defaultTimers.Refresh)
		}
	})
}

func TestRecordsOutlastResetsAndRestartsOfTheCache(t *testing.T) {
	runWithNetwork(t, func(n *testNetwork) {
		p := n.startProcessor(n.t.TempDir(), cacheAddresses[0]).activate()
		cache := n.accept(0).respond(1, 2).notify()
		cache.send(rtr.PDU{Type: rtr.CacheReset})
		cache.expect(rtr.ResetQuery)
		cache.respond(1, 2).notify()
		// A restarted cache refuses the old session. It then repeats its session ID and serial with other data.
		start := time.Now()
		cache.send(rtr.PDU{Type: rtr.ErrorReport, Error: &rtr.Error{Code: rtr.CorruptData, Text: "wrong\nsession"}})
		n.accept(0).respond(2, 3, 4)
		if status := p.GetStatus().Caches[0]; time.Since(start) > time.Second || !strings.Contains(status.LastError, `"wrong\nsession"`) {
			n.t.Errorf("after %s the status is %+v, expected a new connection at once", time.Since(start), status)
		}
		p.assertOrigins(2, 3, 4)
		p.assertHistory(0, 2, 3)
	})
}

func TestInvalidResponseChangesNothing(t *testing.T) {
	end := rtr.PDU{Type: rtr.EndOfData, SessionID: testSessionID}
	tooShort := makeChange(3)
	tooShort.MaxLength = 7
	for name, test := range map[string]struct {
		pdus     []rtr.PDU
		expected rtr.ErrorCode
	}{
		"duplicate":          {[]rtr.PDU{cacheResponse, makeChange(3), makeChange(1), end}, rtr.DuplicateAnnouncement},
		"unknown withdrawal": {[]rtr.PDU{cacheResponse, makeChange(-1), makeChange(-9), end}, rtr.UnknownWithdrawal},
		"impossible length":  {[]rtr.PDU{cacheResponse, tooShort}, rtr.CorruptData},
		"other session":      {[]rtr.PDU{{Type: rtr.CacheResponse, SessionID: 8}}, rtr.CorruptData},
		"no start":           {[]rtr.PDU{makeChange(3)}, rtr.CorruptData},
		"only the end":       {[]rtr.PDU{end}, rtr.CorruptData},
		"two starts":         {[]rtr.PDU{cacheResponse, cacheResponse}, rtr.CorruptData},
		"unknown type":       {[]rtr.PDU{cacheResponse, {Type: 99}}, rtr.UnsupportedType},
		"later version":      {[]rtr.PDU{{Version: 2, Type: rtr.CacheResponse}}, rtr.UnsupportedVersion},
	} {
		runWithNetwork(t, func(n *testNetwork) {
			p := n.startProcessor(n.t.TempDir(), cacheAddresses[0]).activate()
			cache := n.accept(0).respond(1, 2).notify()
			cache.send(test.pdus...)
			if code := cache.expect(rtr.ErrorReport).Error.Code; code != test.expected {
				t.Errorf("%s: the router reports %s, expected %s", name, code, test.expected)
			}
			n.accept(0)
			p.assertHistory(0, 2)
		})
	}
}

func TestVersionZeroIsNegotiatedInBothWays(t *testing.T) {
	runWithNetwork(t, func(n *testNetwork) {
		p := n.startProcessor(n.t.TempDir(), cacheAddresses...).activate()
		refusing, answering := n.accept(0), n.accept(1)
		refusing.version, answering.version = 0, 0
		refusing.send(rtr.PDU{Type: rtr.ErrorReport, Error: &rtr.Error{Code: rtr.UnsupportedVersion}})
		n.accept(0).respond(1)
		answering.respond(2).notify()
		p.assertOrigins(1, 2)
		for _, status := range p.GetStatus().Caches {
			if status.ProtocolVersion != 0 || status.ErrorCount != 0 || time.Until(status.ExpiryTime) < time.Hour {
				n.t.Errorf("the status is %+v, expected version 0 with the default timers", status)
			}
		}
	})
}

func TestCachesAreUnitedAndReplacedWithoutAGap(t *testing.T) {
	runWithNetwork(t, func(n *testNetwork) {
		p := n.startProcessor(n.t.TempDir(), cacheAddresses...).activate()
		first, second := n.accept(0), n.accept(1)
		first.respond(1, 2)
		second.respond(2, 3)
		first.notify().respond(-2)
		p.assertOrigins(1, 2, 3)
		p.configure(cacheAddresses[:1])
		p.assertOrigins(1)
		p.configure(cacheAddresses[1:])
		replacement := n.accept(1)
		p.assertOrigins(1)
		replacement.respond(2, 3)
		p.configure(nil)
		p.assertHistory(0, 2, 3, 1, 2, 0)
	})
}

func TestSuccessorsKeepTheRecordsUntilTheirOriginalExpiry(t *testing.T) {
	runWithNetwork(t, func(n *testNetwork) {
		active := n.startProcessor(n.t.TempDir(), cacheAddresses[0]).activate()
		cache := n.accept(0).respond(1)
		standby := n.startProcessor(n.t.TempDir(), cacheAddresses[0])
		stopFollowing := standby.follow(active)
		standby.assertOrigins(1)
		cache.notify().respond(2)
		expiryTime := time.Now().Add(defaultTimers.Expire)
		time.Sleep(time.Minute)
		active.kill()
		stopFollowing()
		standby.activate()
		time.Sleep(time.Hour)
		standby.assertHistory(0, 1, 2)

		standby.kill()
		restarted := n.startProcessor(standby.directory, cacheAddresses[0]).activate()
		time.Sleep(time.Until(expiryTime) - time.Second)
		restarted.assertHistory(2)
		time.Sleep(2 * time.Second)
		restarted.assertHistory(2, 0)
		n.startProcessor(active.directory).assertHistory(0)
	})
}

func TestRecordsReachTheStandbyAndTheFileBeforeTheRoutes(t *testing.T) {
	runWithNetwork(t, func(n *testNetwork) {
		active, standby := n.startProcessor(n.t.TempDir(), cacheAddresses[0]).activate(), n.startProcessor(n.t.TempDir(), cacheAddresses[0])
		standby.follow(active)
		var observed []string
		active.Attach(func(table *Table) {
			copies := []*Table{table, standby.GetTable(), active.loadFile().table, standby.loadFile().table}
			var counts []int
			for _, copied := range copies {
				counts = append(counts, copied.counts[route.IPv4])
			}
			observed = append(observed, fmt.Sprint(counts))
		})
		cache := n.accept(0).respond(1)
		standby.kill()
		stopped, _ := net.Pipe() // A stopped standby only delays the routes.
		go active.ServeStandby(stopped)
		cache.notify().respond(2)
		active.assertOrigins(1)
		time.Sleep(copyTimeout)
		active.assertOrigins(1, 2)
		if actual := fmt.Sprint(observed); actual != "[[0 0 0 0] [1 1 1 1] [2 1 2 1]]" {
			n.t.Errorf("the records of the routes, the standby and both files numbered %s", actual)
		}
	})
}

func TestStandbyIsReadyOnlyWithTheRecordsOfTheRoutes(t *testing.T) {
	runWithNetwork(t, func(n *testNetwork) {
		active, standby := n.startProcessor(n.t.TempDir(), cacheAddresses[0]).activate(), n.startProcessor(n.t.TempDir(), cacheAddresses[0])
		assertState := func(isReady bool, origins ...uint32) {
			n.t.Helper()
			active.assertOrigins(origins...)
			if err := active.CheckStandby(); (err == nil) != isReady {
				n.t.Fatalf("the check of the standby returns %v, expected readiness %t", err, isReady)
			}
		}
		cache := n.accept(0).respond(1)
		assertState(false, 1)
		standby.follow(active)
		assertState(true, 1)

		standby.updateSemaphore <- struct{}{} // The standby is paused.
		cache.notify().respond(2)
		time.Sleep(copyTimeout - time.Millisecond)
		assertState(true, 1)
		time.Sleep(time.Millisecond)
		assertState(false, 1, 2)
		<-standby.updateSemaphore
		assertState(true, 1, 2)
		standby.assertOrigins(1, 2)
	})
}

func TestRemovedCacheLeavesTheRoutesOnlyWithItsRevision(t *testing.T) {
	runWithNetwork(t, func(n *testNetwork) {
		p := n.startProcessor(n.t.TempDir(), cacheAddresses...).activate()
		n.accept(0).respond(1)
		n.accept(1).respond(2, 3)
		var committed Digest
		p.Configure(cacheAddresses[:1], func(table *Table) { committed = table.digest })
		p.assertOrigins(1)
		if committed != p.GetTable().digest {
			n.t.Errorf("the commit had the records %x, expected %x", committed, p.GetTable().digest)
		}
	})
}

func TestNewerRecordsOfTheStandbyReplaceOnlyStoredOnes(t *testing.T) {
	for _, hasCacheAnswered := range []bool{false, true} {
		runWithNetwork(t, func(n *testNetwork) {
			previous := n.startProcessor(n.t.TempDir(), cacheAddresses[0]).activate()
			n.accept(0).respond(1, 2)
			previous.kill()
			synctest.Wait()
			successor, expected := n.startProcessor(n.t.TempDir(), cacheAddresses[0]).activate(), []uint32{1, 2}
			returned := n.startProcessor(previous.directory, cacheAddresses[0])
			if hasCacheAnswered {
				returned.current.Load().generation += time.Hour.Nanoseconds() // Its machine's clock is ahead.
				n.accept(0).respond(3)
				expected = []uint32{3}
			}
			returned.follow(successor)
			successor.assertOrigins(expected...)
			returned.assertOrigins(expected...)
		})
	}
}

func TestDamagedFileIsIgnored(t *testing.T) {
	runWithNetwork(t, func(n *testNetwork) {
		p := n.startProcessor(n.t.TempDir(), cacheAddresses[0]).activate()
		n.accept(0).respond(1, 2)
		data, err := os.ReadFile(p.path)
		if err != nil {
			n.t.Fatal(err)
		}
		changed := slices.Clone(data)
		changed[len(data)-8] ^= 1
		for _, damaged := range [][]byte{nil, data[:len(data)-1], changed} {
			if err := os.WriteFile(p.path, damaged, 0o600); err != nil {
				n.t.Fatal(err)
			}
			n.startProcessor(p.directory).assertHistory(0)
		}
	})
}

func TestSummaryAgreesWithValidation(t *testing.T) {
	covering, prefix := route.MustParsePrefix("2001:db8::/32"), route.MustParsePrefix("2001:db8:1::/48")
	candidates := []Record{
		{Prefix: covering, Value: Authorization{AS: 1, MaxLength: 48}}, {Prefix: covering, Value: Authorization{AS: 2, MaxLength: 47}},
		{Prefix: covering, Value: Authorization{AS: 0, MaxLength: 48}}, {Prefix: prefix, Value: Authorization{AS: 1, MaxLength: 48}},
		{Prefix: prefix, Value: Authorization{AS: 3, MaxLength: 64}}, {Prefix: covering, Value: Authorization{AS: 4, MaxLength: 48}},
	}
	states := map[config.OriginState]bool{}
	for mask := range 1 << len(candidates) {
		var records []Record
		for index, record := range candidates {
			if mask>>index&1 != 0 {
				records = append(records, record)
			}
		}
		table := NewTable(slices.Clone(records))
		for as := uint32(1); as <= 5; as++ {
			expected := config.OriginState(min(len(records), 1)) * config.OriginInvalid
			if slices.ContainsFunc(records, func(record Record) bool { return record.Value.AS == as && as != 2 }) {
				expected = config.OriginValid
			}
			summary := table.Summarize(prefix)
			if table.Validate(prefix, as) != expected || summary.IsComplete() && summary.GetState(as) != expected {
				t.Fatalf("with %v, AS %d is %s and has the summary %#x, expected %s", records, as, table.Validate(prefix, as), summary,
					expected)
			}
			states[expected] = true
		}
	}
	if len(states) != config.OriginStateCount {
		t.Errorf("only the states %v occurred", slices.Collect(maps.Keys(states)))
	}
}
