package rib

import (
	"crypto/sha256"
	"encoding/binary"

	"nsfr/internal/processor/rib/intern"
	"nsfr/internal/wire/bgp"
	"nsfr/internal/wire/route"
)

// pathKind is the kind of a best path's source, which decides where it is exported.
type pathKind uint8

const (
	kindLocal pathKind = iota
	kindExternal
	kindClient
	kindNonClient
	// kindPlaceholder stands for a default route that only the neighbors with default_originate are sent.
	kindPlaceholder
)

// pathOrigin identifies the source of a best path.
type pathOrigin struct {
	routerID uint32
	source   route.SourceID
	kind     pathKind
}

const fingerprintSize, pathOriginSize = 8, 7

func (v *adjRIBInView) getOrigin() pathOrigin {
	switch {
	case !v.rules.isInternal():
		return pathOrigin{source: v.neighbor.source, kind: kindExternal}
	case v.isClient:
		return pathOrigin{v.regularKey.routerID, v.neighbor.source, kindClient}
	default:
		return pathOrigin{v.regularKey.routerID, v.neighbor.source, kindNonClient}
	}
}

// appendBestPath appends a Loc-RIB record: the fingerprint of the rest, the
// origin, the next hop and the canonical attribute block after import policy.
func appendBestPath(buffer []byte, origin pathOrigin, attributes *bgp.Attributes) []byte {
	start := len(buffer)
	buffer = binary.LittleEndian.AppendUint32(append(buffer, make([]byte, fingerprintSize)...), origin.routerID)
	buffer = append(binary.LittleEndian.AppendUint16(buffer, uint16(origin.source)), byte(origin.kind))
	buffer = attributes.Append(append(buffer, attributes.NextHop...), true)
	// A successor takes equal fingerprints for equal attributes, so a linear checksum is too weak.
	hash := sha256.Sum256(buffer[start+fingerprintSize:])
	binary.LittleEndian.PutUint64(buffer[start:], max(binary.LittleEndian.Uint64(hash[:]), 1))
	return buffer
}

// getFingerprint returns route.Change.Fingerprint for an attribute ID, which may be 0.
func getFingerprint(records *intern.View, attributeID uint32) uint64 {
	if attributeID == 0 {
		return 0
	}
	return binary.LittleEndian.Uint64(records.Get(attributeID))
}

// splitBestPath returns the parts of a record of appendBestPath.
func splitBestPath(family route.Family, record []byte) (origin pathOrigin, nextHop, block []byte) {
	record = record[fingerprintSize:]
	origin = pathOrigin{
		routerID: binary.LittleEndian.Uint32(record),
		source:   route.SourceID(binary.LittleEndian.Uint16(record[4:])),
		kind:     pathKind(record[6]),
	}
	blockStart := pathOriginSize + getAddressSize(family)
	return origin, record[pathOriginSize:blockStart], record[blockStart:]
}

func newLocalAttributes(family route.Family) *bgp.Attributes {
	attributes := &bgp.Attributes{Origin: bgp.OriginIGP, NextHop: make([]byte, getAddressSize(family))}
	attributes.SetLocalPreference(defaultLocalPreference)
	return attributes
}
