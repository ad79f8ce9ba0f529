package schedule

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"net/netip"
	"os"
	"path/filepath"
	"time"

	"nsfr/internal/api"
	"nsfr/internal/chassis/cardlink"
	"nsfr/internal/chassis/fabric"
	"nsfr/internal/chassis/redundancy"
	"nsfr/internal/config"
	"nsfr/internal/linecard"
	"nsfr/internal/platform/tcp"
	"nsfr/internal/processor"
	"nsfr/internal/wire/isis"
	"nsfr/test/simulator/model"
	"nsfr/test/simulator/virtual"
)

// cardCount lets a majority outlast the loss of one card and one processor.
const cardCount = 3

var (
	chassis     = config.Chassis{CardCount: cardCount, Fabric: netip.MustParseAddrPort("127.0.0.1:17900")}
	credentials = fabric.Credentials{Token: "simulation"}
)

// member is one process of the router. Its replacement is another member.
type member struct {
	*virtual.Process
	slot                         int
	startTime                    model.Time
	isDead, isPaused, isIsolated bool
}

func (m *member) isRunning() bool { return !m.isDead && !m.isPaused }

type processorMember struct {
	member
	// backend is nil while the process starts.
	backend api.Backend
}

// router holds the current process of each slot.
type router struct {
	processors [fabric.ProcessorCount]*processorMember
	cards      [cardCount]*cardMember
	// epoch is the latest that a card has seen live, and holder the process that won it.
	epoch  fabric.Epoch
	holder *processorMember
	takeoverState
}

func (s *schedule) startRouter() {
	var err error
	if s.network, err = virtual.NewNetwork(s.getLinkProperties); err != nil {
		panic(err)
	}
	tcp.SetVirtualNetwork(s.network)
	for _, f := range features {
		if f.setUp != nil {
			f.setUp(s)
		}
	}
	s.startupText = s.formatConfig(&s.config)
	for slot := range s.cards {
		s.startCard(slot)
	}
	for slot := range s.processors {
		s.startProcessor(slot)
	}
}

// hasService reports whether link is a fabric connection for service.
func hasService(link *virtual.Link, service fabric.Service) bool {
	return bytes.Contains(link.Greeting, []byte(`"service":"`+service+`"`))
}

// getLinkProperties reads only the parameters, so it needs no lock.
func (s *schedule) getLinkProperties(link *virtual.Link, senderHost string) virtual.Properties {
	switch {
	case senderHost == "":
		return virtual.Properties{Capacity: math.MaxInt} // The writes of a neighbor never block.
	case link.Touches(""):
		return virtual.Properties{Capacity: s.socketCapacity}
	case hasService(link, fabric.ServiceRelay):
		return virtual.Properties{Latency: s.fabricLatency, Capacity: s.socketCapacity}
	default:
		return virtual.Properties{Latency: s.fabricLatency, Capacity: 256 << 10}
	}
}

// newMember also returns the process's state directory and logger.
func (s *schedule) newMember(self fabric.Member) (m member, directory string, logger *slog.Logger) {
	directory = filepath.Join(s.options.Directory, self.String())
	if err := os.MkdirAll(directory, 0o700); err != nil {
		panic(err)
	}
	s.trace("start %s", self)
	logger = slog.New(&logHandler{schedule: s, prefix: self.String()})
	return member{Process: s.network.NewProcess(self.String()), slot: self.Slot(), startTime: s.getTime()}, directory, logger
}

// runMember reports the exit of a process that has not been killed.
func (s *schedule) runMember(m *member, run func(context.Context) error) {
	m.Go(func(ctx context.Context) {
		err := run(ctx)
		s.update(func() {
			if !m.isDead {
				s.report("process-exit", "%s has exited: %v", m.Host, err)
			}
		})
	})
}

func (s *schedule) startProcessor(slot int) {
	m, directory, logger := s.newMember(fabric.ProcessorMember(slot))
	p := &processorMember{member: m}
	s.processors[slot] = p
	options := processor.Options{
		Slot: slot, StateDirectory: directory, Chassis: chassis, StartupConfig: []byte(s.startupText), Credentials: credentials,
		Logger: logger, CheckSupervisor: func() error { return nil },
	}
	s.runMember(&p.member, func(ctx context.Context) error {
		return processor.RunVirtual(ctx, options, func(ctx context.Context, backend api.Backend) error {
			s.update(func() { p.backend = backend })
			<-ctx.Done()
			return nil
		})
	})
}

