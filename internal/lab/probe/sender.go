package probe

import (
	"context"
	"fmt"
	"net/netip"
	"slices"
	"sync"
	"time"

	"nsfr/internal/lab/record"
	"nsfr/internal/platform/udpbatch"
	"nsfr/internal/wire/route"
)

const (
	sendBatchSize = 64
	// repetitionInterval separates the two packets of a single probe. It exceeds the 50 ms of P1.
	repetitionInterval = 55 * time.Millisecond
	// stallThreshold is the lateness from which a goroutine records a stall.
	stallThreshold = 10 * time.Millisecond
	// machineShift positions the machine's index in a record.FlowID.
	machineShift = 32
)

// sender sends the probes of a plan from its own goroutine. Only the goroutine
// of Serve calls start and stop, or asks for the running flows.
type sender struct {
	machine   int
	links     map[int]*link
	cancel    context.CancelFunc
	goroutine sync.WaitGroup

	mutex  sync.Mutex
	writer *udpbatch.Writer
	buffer [maxDatagramSize]byte
	lastID record.FlowID
	// singles have been sent once.
	continuous, stopped, singles []record.Flow
	finished                     results
}

func newSender(machine int, links map[int]*link) *sender {
	return &sender{
		machine: machine, links: links, cancel: func() {}, lastID: record.FlowID(machine) << machineShift,
		writer: udpbatch.NewWriter(sendBatchSize),
	}
}

func (s *sender) start(plan Plan) error {
	if plan.Interval <= 0 {
		return fmt.Errorf("probe interval %s is not positive", plan.Interval)
	}
	for _, target := range slices.Concat(plan.Flows, plan.Singles) {
		if s.links[target.Ingress] == nil {
			return fmt.Errorf("ingress neighbor index %d is not on machine %d", target.Ingress, s.machine)
		}
	}
	s.stop()
	// Flows of one socket share a system call.
	slices.SortStableFunc(plan.Flows, func(left, right Target) int { return left.Ingress - right.Ingress })
	for _, target := range plan.Flows {
		s.continuous = append(s.continuous, s.newFlow(target, plan.Interval))
	}
	var ctx context.Context
	ctx, s.cancel = context.WithCancel(context.Background())
	s.goroutine.Go(func() { s.run(ctx, plan) })
	return nil
}

// stop forgets the single probes that were sent only once.
func (s *sender) stop() {
	s.cancel()
	s.goroutine.Wait()
	s.stopped = append(s.stopped, s.continuous...)
	s.continuous, s.singles = nil, nil
}

// moveResultsTo moves the stalls and the finished single probes. includesRunning
// adds the continuous flows, whose arrivals the receiver holds until then.
func (s *sender) moveResultsTo(destination *results, includesRunning bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.finished.moveTo(destination)
	if includesRunning {
		destination.Flows, s.stopped = slices.Concat(destination.Flows, s.stopped, s.continuous), nil
	}
}

func (s *sender) newFlow(target Target, interval time.Duration) record.Flow {
	s.lastID++
	return record.Flow{ID: s.lastID, Ingress: target.Ingress, Destination: target.Destination, Interval: interval}
}

// run sends one round of probes on each tick. It does not make up for missed
// ticks, so a stall causes no burst.
func (s *sender) run(ctx context.Context, plan Plan) {
	roundCount, singleCount, previous := 0, 0, record.Now()
	runEvery(ctx, plan.Interval, func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		for index := range s.continuous {
			s.sendProbe(&s.continuous[index])
		}
		s.repeatSingles()
		roundCount++
		dueCount := int(float64(roundCount) * plan.Interval.Seconds() * float64(plan.SinglesPerSecond))
		for ; singleCount < dueCount && len(plan.Singles) > 0; singleCount++ {
			single := s.newFlow(plan.Singles[singleCount%len(plan.Singles)], repetitionInterval)
			single.Single = true
			s.sendProbe(&single)
			s.singles = append(s.singles, single)
		}
		s.writer.Flush()
		now := record.Now()
		if due := previous.Add(plan.Interval); now.Sub(due) > stallThreshold {
			s.finished.Stalls = append(s.finished.Stalls, record.Stall{Machine: s.machine, Start: due, End: now})
		}
		previous = now
	})
}

func runEvery(ctx context.Context, interval time.Duration, function func()) {
	for ticks := time.Tick(interval); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
			function()
		}
	}
}

func (s *sender) repeatSingles() {
	now, dueCount := record.Now(), 0
	for ; dueCount < len(s.singles) && now.Sub(s.singles[dueCount].Start) >= repetitionInterval; dueCount++ {
		s.sendProbe(&s.singles[dueCount])
	}
	s.finished.Flows = append(s.finished.Flows, s.singles[:dueCount]...)
	s.singles = slices.Delete(s.singles, 0, dueCount)
}

func (s *sender) sendProbe(flow *record.Flow) {
	sent := payload{flow: flow.ID, sequence: flow.SentCount, sentAt: record.Now(), isLast: flow.Single && flow.SentCount > 0}
	if flow.SentCount == 0 {
		flow.Start = sent.sentAt
	}
	flow.End = sent.sentAt
	flow.SentCount++
	ingress := s.links[flow.Ingress]
	if ingress.isCut.Load() {
		return
	}
	if ingress.DeviceIndex != 0 {
		encoded, destination := sent.encode(), netip.AddrPortFrom(flow.Destination, discardPortNumber)
		s.writer.Add(ingress.plainConns[route.FamilyOf(flow.Destination)], encoded[:], destination)
		return
	}
	s.writer.Add(ingress.conn, sent.appendDatagram(s.buffer[:0], flow.Destination), ingress.Packets.Remote)
}
