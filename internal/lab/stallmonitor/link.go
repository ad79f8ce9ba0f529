package stallmonitor

import (
	"context"
	"encoding/binary"
	"slices"
	"sync"
	"time"

	"nsfr/internal/lab/record"
	"nsfr/internal/platform/udpbatch"
	"nsfr/internal/platform/wait"
)

const (
	beaconSize       = 16
	receiveBatchSize = 64
	// bufferBytesPerSender holds the beacons of 2 s, with the kernel's overhead.
	bufferBytesPerSender = 64 << 10
)

// beacon is the datagram that a machine sends to each other one every wakeupInterval.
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
	// latest holds the last beacon of each machine. It belongs to run.
	latest map[int]beacon

	mutex  sync.Mutex
	delays []record.MachineDelay
}

func openLinkWatcher(settings Settings) (*linkWatcher, error) {
	options := udpbatch.Options{BufferSize: len(settings.Endpoints) * bufferBytesPerSender, Metadata: true, Polled: true}
	conn, err := udpbatch.Listen(settings.Endpoints[settings.Machine], options)
	reader := udpbatch.NewReader(udpbatch.AllocateBuffers(receiveBatchSize, beaconSize))
	return &linkWatcher{Settings: settings, conn: conn, reader: reader, latest: map[int]beacon{}}, err
}

// run sends and receives beacons until ctx ends, and closes the socket.
func (w *linkWatcher) run(ctx context.Context) error {
	writer := udpbatch.NewWriter(len(w.Endpoints))
	for sequence := uint64(0); wait.Sleep(ctx, wakeupInterval) == nil; sequence++ {
		payload := binary.BigEndian.AppendUint64(make([]byte, 0, beaconSize), sequence)
		payload = binary.BigEndian.AppendUint64(payload, uint64(record.Now()))
		for distance := range len(w.Endpoints) - 1 {
			writer.Add(w.conn, payload, w.Endpoints[(w.Machine+1+distance)%len(w.Endpoints)])
		}
		writer.Flush()
		w.receiveBeacons()
	}
	return w.conn.Close()
}

func (w *linkWatcher) takeDelays() (delays []record.MachineDelay) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	delays, w.delays = w.delays, nil
	return delays
}

// receiveBeacons runs at every wakeup, because a full socket buffer would look like a stall.
func (w *linkWatcher) receiveBeacons() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for {
		messages, _ := w.reader.TryRead(w.conn) // A closed socket has no messages.
		for _, message := range messages {
			if delay, isStall := w.addBeacon(message); isStall {
				w.delays = append(w.delays, delay)
			}
		}
		if len(messages) < receiveBatchSize {
			return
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
