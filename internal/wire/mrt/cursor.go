package mrt

import (
	"encoding/binary"
	"net/netip"

	"nsfr/internal/wire/bgp"
	"nsfr/internal/wire/route"
)

// cursor reads the fields of a record. After an overrun it returns zeros, so a
// decoder checks hasFailed once for a group of fields.
type cursor struct {
	data      []byte
	hasFailed bool
}

func (c *cursor) readBytes(count int) []byte {
	if count > len(c.data) {
		c.data, c.hasFailed = nil, true
		return make([]byte, count)
	}
	bytes := c.data[:count:count]
	c.data = c.data[count:]
	return bytes
}

func (c *cursor) readUint8() uint8   { return c.readBytes(1)[0] }
func (c *cursor) readUint16() uint16 { return binary.BigEndian.Uint16(c.readBytes(2)) }
func (c *cursor) readUint32() uint32 { return binary.BigEndian.Uint32(c.readBytes(4)) }

func (c *cursor) readAS(isFourByte bool) uint32 {
	if isFourByte {
		return c.readUint32()
	}
	return uint32(c.readUint16())
}

func (c *cursor) readAddress(family route.Family) netip.Addr {
	address, _ := netip.AddrFromSlice(c.readBytes(int(family.MaxLength() / 8)))
	return address
}

func (c *cursor) readPrefix(family route.Family) route.Prefix {
	if len(c.data) > 0 {
		if prefix, size := bgp.DecodePrefix(family, c.data); size > 0 {
			c.data = c.data[size:]
			return prefix
		}
	}
	c.data, c.hasFailed = nil, true
	return route.Prefix{}
}

// readOption reads a one-byte type, a one-byte length and that many bytes.
func (c *cursor) readOption() (optionType uint8, value cursor) {
	optionType = c.readUint8()
	return optionType, cursor{data: c.readBytes(int(c.readUint8()))}
}
