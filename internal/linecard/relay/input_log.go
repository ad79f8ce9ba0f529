package relay

import (
	"bytes"
	"fmt"

	"nsfr/internal/chassis/cardlink"
	"nsfr/internal/wire/bgp"
)

// inputLog counts a connection's input and, while isRetaining, keeps the part
// that the standby has not acknowledged.
type inputLog struct {
	isRetaining bool
	// retained ends at the offset end.
	retained []byte
	end      uint64
	// tail takes the place of retained while isRetaining is clear. It covers the message that
	// the processor may have received in part, with which a retention starts.
	tail []byte
	// tailSize may raise minTailSize.
	tailSize int
}

const minTailSize = bgp.MaxExtendedMessageLength

func (l *inputLog) getStart() uint64 { return l.end - uint64(len(l.retained)) }

func (l *inputLog) append(input []byte) {
	l.end += uint64(len(input))
	if l.isRetaining {
		l.retained = append(l.retained, input...)
		l.retainFrom(l.end - min(l.end, cardlink.MaxRetainedInput))
	} else {
		l.appendTail(input)
	}
}

// appendTail keeps at least minTailSize bytes, and reuses its memory.
func (l *inputLog) appendTail(input []byte) {
	size := max(l.tailSize, minTailSize)
	input = input[max(len(input)-size, 0):]
	if len(l.tail)+len(input) >= 2*size {
		l.tail = append(l.tail[:0], l.tail[len(l.tail)+len(input)-size:]...)
	}
	l.tail = append(l.tail, input...)
}

// retainFrom discards the input before offset.
func (l *inputLog) retainFrom(offset uint64) {
	if !l.isRetaining {
		l.isRetaining, l.retained, l.tail = true, l.tail, nil
	}
	if offset >= l.end {
		l.retained = nil
	} else if offset > l.getStart() {
		l.retained = l.retained[offset-l.getStart():]
	}
}

func (l *inputLog) stopRetaining() {
	l.appendTail(l.retained)
	l.isRetaining, l.retained = false, nil
}

// readFrom returns a copy of the input from offset.
func (l *inputLog) readFrom(offset uint64) ([]byte, error) {
	if offset < l.getStart() || offset > l.end {
		return nil, fmt.Errorf("input offset %d is outside the retained range %d to %d", offset, l.getStart(), l.end)
	}
	return bytes.Clone(l.retained[offset-l.getStart():]), nil
}
