package consensus

import (
	"encoding/binary"
	"fmt"

	"nsfr/internal/configstore"
	"nsfr/internal/fabric"
)

// maxEncodedSize exceeds the size of an encoded Message, in bytes.
const maxEncodedSize = 192

// Encode returns the fields of value in order, as big-endian integers.
func Encode[T Message | Record](value T) []byte {
	var encoder codec
	encoder.convertValue(&value)
	return encoder.buffer[:encoder.size]
}

// Decode is the inverse of Encode. It rejects values that are out of range.
func Decode[T interface {
	Message | Record
	isValid() bool
}](encoded []byte) (T, error) {
	var value, zero T
	decoder := codec{isDecoder: true}
	copy(decoder.buffer[:], encoded)
	if decoder.convertValue(&value); decoder.size != len(encoded) {
		return zero, fmt.Errorf("%T has %d bytes, expected %d", zero, len(encoded), decoder.size)
	}
	if !value.isValid() {
		return zero, fmt.Errorf("%T has a slot, role or cause out of range: %x", zero, encoded)
	}
	return value, nil
}

// codec converts fields to or from the format of encoding/binary, whose reflection
// is too slow for heartbeats. Both directions share one list of the fields.
type codec struct {
	isDecoder bool
	buffer    [maxEncodedSize]byte
	size      int
}

func (c *codec) convertValue(value any) {
	switch value := value.(type) {
	case *Record:
		c.convertRecord(value)
	case *Message:
		c.convertState(&value.State)
		c.convertStamp(&value.Stamp)
		c.convertStamp(&value.Echo)
		c.convertFlags(&value.ReplyRequested)
	}
}

func (c *codec) convertState(state *State) {
	c.convertRecord(&state.Record)
	convertByte(c, &state.Role)
	convertByte(c, &state.Cause)
	c.convertFlags(&state.EpochDurable, &state.VersionDurable, &state.DiskFailed, &state.HasIncumbent, &state.Unbound)
	convertInteger(c, &state.Reachable)
	c.convertEpoch(&state.Claim)
	c.convertFlags(&state.HoldsConfig, &state.Committed)
	c.convertSnapshotID(&state.Staged)
	c.convertFlags(&state.StageFailed)
}

func (c *codec) convertRecord(record *Record) {
	c.convertEpoch(&record.Epoch)
	c.convertEpoch(&record.Version.Epoch)
	c.convertSnapshotID(&record.Version.Snapshot)
}

func (c *codec) convertEpoch(epoch *fabric.Epoch) {
	convertInteger(c, &epoch.Counter)
	convertByte(c, &epoch.Slot)
}

func (c *codec) convertStamp(stamp *Stamp) {
	convertInteger(c, &stamp.Incarnation)
	convertInteger(c, &stamp.Time)
}

func (c *codec) convertSnapshotID(id *configstore.SnapshotID) {
	convertInteger(c, &id.Revision)
	if field := c.takeField(len(id.Hash)); c.isDecoder {
		copy(id.Hash[:], field)
	} else {
		copy(field, id.Hash[:])
	}
}

func (c *codec) convertFlags(flags ...*bool) {
	for _, flag := range flags {
		if field := c.takeField(1); c.isDecoder {
			*flag = field[0] != 0
		} else if *flag {
			field[0] = 1
		}
	}
}

func convertByte[T ~uint8](c *codec, value *T) {
	if field := c.takeField(1); c.isDecoder {
		*value = T(field[0])
	} else {
		field[0] = byte(*value)
	}
}

func convertInteger[T ~uint64 | ~int64](c *codec, value *T) {
	if field := c.takeField(8); c.isDecoder {
		*value = T(binary.BigEndian.Uint64(field))
	} else {
		binary.BigEndian.PutUint64(field, uint64(*value))
	}
}

// takeField returns the next size bytes of the buffer.
func (c *codec) takeField(size int) []byte {
	c.size += size
	return c.buffer[c.size-size : c.size]
}
