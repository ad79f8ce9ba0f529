package probe

import (
	"context"
	"os"
	"strconv"
	"strings"
	"sync"
	"time"

	"nsfr/internal/record"
	"nsfr/internal/udpbatch"
)

const (
	receiveBatchSize = 256
	// The receiver polls, because arrival times come from the kernel and a wakeup
	// for each probe would cost more than the probe. It reads a socket that was
	// empty only on every idlePollRatio-th poll.
	pollInterval  = 5 * time.Millisecond
	idlePollRatio = 4
	// maxQueuedProbeSize bounds what the kernel charges a socket for one probe.
	maxQueuedProbeSize = 1280
	// delayIncreaseThreshold is the increase in transit time that starts a new record.Arrival.
	delayIncreaseThreshold = 25 * time.Millisecond
)

// receiver reduces the probes that arrive on all links to runs.
type receiver struct {
	machine int
	links   []*link
	// socketCapacity is a lower bound of the number of probes that fill a socket.
	socketCapacity int

	mutex  sync.Mutex
	reader *udpbatch.Reader
	// isIdle is indexed like links.
	isIdle       []bool
	previousPoll record.Time
	runs         map[runKey]*run
	arrivals     []record.Arrival
	stalls       []record.Stall
}

type runKey struct {
	flow   record.FlowID
	egress *link
}

// run is the record.Arrival that the next probe of a flow may extend. Its Count
// is 0 once it has been collected.
type run struct {
	record.Arrival
	// lastDelay includes the offset between two clocks, which cancels in a difference.
	lastDelay time.Duration
}

func newReceiver(machine int, links []*link) *receiver {
	return &receiver{
		machine: machine, links: links, socketCapacity: getSocketCapacity(),
		reader: udpbatch.NewReader(udpbatch.AllocateBuffers(receiveBatchSize, maxDatagramSize)),
		isIdle: make([]bool, len(links)), previousPoll: record.Now(), runs: map[runKey]*run{},
	}
}

func getSocketCapacity() int {
	size := socketBufferSize
	// If the limit is unreadable, overflows go unnoticed and count against the router.
	text, _ := os.ReadFile("/proc/sys/net/core/rmem_max")
	if limit, err := strconv.Atoi(strings.TrimSpace(string(text))); err == nil {
		size = min(size, limit)
	}
	return 2 * size / maxQueuedProbeSize // Linux doubles the requested size.
}

func (r *receiver) run(ctx context.Context) {
	pollCount := 0
	runEvery(ctx, pollInterval, func() {
		pollCount++
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.poll(pollCount%idlePollRatio == 0)
	})
}

func (r *receiver) poll(includesIdle bool) {
	overflowed := false
	for index, egress := range r.links {
		if includesIdle || !r.isIdle[index] {
			count := r.drain(egress)
			r.isIdle[index], overflowed = count == 0, overflowed || count >= r.socketCapacity
		}
	}
	now := record.Now()
	if due := r.previousPoll.Add(pollInterval); overflowed || now.Sub(due) > stallThreshold {
		r.stalls = append(r.stalls, record.Stall{Machine: r.machine, Start: min(due, now), End: now, Overflowed: overflowed})
	}
	r.previousPoll = now
}

// drain reads all queued datagrams of a link and returns their number.
func (r *receiver) drain(egress *link) (count int) {
	for {
		messages, _ := r.reader.TryRead(egress.conn) // A closed socket has no messages.
		for _, received := range messages {
			if probe, ttl, isValid := parseDatagram(received.Payload); isValid && !egress.isCut.Load() {
				r.addProbe(egress, probe, ttl, record.TimeOf(received.ReceivedAt))
			}
		}
		if count += len(messages); len(messages) < receiveBatchSize {
			return count
		}
	}
}

func (r *receiver) addProbe(egress *link, probe payload, ttl uint8, receivedAt record.Time) {
	key, delay := runKey{probe.flow, egress}, receivedAt.Sub(probe.sentAt)
	current := r.runs[key]
	if current == nil {
		current = &run{lastDelay: delay}
		r.runs[key] = current
	}
	increase := max(delay-current.lastDelay, 0)
	current.lastDelay = delay
	isNext := current.Count > 0 && probe.sequence == current.FirstSequence+current.Count
	if isNext && ttl == current.TTL && increase < delayIncreaseThreshold {
		current.Count++
		current.End, current.MaxDelayIncrease = receivedAt, max(current.MaxDelayIncrease, increase)
		return
	}
	if current.Count > 0 {
		r.arrivals = append(r.arrivals, current.Arrival)
	}
	current.Arrival = record.Arrival{
		Flow: probe.flow, Egress: egress.Router + "/" + egress.Port, TTL: ttl, FirstSequence: probe.sequence, Count: 1,
		Start: receivedAt, End: receivedAt, InitialDelayIncrease: increase,
	}
}

func (r *receiver) takeResults() (arrivals []record.Arrival, stalls []record.Stall) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.poll(true)
	for key, current := range r.runs {
		if current.Count == 0 {
			delete(r.runs, key)
			continue
		}
		r.arrivals = append(r.arrivals, current.Arrival)
		current.Count = 0
	}
	arrivals, stalls = r.arrivals, r.stalls
	r.arrivals, r.stalls = nil, nil
	return arrivals, stalls
}
