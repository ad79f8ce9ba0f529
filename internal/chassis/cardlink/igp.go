package cardlink

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"nsfr/internal/chassis/fib"
	"nsfr/internal/wire/route"
)

// The IGP's PDUs share the control connection, so the epoch fences them. Like a link, it may lose them.

// pduQueueCapacity is the number of PDUs that wait at a card or at the processor, beyond which they are dropped.
// The queues are never closed.
const pduQueueCapacity = 512

// PDU is an IS-IS PDU of a port.
type PDU struct {
	Port route.PortID
	Data []byte
}

func (p PDU) encode() []byte {
	return append(binary.BigEndian.AppendUint16(nil, uint16(p.Port)), p.Data...)
}

// decodePDU returns a PDU that does not refer to payload.
func decodePDU(payload []byte) (PDU, error) {
	if len(payload) < 2 {
		return PDU{}, fmt.Errorf("PDU frame has %d bytes, expected a port ID of 2", len(payload))
	}
	return PDU{Port: route.PortID(binary.BigEndian.Uint16(payload)), Data: bytes.Clone(payload[2:])}, nil
}

func offer[T any](queue chan<- T, element T) {
	select {
	case queue <- element:
	default:
	}
}

// ReportPDU passes a received PDU to the processor. It copies the data and never blocks.
func (s *Server) ReportPDU(pdu PDU) {
	if s.IsAttached() {
		offer(s.pdus, pdu.encode())
	}
}

func (s *serverStream) applyPDU(payload []byte) error {
	pdu, err := decodePDU(payload)
	if err != nil {
		return err
	}
	return s.server.runIfCurrent(s.connection, func() error {
		s.server.options.SendPDU(pdu)
		return nil
	})
}

// ReceivedPDUs delivers what the cards report.
func (p *Programmer) ReceivedPDUs() <-chan PDU { return p.pdus }

// SendPDU asks the card in slot to send pdu, behind the batches so far. It does not wait.
// A card that is not in the stream yet, as at the start of an epoch, gets it when it joins.
func (p *Programmer) SendPDU(slot int, pdu PDU) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if target := p.links[slot]; target.streaming {
		target.enqueue(frame{framePDU, pdu.encode()})
	} else if len(target.earlyPDUs) < pduQueueCapacity {
		target.earlyPDUs = append(target.earlyPDUs, pdu)
	}
}

// StoreRecords appends one batch of records to the stream, without waiting.
func (p *Programmer) StoreRecords(records []fib.Record) (sequence uint64) {
	return p.appendDirectoryBatch(fib.Batch{Records: fib.EncodeRecords(records)})
}

// ConfirmIGPComputed ends the deadline that the loss of a processor has given the IGP's routes, without waiting.
func (p *Programmer) ConfirmIGPComputed() {
	if !p.replica.GetIGPDeadline().IsZero() {
		p.appendDirectoryBatch(fib.Batch{IsIGPComputed: true})
	}
}

// ListRecords is that of the FIB that the cards are being given.
func (p *Programmer) ListRecords(keyPrefix string) []fib.Record {
	return p.replica.ListRecords(keyPrefix)
}

// ListNextHops is that of the FIB that the cards are being given.
func (p *Programmer) ListNextHops() []fib.NextHop { return p.replica.ListNextHops() }
