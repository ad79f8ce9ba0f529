package rib

import (
	"encoding/binary"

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
)

// pathOrigin identifies the source of a best path.
type pathOrigin struct {
	routerID uint32
	source   route.SourceID
	kind     pathKind
}

const pathOriginSize = 7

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

// appendBestPath appends a Loc-RIB record: the
// origin, the next hop and the canonical attribute block after import policy.
func appendBestPath(buffer []byte, origin pathOrigin, attributes *bgp.Attributes) []byte {
	buffer = binary.LittleEndian.AppendUint32(buffer, origin.routerID)
	buffer = append(binary.LittleEndian.AppendUint16(buffer, uint16(origin.source)), byte(origin.kind))
	return attributes.Append(append(buffer, attributes.NextHop...), true)
}

// splitBestPath returns the parts of a record of appendBestPath.
func splitBestPath(family route.Family, record []byte) (origin pathOrigin, nextHop, block []byte) {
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