func (s *schedule) startCard(slot int) {
	m, directory, logger := s.newMember(fabric.CardMember(slot))
	c := &cardMember{member: m, schedule: s, cursors: make([]model.Cursor, s.prefixCount)}
	s.cards[slot] = c
	hooks := linecard.VirtualHooks{
		OnView:  func(view redundancy.View) { s.update(func() { c.setView(view) }) },
		OnApply: c.checkBatch,
		IsLinkDown: func(portName string) (isDown bool) {
			s.update(func() { isDown = s.neighbors[findPortIndex(portName)].isLinkDown })
			return isDown
		},
		GetAdjacency: func(string) (adjacency isis.Adjacency) {
			s.update(func() { adjacency = s.getAdjacency(slot) })
			return adjacency
		},
		SendPDU: func(pdu cardlink.PDU) { s.update(func() { s.receivePDU(slot, pdu.Data) }) },
	}
	options := linecard.Options{Slot: slot, StateDirectory: directory, Chassis: chassis, Credentials: credentials, Logger: logger}
	s.runMember(&c.member, func(ctx context.Context) error {
		card, err := linecard.OpenVirtual(options, hooks)
		if err != nil {
			return err
		}
		s.update(func() { c.card = card })
		c.Go(c.runTicks)
		return card.Run(ctx)
	})
}

// kill keeps the process's disk.
func (s *schedule) kill(m *member) {
	s.trace("kill %s", m.Host)
	m.isDead = true
	m.Kill(s.drawChance(0.5))
}

// pause calls onResume, if the process is still alive then.
func (s *schedule) pause(m *member, duration time.Duration, onResume func()) {
	s.trace("pause %s for %s", m.Host, duration)
	m.isPaused = true
	m.SetPaused(true)
	s.repairAfter(duration, func() {
		s.trace("resume %s", m.Host)
		m.isPaused = false
		m.SetPaused(false)
		onResume()
	})
}

// isServing reports whether every card follows one processor that runs.
func (s *schedule) isServing() bool {
	for _, c := range s.cards {
		if c.view.Epoch != s.epoch || !c.view.ProcessorLive {
			return false
		}
	}
	return s.getActive() != nil
}

// getActive returns the winner of the last election, or nil if that has failed or stepped down.
func (s *schedule) getActive() *processorMember {
	p := s.holder
	if p == nil || !p.isRunning() || p.isIsolated || p.backend == nil {
		return nil
	}
	for _, c := range s.cards {
		if !c.isFaulty && c.view.Learned && c.view.Epoch.Compare(s.epoch) >= 0 && (c.view.Epoch != s.epoch || !c.view.ProcessorLive) {
			return nil
		}
	}
	return p
}

// call runs request in a goroutine of p, like the HTTP server. It returns errKilled if p dies first.
func (s *schedule) call(p *processorMember, request func(context.Context, api.Backend) error) error {
	var err error
	isDone, backend := false, p.backend
	p.Go(func(ctx context.Context) {
		result := request(ctx, backend)
		s.update(func() { err, isDone = result, true })
	})
	const timeout = 3 * time.Minute
	if !s.waitUntil(timeout, func() bool { return isDone || p.isDead }) {
		s.report("request-timeout", "a request to %s has not returned within %s", p.Host, timeout)
	}
	if !isDone {
		return errKilled
	}
	return err
}

var errKilled = errors.New("the processor was killed during the request")

// logHandler writes the log of a process into the trace.
type logHandler struct {
	schedule   *schedule
	prefix     string
	attributes []byte
}

func (*logHandler) Enabled(context.Context, slog.Level) bool { return true }

func (h *logHandler) Handle(_ context.Context, record slog.Record) error {
	attributes := bytes.Clone(h.attributes)
	for attribute := range record.Attrs {
		attributes = fmt.Appendf(attributes, " %s", attribute)
	}
	h.schedule.trace("    %s: %s%s", h.prefix, record.Message, attributes)
	return nil
}

func (h *logHandler) WithAttrs(attributes []slog.Attr) slog.Handler {
	extended := &logHandler{schedule: h.schedule, prefix: h.prefix, attributes: bytes.Clone(h.attributes)}
	for _, attribute := range attributes {
		extended.attributes = fmt.Appendf(extended.attributes, " %s", attribute)
	}
	return extended
}

func (h *logHandler) WithGroup(string) slog.Handler { return h }
