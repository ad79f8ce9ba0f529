package schedule

import (
	"bufio"
	"context"
	"fmt"
	"net"
	"net/netip"
	"time"

	"nsfr/internal/api"
	"nsfr/internal/wire/route"
	"nsfr/internal/wire/rtr"
	"nsfr/test/simulator/model"
)

var cacheEndpoint = netip.MustParseAddrPort("192.0.2.200:323")

func init() {
	features = append(features, feature{setUp: (*schedule).startCache, events: []event{
		{name: "change-rpki-records", weight: 4, themes: themeCommits, needsOverlay: true, run: (*schedule).changeRecords},
		{name: "commit-rpki-cache", weight: 2, themes: themeCommits, run: (*schedule).toggleCache},
	}})
}

// cache is an RPKI cache with a record of AS 0 for each prefix in invalidClasses.
type cache struct {
	invalidClasses model.Set
	serial         uint32
	connections    []net.Conn
}

func (s *schedule) startCache() {
	listener, _ := s.network.Listen(cacheEndpoint) // The address is its own.
	s.start(func() {
		for {
			var connection net.Conn
			s.runUnlocked(func() { connection, _ = listener.Accept() }) // It is never closed.
			s.cache.connections = append(s.cache.connections, connection)
			s.start(func() { s.answerQueries(connection) })
		}
	})
}

// answerQueries keeps no history, so it answers a Serial Query with a Cache Reset.
func (s *schedule) answerQueries(connection net.Conn) {
	for reader := bufio.NewReaderSize(connection, rtr.MaxSize); ; {
		var query rtr.PDU
		var err error
		s.runUnlocked(func() { query, err = rtr.Read(reader) })
		if err != nil {
			return
		}
		if query.Type != rtr.ResetQuery {
			writePDUs(connection, rtr.PDU{Type: rtr.CacheReset})
			continue
		}
		response := []rtr.PDU{{Type: rtr.CacheResponse}}
		for index, prefix := range prefixes[:s.prefixCount] {
			if s.cache.invalidClasses.Has(model.GetClass(index)) {
				pduType := [...]rtr.Type{rtr.IPv4Prefix, rtr.IPv6Prefix}[model.GetFamily(index)]
				response = append(response,
					rtr.PDU{Type: pduType, Prefix: route.PrefixFrom(prefix), MaxLength: uint8(prefix.Bits()), IsAnnouncement: true})
			}
		}
		timers := rtr.Timers{Refresh: time.Hour, Retry: time.Second, Expire: 2 * time.Hour}
		writePDUs(connection, append(response, rtr.PDU{Type: rtr.EndOfData, Serial: s.cache.serial, Timers: timers})...)
	}
}

// writePDUs does not block.
func writePDUs(connection net.Conn, pdus ...rtr.PDU) {
	var data []byte
	for _, pdu := range pdus {
		pdu.Version = rtr.LatestVersion
		data = pdu.Append(data)
	}
	_, _ = connection.Write(data) // The processor may have ended.
}

// changeRecords is a revision for the model. It starts in a ready router, and at most one processor fails before both have the records.
func (s *schedule) changeRecords() bool {
	if s.waitForSilenceTimeout() == 0 || s.isCommitting || !s.config.HasCache {
		return false
	}
	next := s.config.Clone()
	next.InvalidClasses ^= model.Set(1 + s.random.IntN(1<<model.ClassCount-1))
	s.isCommitting = true
	endDisturbance := s.disturb(0)
	s.propose(next)
	s.cache.invalidClasses = next.InvalidClasses
	s.cache.serial++
	for _, connection := range s.cache.connections {
		writePDUs(connection, rtr.PDU{Type: rtr.SerialNotify, Serial: s.cache.serial})
	}
	switch s.random.IntN(3) {
	case 0:
		standby := s.getFollower()
		s.prepareProcessorFault(standby, interferenceTime)
		s.pause(&standby.member, s.drawDuration(300*time.Millisecond, 8*time.Second), func() {})
	case 1:
		s.waitForLocks(minLockDelay)
		s.crashActive()
	}
	const timeout = 3 * time.Minute
	if !s.waitUntil(timeout, func() bool { return s.hasCurrentRecords() && s.readStatus().isReady }) {
		s.report("no-convergence", "the router is not ready with RPKI serial %d after %s", s.cache.serial, timeout)
	}
	s.model.Resolve(true)
	s.config, s.isCommitting = next, false
	endDisturbance()
	if s.drawChance(0.5) {
		s.crashActive()
	}
	return true
}

func (s *schedule) hasCurrentRecords() bool {
	var status api.RPKIStatus
	p := s.getActive()
	return p != nil && s.call(p, func(ctx context.Context, backend api.Backend) (err error) {
		status, err = backend.GetRPKI(ctx)
		return err
	}) == nil && status.Caches[0].Serial == s.cache.serial
}

// toggleCache removes the cache together with a change of policies, or adds it without records.
func (s *schedule) toggleCache() bool {
	s.waitForStandby()
	if s.isCommitting {
		return false
	}
	next := s.config.Clone()
	next.RPKI = model.RPKI{HasCache: !s.config.HasCache}
	if next.HasCache {
		s.cache.invalidClasses = 0
	}
	s.changePolicies(&next)
	return s.commitAndWait(next, 0)
}

func formatCaches(config *model.Config) string {
	if !config.HasCache {
		return ""
	}
	return fmt.Sprintf("rpki: {caches: ['%s']}\n", cacheEndpoint)
}
