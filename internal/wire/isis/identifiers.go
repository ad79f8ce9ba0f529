package isis

import (
	"encoding/hex"
	"fmt"
	"math"
	"strings"
)

const (
	systemIDSize = 6
	nodeIDSize   = 7
	lspIDSize    = 8
	maxAreaSize  = 13
)

// SystemID identifies a router. It has 48 bits.
type SystemID uint64

// NodeID identifies a vertex of the topology: a system ID, and a pseudonode number that is 0 for the router itself.
type NodeID uint64

// LSPID is a node ID and a fragment number. Its numeric order is the order of a CSNP.
type LSPID uint64

// MaxLSPID ends the range of a complete set of CSNPs.
const MaxLSPID LSPID = math.MaxUint64

// GetNodeID returns the node of the router itself.
func (s SystemID) GetNodeID() NodeID { return NodeID(s << 8) }

// GetSystemID returns the router that originates the node's LSPs.
func (n NodeID) GetSystemID() SystemID { return SystemID(n >> 8) }

// IsPseudonode reports whether the node stands for a LAN.
func (n NodeID) IsPseudonode() bool { return uint8(n) != 0 }

// GetLSPID returns the ID of one of the node's fragments.
func (n NodeID) GetLSPID(fragment uint8) LSPID { return LSPID(n<<8) | LSPID(fragment) }

// GetNodeID returns the node that the LSP describes.
func (l LSPID) GetNodeID() NodeID { return NodeID(l >> 8) }

// GetSystemID returns the originator.
func (l LSPID) GetSystemID() SystemID { return SystemID(l >> 16) }

// GetFragment returns the fragment number.
func (l LSPID) GetFragment() uint8 { return uint8(l) }

func (s SystemID) String() string {
	return fmt.Sprintf("%04x.%04x.%04x", uint16(s>>32), uint16(s>>16), uint16(s))
}

func (n NodeID) String() string { return fmt.Sprintf("%s.%02x", n.GetSystemID(), uint8(n)) }

func (l LSPID) String() string { return fmt.Sprintf("%s-%02x", l.GetNodeID(), l.GetFragment()) }

// Area is an area address of 1 to 13 bytes.
type Area []byte

// String returns the usual notation, such as 49.0001.
func (a Area) String() string {
	var text strings.Builder
	for index, octet := range a {
		if index%2 == 1 {
			text.WriteByte('.')
		}
		fmt.Fprintf(&text, "%02x", octet)
	}
	return text.String()
}

// ParseNET splits a network entity title, such as 49.0001.0102.5500.0001.00, into its area and system ID.
func ParseNET(text string) (Area, SystemID, error) {
	var octets []byte
	for group := range strings.SplitSeq(text, ".") {
		decoded, err := hex.DecodeString(group)
		if err != nil || len(decoded) == 0 {
			return nil, 0, fmt.Errorf("NET %q must be pairs of hexadecimal digits, such as 49.0001.0102.5500.0001.00", text)
		}
		octets = append(octets, decoded...)
	}
	areaSize := len(octets) - nodeIDSize
	if areaSize < 1 || areaSize > maxAreaSize {
		return nil, 0, fmt.Errorf("NET %q has %d bytes, expected %d to %d", text, len(octets), nodeIDSize+1, nodeIDSize+maxAreaSize)
	}
	node := NodeID(readUint(octets[areaSize:]))
	if node.IsPseudonode() {
		return nil, 0, fmt.Errorf("NET %q must end with the selector 00", text)
	}
	if node == 0 {
		return nil, 0, fmt.Errorf("NET %q has the system ID 0000.0000.0000", text)
	}
	return octets[:areaSize], node.GetSystemID(), nil
}

// readUint decodes a big-endian integer of up to 8 bytes.
func readUint(data []byte) (value uint64) {
	for _, octet := range data {
		value = value<<8 | uint64(octet)
	}
	return value
}

// appendUint appends the low size bytes of value in big-endian order.
func appendUint[T ~uint16 | ~uint32 | ~uint64](buffer []byte, value T, size int) []byte {
	for shift := 8 * (size - 1); shift >= 0; shift -= 8 {
		buffer = append(buffer, byte(uint64(value)>>shift))
	}
	return buffer
}
