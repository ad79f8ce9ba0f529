package mrt

import (
	"net/netip"

	"nsfr/internal/wire/bgp"
	"nsfr/internal/wire/route"
)

// The subtypes of BGP4MP. The others hold messages that the collector sent.
const (
	subtypeStateChange       = 0
	subtypeMessage           = 1
	subtypeEntry             = 2
	subtypeMessageAS4        = 4
	subtypeStateChangeAS4    = 5
	subtypeMessageAddPath    = 8
	subtypeMessageAS4AddPath = 9
)

var bgp4mpFormats = map[uint16]struct{ isStateChange, hasFourByteAS, hasPathIDs bool }{
	subtypeStateChange:       {isStateChange: true},
	subtypeStateChangeAS4:    {isStateChange: true, hasFourByteAS: true},
	subtypeMessage:           {},
	subtypeMessageAS4:        {hasFourByteAS: true},
	subtypeMessageAddPath:    {hasPathIDs: true},
	subtypeMessageAS4AddPath: {hasFourByteAS: true, hasPathIDs: true},
}

// decodeBGP4MP implements RFC 6396 section 4.4.
func (r *reader) decodeBGP4MP(subtype uint16, body *cursor) error {
	format, isSupported := bgp4mpFormats[subtype]
	if !isSupported {
		return errUnsupported
	}
	r.entry.Peer.AS = body.readAS(format.hasFourByteAS)
	body.readAS(format.hasFourByteAS) // Local AS.
	body.readUint16()                 // Interface index.
	family, isSupported := familyByAFI[body.readUint16()]
	if !isSupported {
		return errUnsupported
	}
	r.entry.Peer.Address = body.readAddress(family)
	body.readAddress(family) // Local address.
	if format.isStateChange {
		if body.readUint32(); body.hasFailed { // Old and new state.
			return nil
		}
		return r.emitEntry(StateChange)
	}
	message := body.readBytes(max(len(body.data), bgp.HeaderLength))
	switch messageType, length, err := bgp.ParseHeader(message, bgp.MaxExtendedMessageLength); {
	case err != nil || length != len(message):
		r.addNote("skipped BGP messages with a malformed header")
	case messageType == bgp.TypeOpen:
		r.addPathOffers[r.entry.Peer.Address] = findAddPathOffer(message)
	case messageType == bgp.TypeUpdate:
		r.parser.FourByteAS = format.hasFourByteAS
		return r.decodeUpdate(message, format.hasPathIDs)
	}
	return nil
}

// findAddPathOffer returns the families for which an OPEN offers to send
// several paths (RFC 7911 section 4).
func findAddPathOffer(open []byte) (families route.FamilySet) {
	const parametersOffset, capabilitiesParameter, addPathCapability, sendFlag = 29, 2, 69, 2
	for parameters := (cursor{data: open[parametersOffset:]}); len(parameters.data) > 0; {
		for parameterType, capabilities := parameters.readOption(); parameterType == capabilitiesParameter && len(capabilities.data) > 0; {
			for code, value := capabilities.readOption(); code == addPathCapability && len(value.data) > 0; {
				family, isSupported := familyByAFI[value.readUint16()]
				if safi, flags := value.readUint8(), value.readUint8(); isSupported && safi == safiUnicast {
					families[family] = flags&sendFlag != 0
				}
			}
		}
	}
	return families
}

func (r *reader) decodeUpdate(message []byte, hasPathIDs bool) error {
	attributes := &r.update.Attributes
	if err := r.parser.ParseUpdate(message, &r.update); bgp.IsTreatAsWithdraw(err) {
		r.addNote("UPDATEs with malformed attributes (%v)", err)
		attributes = nil
	} else if err != nil {
		r.addNote("skipped malformed UPDATEs (%v)", err)
		return nil
	}
	r.noteUnsupportedFamilies(message)
	for _, routes := range r.update.Withdrawn {
		if err := r.emitRoutes(Withdrawal, routes, nil, hasPathIDs); err != nil {
			return err
		}
	}
	for _, routes := range r.update.Announced {
		if err := r.emitRoutes(Announcement, routes, attributes, hasPathIDs); err != nil {
			return err
		}
	}
	return nil
}

// noteUnsupportedFamilies reports the routes that package bgp ignores, such as VPNv4.
func (r *reader) noteUnsupportedFamilies(message []byte) {
	_, block, _, _ := bgp.SplitUpdate(message) // ParseUpdate has accepted the sections.
	for attribute, rest, ok := bgp.CutAttribute(block); ok; attribute, rest, ok = bgp.CutAttribute(rest) {
		if attribute.Type != bgp.AttributeMPReach && attribute.Type != bgp.AttributeMPUnreach {
			continue
		}
		value := cursor{data: attribute.Value}
		afi, safi := value.readUint16(), value.readUint8()
		if _, isSupported := familyByAFI[afi]; (!isSupported || safi != safiUnicast) && len(value.data) > 0 {
			r.addNote("skipped UPDATEs of the unsupported AFI %d, SAFI %d", afi, safi)
		}
	}
}

func (r *reader) emitRoutes(kind Kind, routes bgp.Routes, attributes *bgp.Attributes, hasPathIDs bool) error {
	paths, isValid := decodeNLRI(routes, hasPathIDs)
	// BIRD 1 records ADD-PATH sessions under the plain subtypes. Read as plain
	// NLRI, the leading zero bytes of a path ID repeat the default route.
	if !hasPathIDs && r.addPathOffers[r.entry.Peer.Address][routes.Family] && (!isValid || countDefaultRoutes(paths) > 1) {
		r.addNote("read ADD-PATH routes that were recorded under a plain BGP4MP subtype")
		paths, isValid = decodeNLRI(routes, true)
	}
	if !isValid {
		r.addNote("skipped UPDATE sections with malformed prefixes")
		return nil
	}
	r.entry.NextHop, _ = netip.AddrFromSlice(routes.NextHop)
	r.entry.Attributes = attributes
	for _, path := range paths {
		r.entry.Prefix, r.entry.PathID = path.prefix, path.id
		if err := r.emitEntry(kind); err != nil {
			return err
		}
	}
	return nil
}

type identifiedPrefix struct {
	id     uint32
	prefix route.Prefix
}

func decodeNLRI(routes bgp.Routes, hasPathIDs bool) (paths []identifiedPrefix, isValid bool) {
	nlri := cursor{data: routes.NLRI}
	for len(nlri.data) > 0 {
		var id uint32
		if hasPathIDs {
			id = nlri.readUint32()
		}
		paths = append(paths, identifiedPrefix{id, nlri.readPrefix(routes.Family)})
	}
	return paths, !nlri.hasFailed
}

func countDefaultRoutes(paths []identifiedPrefix) (count int) {
	for _, path := range paths {
		if path.prefix.Length == 0 {
			count++
		}
	}
	return count
}
