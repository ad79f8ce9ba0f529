package probe

import (
	"context"
	"os"
	"strconv"
	"strings"
	"sync"
	"time"

	"nsfr/internal/lab/record"
	"nsfr/internal/platform/udpbatch"
	"nsfr/internal/wire/packet"
)

const (
	receiveBatchSize = 256
	// The receiver polls, because arrival times come from the kernel and a wakeup
	// for each probe would cost more than the probe. It reads a socket that was
	// empty only on every idlePollRatio-th poll.
	minPollInterval = 5 * time.Millisecond
	maxPollInterval = 20 * time.Millisecond
	idlePollRatio   = 4
	// maxProbeRate is the number of probes per second at which a socket fills between two polls.
	maxProbeRate = 256_000
	// maxQueuedProbeSize bounds what the kernel charges a socket for one probe.
	maxQueuedProbeSize = 1280
	// delayIncreaseThreshold is the increase in transit time that starts a new record.Arrival.
	delayIncreaseThreshold = 25 * time.Millisecond
)

// receiver reduces the probes that arrive on all links to runs.
type receiver struct {
	machine int
	sockets []*socket
	// socketCapacity is a lower bound of the number of probes that fill a socket.
	socketCapacity int
	pollInterval   time.Duration

	mutex        sync.Mutex
	reader       *udpbatch.Reader
	writer       *udpbatch.Writer
	previousPoll record.Time
	runs         map[runKey]run
	finished     results
}

type runKey struct {
	flow   record.FlowID
	egress *link
}

// run is the record.Arrival that the next probe of a flow may extend. Its Count
// is 0 once it has been finished.
type run struct {
	record.Arrival
	// lastDelay includes the offset between two clocks, which cancels in a difference.
	lastDelay time.Duration
}

func newReceiver(machine int, sockets []*socket) *receiver {
	capacity := getSocketCapacity()
	return &receiver{
		machine: machine, sockets: sockets, socketCapacity: capacity,
		pollInterval: min(max(time.Duration(capacity)*time.Second/maxProbeRate, minPollInterval), maxPollInterval),
		reader:       udpbatch.NewReader(udpbatch.AllocateBuffers(receiveBatchSize, maxDatagramSize)),
		writer:       udpbatch.NewWriter(1),
		previousPoll: record.Now(), runs: map[runKey]run{},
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
	runEvery(ctx, r.pollInterval, func() {
		pollCount++
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.poll(pollCount%idlePollRatio == 0)
	})
}

// setLinkCut first reads the queued probes, because they arrived in the link's previous state.
func (r *receiver) setLinkCut(changed *link, isCut bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.poll(true)
	changed.setCut(isCut)
}

func (r *receiver) poll(includesIdle bool) {
	overflowed := false
	for _, polled := range r.sockets {
		if includesIdle || !polled.isIdle {
			count := r.drain(polled)
			polled.isIdle, overflowed = count == 0, overflowed || count >= r.socketCapacity
		}
	}
	now := record.Now()
	if due := r.previousPoll.Add(r.pollInterval); overflowed || now.Sub(due) > stallThreshold {
		r.finished.Stalls = append(r.finished.Stalls, record.Stall{Machine: r.machine, Start: min(due, now), End: now, Overflowed: overflowed})
	}
	r.previousPoll = now
}

// drain reads all queued datagrams of a socket and returns their number.
func (r *receiver) drain(polled *socket) (count int) {
	for {
		messages, _ := r.reader.TryRead(polled.conn) // A closed socket has no messages.
		for _, received := range messages {
			if polled.plainLink != nil {
				if len(received.Payload) == payloadSize && !polled.plainLink.isCut.Load() {
					r.addProbe(polled.plainLink, decodePayload(received.Payload), uint8(received.TTL), record.TimeOf(received.ReceivedAt))
				}
				continue
			}
			egress := polled.links[received.Source]
			if egress == nil || egress.isCut.Load() {
				continue
			}
			if probe, ttl, isValid := parseDatagram(received.Payload); isValid {
				r.addProbe(egress, probe, ttl, record.TimeOf(received.ReceivedAt))
			} else {
				r.forwardEcho(egress, received.Payload)
			}
		}
		if count += len(messages); len(messages) < receiveBatchSize {
			return count
		}
	}
}

// forwardEcho sends datagram back if it holds a BFD echo packet, as a neighbor's forwarding would.
func (r *receiver) forwardEcho(egress *link, datagram []byte) {
	inner, err := packet.Decapsulate(datagram)
	if err == nil && inner.GetEchoPayload() != nil && inner.DecrementTTL() {
		r.writer.Add(egress.conn, datagram, egress.Packets.Remote)
		r.writer.Flush()
	}
}

func (r *receiver) addProbe(egress *link, probe payload, ttl uint8, receivedAt record.Time) {
	key, delay := runKey{probe.flow, egress}, receivedAt.Sub(probe.sentAt)
	current, isKnown := r.runs[key]
	var increase time.Duration
	if isKnown {
		increase = max(delay-current.lastDelay, 0)
	}
	current.lastDelay = delay
	isNext := current.Count > 0 && probe.sequence == current.FirstSequence+current.Count
	if isNext && ttl == current.TTL && increase < delayIncreaseThreshold {
		current.Count++
		current.End, current.MaxDelayIncrease = receivedAt, max(current.MaxDelayIncrease, increase)
	} else {
		r.finishRun(&current)
		current.Arrival = record.Arrival{
			Flow: probe.flow, Egress: egress.name, TTL: ttl, FirstSequence: probe.sequence, Count: 1,
			Start: receivedAt, End: receivedAt, InitialDelayIncrease: increase,
		}
	}
	if r.runs[key] = current; probe.isLast {
		r.finishRun(&current)
		delete(r.runs, key)
	}
}

func (r *receiver) finishRun(finished *run) {
	if finished.Count > 0 {
		r.finished.Arrivals = append(r.finished.Arrivals, finished.Arrival)
	}
	finished.Count = 0
}

// moveResultsTo moves the stalls and the finished runs. It first finishes each run
// of one probe, whose repetition may be lost, or with includesRunning every run.
func (r *receiver) moveResultsTo(destination *results, includesRunning bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.poll(true)
	for key, current := range r.runs {
		if includesRunning || current.Count == 1 && r.previousPoll.Sub(current.End) > transitTimeout {
			r.finishRun(&current)
			r.runs[key] = current
		}
	}
	r.finished.moveTo(destination)
}
