package fib

import (
	"encoding/binary"
	"fmt"

	"nsfr/internal/wire/route"
)

// An entry is packed into 32 bits: source (11), port (10), backup (10), stale (1).
const (
	// MaxSource is the highest source ID that a table can store.
	MaxSource = 1<<11 - 1
	// MaxPort is the highest port ID that a table can store.
	MaxPort = 1<<10 - 1

	sourceAndPortMask = MaxSource<<21 | MaxPort<<11
)

func packEntry(entry route.Entry) uint32 {
	value := uint32(entry.Source)<<21 | uint32(entry.Port)<<11 | uint32(entry.Backup)<<1
	if entry.Stale {
		value |= 1
	}
	return value
}

func unpackEntry(value uint32) route.Entry {
	return route.Entry{
		Source: route.SourceID(value >> 21),
		Port:   route.PortID(value >> 11 & MaxPort),
		Backup: route.PortID(value >> 1 & MaxPort),
		Stale:  value&1 != 0,
	}
}

// Changes is a sequence of encoded route changes. Each is a length byte, the
// address (4 or 16 bytes) and the packed entry (4 bytes), all big-endian. The
// length byte of an IPv6 prefix is offset by ipv6LengthOffset.
type Changes []byte

// MinChangeSize is the size of an IPv4 change.
const MinChangeSize = ipv4ChangeSize

const (
	ipv6LengthOffset = 33
	ipv4ChangeSize   = 1 + 4 + 4
	ipv6ChangeSize   = 1 + 16 + 4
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

func (c Changes) appendValue(prefix route.Prefix, value uint32) Changes {
	if prefix.Family == route.IPv4 {
		return binary.BigEndian.AppendUint64(append(c, prefix.Length), prefix.High|uint64(value))
	}
	c = binary.BigEndian.AppendUint64(append(c, ipv6LengthOffset+prefix.Length), prefix.High)
	c = binary.BigEndian.AppendUint64(c, prefix.Low)
	return binary.BigEndian.AppendUint32(c, value)
}

// Walk calls visit for each change, and stops at the first malformed one.
func (c Changes) Walk(visit func(route.Change)) error {
	return c.walkValues(func(prefix route.Prefix, value uint32) {
		visit(route.Change{Prefix: prefix, Entry: unpackEntry(value)})
	})
}

// walkValues is Walk with packed entries.
func (c Changes) walkValues(visit func(prefix route.Prefix, value uint32)) error {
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
		visit(prefix, binary.BigEndian.Uint32(c[size-4:]))
		c = c[size:]
	}
	return nil
}
