package stallmonitor

import (
	"context"
	"encoding/binary"
	"slices"
	"time"

	"nsfr/internal/lab/record"
	"nsfr/internal/platform/udpbatch"
	"nsfr/internal/platform/wait"
)

const (
	// receiverCount is the number of following machines to which each one sends beacons.
	receiverCount    = 2
	beaconSize       = 16
	receiveBatchSize = 64
)

// beacon is the datagram that a machine sends every wakeupInterval.
type beacon struct {
	sequence uint64
	// sentAt is on the sender's clock, and receivedAt is the receiving kernel's timestamp.
	sentAt, receivedAt record.Time
}

// findStall returns how much longer than the sender's own pause the link was silent before next.
func (b beacon) findStall(next beacon) time.Duration {
	pause := wakeupInterval
	if next.sequence == b.sequence+1 {
		pause = next.sentAt.Sub(b.sentAt)
	}
	return next.receivedAt.Sub(b.receivedAt) - pause
}

// linkWatcher measures the network between machines, without any router.
type linkWatcher struct {
	Settings
	conn   *udpbatch.Conn
	reader *udpbatch.Reader
	// latest holds the last beacon of each machine.
	latest map[int]beacon
}

func openLinkWatcher(settings Settings) (*linkWatcher, error) {
	conn, err := udpbatch.Listen(settings.Endpoints[settings.Machine], udpbatch.Options{Metadata: true, Polled: true})
	return &linkWatcher{settings, conn, udpbatch.NewReader(udpbatch.AllocateBuffers(receiveBatchSize, beaconSize)), map[int]beacon{}}, err
}

// run sends beacons until ctx ends, and closes the socket.
func (w *linkWatcher) run(ctx context.Context) error {
	writer := udpbatch.NewWriter(receiverCount)
	for sequence := uint64(0); wait.Sleep(ctx, wakeupInterval) == nil; sequence++ {
		payload := binary.BigEndian.AppendUint64(make([]byte, 0, beaconSize), sequence)
		payload = binary.BigEndian.AppendUint64(payload, uint64(record.Now()))
		for distance := range min(receiverCount, len(w.Endpoints)-1) {
			writer.Add(w.conn, payload, w.Endpoints[(w.Machine+1+distance)%len(w.Endpoints)])
		}
		writer.Flush()
	}
	return w.conn.Close()
}

func (w *linkWatcher) takeDelays() (delays []record.MachineDelay) {
	for {
		messages, _ := w.reader.TryRead(w.conn) // A closed socket has no messages.
		for _, message := range messages {
			if delay, isStall := w.addBeacon(message); isStall {
				delays = append(delays, delay)
			}
		}
		if len(messages) < receiveBatchSize {
			return delays
		}
	}
}

func (w *linkWatcher) addBeacon(message udpbatch.Message) (delay record.MachineDelay, isStall bool) {
	sender := slices.Index(w.Endpoints, message.Source)
	if sender < 0 || len(message.Payload) != beaconSize {
		return delay, false
	}
	next := beacon{binary.BigEndian.Uint64(message.Payload), record.Time(binary.BigEndian.Uint64(message.Payload[8:])), record.TimeOf(message.ReceivedAt)}
	previous, isKnown := w.latest[sender]
	w.latest[sender] = next
	stall := previous.findStall(next)
	return record.MachineDelay{Kind: record.LinkStall, Sender: sender, Start: next.receivedAt.Add(-stall), End: next.receivedAt}, isKnown && stall >= wakeupInterval
}
