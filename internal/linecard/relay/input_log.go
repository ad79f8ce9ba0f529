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
	retained bytes.Buffer
	end      uint64
	// tail takes the place of retained while isRetaining is clear. It covers the message that
	// the processor may have received in part, with which a retention starts.
	tail []byte
	// tailSize may raise minTailSize.
	tailSize int
}

const (
	minTailSize = bgp.MaxExtendedMessageLength
	// maxReadSize bounds one read of relayInput. The tail covers the latest, whose write a drain can cut short.
	maxReadSize = 256 << 10
	// maxSpareSize is the memory that an inputLog keeps for later input.
	maxSpareSize = 128 << 10
)

func (l *inputLog) getStart() uint64 { return l.end - uint64(l.retained.Len()) }

func (l *inputLog) append(input []byte) {
	l.end += uint64(len(input))
	if l.isRetaining {
		l.retained.Write(input)
		l.retained.Next(max(l.retained.Len()-cardlink.MaxRetainedInput, 0))
	} else {
		l.appendTail(input)
	}
}

func (l *inputLog) appendTail(input []byte) {
	l.tail = appendTail(l.tail, input, max(l.tailSize, minTailSize, min(len(input), maxReadSize)))
}

// appendTail keeps at least the last size bytes of tail and input, and reuses the memory of tail.
func appendTail(tail, input []byte, size int) []byte {
	input = input[max(len(input)-size, 0):]
	if len(tail)+len(input) >= 2*size {
		tail = append(tail[:0], tail[len(tail)+len(input)-size:]...)
	}
	return append(tail, input...)
}

// retainFrom discards the input before offset.
func (l *inputLog) retainFrom(offset uint64) {
	if !l.isRetaining {
		l.isRetaining, l.retained, l.tail = true, *bytes.NewBuffer(l.tail), nil
	}
	previousSize := l.retained.Len()
	l.retained.Next(int(min(max(offset, l.getStart()), l.end) - l.getStart()))
	// A table transfer reuses the buffer until it has ended.
	if capacity := l.retained.Cap(); capacity > maxSpareSize && (l.retained.Len() == 0 || previousSize < capacity/8) {
		l.retained = *bytes.NewBuffer(append([]byte(nil), l.retained.Bytes()...))
	}
}

func (l *inputLog) stopRetaining() {
	l.appendTail(l.retained.Bytes())
	l.isRetaining, l.retained = false, bytes.Buffer{}
}

// readFrom returns a copy of the input from offset.
func (l *inputLog) readFrom(offset uint64) ([]byte, error) {
	if offset < l.getStart() || offset > l.end {
		return nil, fmt.Errorf("input offset %d is outside the retained range %d to %d", offset, l.getStart(), l.end)
	}
	return bytes.Clone(l.retained.Bytes()[offset-l.getStart():]), nil
}
