// Package bestpath defines the record in which the Loc-RIB stores a best path. Selection writes records, and export reads them.
//
// A record has the attributes after import policy, and everything else that the export rules depend on. The package has no state.
package bestpath

import (
	"crypto/sha256"
	"encoding/binary"

	"nsfr/internal/processor/rib/intern"
	"nsfr/internal/wire/bgp"
	"nsfr/internal/wire/route"
)

// Kind is the kind of a best path's source, which decides where it is exported.
type Kind uint8

// The kinds of source. Clients are those of a route reflector (RFC 4456).
const (
	KindLocal Kind = iota
	KindExternal
	KindClient
	KindNonClient
	// KindPlaceholder stands for a default route that only the neighbors with default_originate are sent.
	KindPlaceholder
)

// Origin identifies the source of a best path.
type Origin struct {
	RouterID uint32
	Source   route.SourceID
	Kind     Kind
}

const fingerprintSize, originSize = 8, 7

const (
	// DefaultLocalPreference applies to a path without LOCAL_PREF.
	DefaultLocalPreference = 100
	// MaxOrdinarySize is the size above which a record is the first to wait when memory or time is short.
	MaxOrdinarySize = 512
)

// Append appends a Loc-RIB record: the fingerprint of the rest, the
// origin, the next hop and the canonical attribute block after import policy.
func Append(buffer []byte, origin Origin, attributes *bgp.Attributes) []byte {
	start := len(buffer)
	buffer = binary.LittleEndian.AppendUint32(append(buffer, make([]byte, fingerprintSize)...), origin.RouterID)
	buffer = append(binary.LittleEndian.AppendUint16(buffer, uint16(origin.Source)), byte(origin.Kind))
	buffer = attributes.Append(append(buffer, attributes.NextHop...), true)
	// A successor takes equal fingerprints for equal attributes, so a linear checksum is too weak.
	hash := sha256.Sum256(buffer[start+fingerprintSize:])
	binary.LittleEndian.PutUint64(buffer[start:], max(binary.LittleEndian.Uint64(hash[:]), 1))
	return buffer
}

// GetFingerprint returns route.Change.Fingerprint for an attribute ID, which may be 0.
func GetFingerprint(records *intern.View, attributeID uint32) uint64 {
	if attributeID == 0 {
		return 0
	}
	return binary.LittleEndian.Uint64(records.Get(attributeID))
}

// Split returns the parts of a record of Append.
func Split(family route.Family, record []byte) (origin Origin, nextHop, block []byte) {
	record = record[fingerprintSize:]
	origin = Origin{
		RouterID: binary.LittleEndian.Uint32(record),
		Source:   route.SourceID(binary.LittleEndian.Uint16(record[4:])),
		Kind:     Kind(record[6]),
	}
	blockStart := originSize + GetAddressSize(family)
	return origin, record[originSize:blockStart], record[blockStart:]
}

// NewLocalAttributes returns those of a route that this router originates.
func NewLocalAttributes(family route.Family) *bgp.Attributes {
	attributes := &bgp.Attributes{Origin: bgp.OriginIGP, NextHop: make([]byte, GetAddressSize(family))}
	attributes.SetLocalPreference(DefaultLocalPreference)
	return attributes
}

// GetAddressSize returns the size of a next hop of family in a record.
func GetAddressSize(family route.Family) int {
	return int(family.MaxLength() / 8)
}
