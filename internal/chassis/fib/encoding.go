package fib

import (
	"encoding/binary"
	"fmt"

	"nsfr/internal/wire/route"
)

// An entry is packed into a value. A narrow one has 32 bits: source (11), port (10), backup (10), stale (1).
// An entry with a recursive next hop needs a wide one: wideFlag, and 16 bits each for the four fields.
const (
	// MaxSource is the highest source ID that a table can store.
	MaxSource = 1<<11 - 1
	// MaxPort is the highest ID of a port.
	MaxPort = route.FirstRecursiveNextHop - 1

	sourceShift = 21
	wideFlag    = 1 << 63
)

func isWide(value uint64) bool { return value >= wideFlag }

func packEntry(entry route.Entry) (value uint64) {
	if entry.Stale {
		value = 1
	}
	if entry.Source != route.NoSource && entry.Port|entry.Backup <= MaxPort || entry == (route.Entry{}) {
		return value | uint64(entry.Source&MaxSource)<<sourceShift | uint64(entry.Port)<<11 | uint64(entry.Backup)<<1
	}
	return value | wideFlag | uint64(entry.Source&MaxSource)<<48 | uint64(entry.Port)<<32 | uint64(entry.Backup)<<16
}

func unpackEntry(value uint64) route.Entry {
	if isWide(value) {
		source := route.SourceID(value>>48) & MaxSource
		return route.Entry{Source: source, Port: route.PortID(value >> 32), Backup: route.PortID(value >> 16), Stale: value&1 != 0}
	}
	return unpackNarrowEntry(uint32(value))
}

func unpackNarrowEntry(value uint32) route.Entry {
	return route.Entry{
		Source: route.SourceID(value >> sourceShift),
		Port:   route.PortID(value>>11) & MaxPort,
		Backup: route.PortID(value>>1) & MaxPort,
		Stale:  value&1 != 0,
	}
}

// Changes is a sequence of encoded route changes. Each is a length byte, the address (4 or 16 bytes) and a
// narrow value (4 bytes), or wideMarker (4) and a wide value (8), all big-endian. The length byte of an IPv6
// prefix is offset by ipv6LengthOffset.
type Changes []byte

// MinChangeSize is the size of an IPv4 change.
const MinChangeSize = ipv4ChangeSize

const (
	ipv6LengthOffset = 33
	ipv4ChangeSize   = 1 + 4 + 4
	ipv6ChangeSize   = 1 + 16 + 4
	wideMarker       = 1
	wideValueSize    = 8
)

// EncodeChanges returns the sequence of changes.
func EncodeChanges(changes []route.Change) Changes {
	encoded := make(Changes, 0, len(changes)*ipv4ChangeSize)
	for _, change := range changes {
		encoded = encoded.Append(change)
	}
	return encoded
}

// Append returns the sequence extended by change.
func (c Changes) Append(change route.Change) Changes {
	return c.appendValue(change.Prefix, packEntry(change.Entry))
}

func (c Changes) appendValue(prefix route.Prefix, value uint64) Changes {
	if isWide(value) {
		return binary.BigEndian.AppendUint64(c.appendValue(prefix, wideMarker), value)
	}
	if prefix.Family == route.IPv4 {
		return binary.BigEndian.AppendUint64(append(c, prefix.Length), prefix.High|value)
	}
	c = binary.BigEndian.AppendUint64(append(c, ipv6LengthOffset+prefix.Length), prefix.High)
	c = binary.BigEndian.AppendUint64(c, prefix.Low)
	return binary.BigEndian.AppendUint32(c, uint32(value))
}

// Walk calls visit for each change, and stops at the first malformed one.
func (c Changes) Walk(visit func(route.Change)) error {
	return c.walkValues(func(prefix route.Prefix, value uint64) {
		visit(route.Change{Prefix: prefix, Entry: unpackEntry(value)})
	})
}

// walkValues is Walk with packed entries.
func (c Changes) walkValues(visit func(prefix route.Prefix, value uint64)) error {
	for len(c) > 0 {
		prefix, size := route.Prefix{Length: c[0]}, ipv4ChangeSize
		if c[0] >= ipv6LengthOffset {
			prefix, size = route.Prefix{Length: c[0] - ipv6LengthOffset, Family: route.IPv6}, ipv6ChangeSize
		}
		if len(c) < size {
			return fmt.Errorf("route change has %d bytes, expected %d", len(c), size)
		}
		if prefix.Family == route.IPv4 {
			prefix.High = uint64(binary.BigEndian.Uint32(c[1:])) << 32
		} else {
			prefix.High, prefix.Low = binary.BigEndian.Uint64(c[1:]), binary.BigEndian.Uint64(c[9:])
		}
		hostBits := prefix.High<<prefix.Length | prefix.Low<<(max(prefix.Length, 64)-64)
		if hostBits != 0 || prefix.Length > prefix.Family.MaxLength() {
			return fmt.Errorf("route change has invalid prefix %s/%d", prefix.Addr(), prefix.Length)
		}
		word := binary.BigEndian.Uint32(c[size-4:])
		value := uint64(word)
		c = c[size:]
		if word != 0 && word>>sourceShift == 0 { // A narrow value has a source.
			if len(c) >= wideValueSize {
				value, c = binary.BigEndian.Uint64(c), c[wideValueSize:]
			}
			if word != wideMarker || !isWide(value) || packEntry(unpackEntry(value)) != value {
				return fmt.Errorf("route change for %s/%d has invalid value %#x", prefix.Addr(), prefix.Length, value)
			}
		}
		visit(prefix, value)
	}
	return nil
}
