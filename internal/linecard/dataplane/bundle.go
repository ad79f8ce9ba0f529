package dataplane

import "nsfr/internal/wire/packet"

// maxBundleSize keeps a bundle within one 1500-byte packet on a physical fabric.
//
// A bundle is a datagram between two cards: a sequence of packets, each behind
// its header. The kernel's cost is per datagram, so the small packets of a batch
// that go to the same card travel together. No packet waits for a later batch.
const maxBundleSize = 1452

type bundle struct {
	size int
	data [maxBundleSize]byte
}

// sendToCard queues a frame, whose header is filled in, for the card in slot.
func (f *forwarder) sendToCard(outgoing frame, slot int) {
	current := &f.bundles[slot]
	if current.size+len(outgoing) > maxBundleSize {
		f.queueBundle(slot)
	}
	if len(outgoing) > maxBundleSize/2 && current.size == 0 {
		f.writer.Add(f.plane.fabricConn, outgoing, f.plane.options.Cards[slot])
	} else {
		current.size += copy(current.data[current.size:], outgoing)
	}
}

// queueBundle ends the bundle for slot, if there is one.
func (f *forwarder) queueBundle(slot int) {
	if current := &f.bundles[slot]; current.size > 0 {
		f.writer.Add(f.plane.fabricConn, current.data[:current.size], f.plane.options.Cards[slot])
		current.size = 0
	}
}

// readFabric forwards a batch of bundles that other cards have already routed.
func (f *forwarder) readFabric(table *egressTable) (bundleCount, packetCount int) {
	bundleCount = f.reader.Receive(f.plane.fabricConn)
	for index := range bundleCount {
		packetCount += f.forwardBundle(table, f.reader.GetMessage(index).Payload)
	}
	return bundleCount, packetCount
}

// forwardBundle dispatches the packets of bundle, one of the buffers, up to the first invalid one.
func (f *forwarder) forwardBundle(table *egressTable, bundle []byte) (packetCount int) {
	for ; len(bundle) > 0; packetCount++ {
		decision, isAuthentic := decodeHeader(bundle, f.plane.authenticator)
		if !isAuthentic || int(decision.sender) >= len(f.paths) {
			f.countDrop(dropUnauthenticated)
			break
		}
		if bundle = bundle[headerSize:]; decision.kind != kindPacket && decision.kind != kindSearch {
			f.receiveProbe(decision)
			continue
		}
		if decision.kind == kindSearch && len(bundle) >= searchSize { // Anything shorter is no packet either.
			decision.search, bundle = decodeSearch(bundle), bundle[searchSize:]
		}
		f.paths[decision.sender].isReplyDue = true
		inner, err := packet.Parse(bundle)
		if err != nil {
			f.countDrop(dropMalformed)
			break
		}
		f.dispatch(table, f.locateFrame(inner), decision)
		bundle = bundle[len(inner):]
	}
	return packetCount
}
