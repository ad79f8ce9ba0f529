package dataplane

import (
	"nsfr/internal/packet"
	"nsfr/internal/udpbatch"
)

// maxBundleSize keeps a bundle within one 1500-byte packet on a physical fabric.
//
// A bundle is a datagram between two cards: a sequence of packets, each behind
// its header. The kernel's cost is per datagram, so the small packets of a batch
// that go to the same card travel together. No packet waits for a later batch.
const maxBundleSize = 1452

// sendToCard queues a frame, whose header is filled in, for the card in slot.
func (f *forwarder) sendToCard(outgoing frame, slot int) {
	if len(f.bundles[slot])+len(outgoing) > maxBundleSize && f.queueBundle(slot) {
		f.sendQueued() // The bundle's buffer is about to be reused.
	}
	if len(outgoing) > maxBundleSize/2 && len(f.bundles[slot]) == 0 {
		f.writer.Add(f.plane.fabricConn, outgoing, f.plane.options.Cards[slot])
	} else {
		f.bundles[slot] = append(f.bundles[slot], outgoing...)
	}
}

// queueBundle ends the bundle for slot, and reports whether there was one.
func (f *forwarder) queueBundle(slot int) bool {
	bundle := f.bundles[slot]
	if len(bundle) > 0 {
		f.writer.Add(f.plane.fabricConn, bundle, f.plane.options.Cards[slot])
		f.bundles[slot] = bundle[:0]
	}
	return len(bundle) > 0
}

// serveFabric forwards the packets that other cards have already routed.
func (f *forwarder) serveFabric() {
	f.readBatches(f.plane.fabricConn, func(messages []udpbatch.Message) {
		for index := range messages {
			f.forwardBundle(f.buffers[index], messages[index].Payload)
		}
		f.flush()
	})
}

// forwardBundle dispatches the packets of bundle, a slice of buffer, up to the first invalid one.
func (f *forwarder) forwardBundle(buffer, bundle []byte) {
	for len(bundle) > 0 {
		decision, isAuthentic := decodeHeader(bundle, f.plane.authenticator)
		if !isAuthentic {
			f.countDrop(dropUnauthenticated)
			return
		}
		inner, err := packet.Parse(bundle[headerSize:])
		if err != nil {
			f.countDrop(dropMalformed)
			return
		}
		f.dispatch(newFrame(buffer, inner), decision)
		bundle = bundle[headerSize+len(inner):]
	}
}
