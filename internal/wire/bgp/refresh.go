package bgp

import "nsfr/internal/wire/route"

// RefreshSubtype is the message subtype of a ROUTE-REFRESH (RFC 7313 section 3.2).
type RefreshSubtype uint8

// The ROUTE-REFRESH subtypes.
const (
	RefreshRequest RefreshSubtype = iota
	RefreshBegin
	RefreshEnd
)

const routeRefreshLength = HeaderLength + 4

// RouteRefresh is a ROUTE-REFRESH message.
type RouteRefresh struct {
	Family  route.Family
	Subtype RefreshSubtype
}

// Append appends the message.
func (r RouteRefresh) Append(buffer []byte) []byte {
	buffer = AppendHeader(buffer, TypeRouteRefresh, routeRefreshLength)
	return append(appendAFI(buffer, r.Family), byte(r.Subtype), safiUnicast)
}

// IsRequest reports whether the sender asks for routes. Unless the session has
// negotiated enhanced route refresh, Subtype is a reserved field that the receiver
// ignores (RFC 2918 section 3).
func (r RouteRefresh) IsRequest(isEnhanced bool) bool {
	return !isEnhanced || r.Subtype == RefreshRequest
}

// ParseRouteRefresh decodes a ROUTE-REFRESH. isSupported is false for an
// unknown family, and the receiver then ignores the message.
func ParseRouteRefresh(message []byte) (refresh RouteRefresh, isSupported bool, err error) {
	if len(message) != routeRefreshLength {
		return RouteRefresh{}, false, NewNotification(InvalidRefreshLength, message...)
	}
	body := message[HeaderLength:]
	refresh.Subtype = RefreshSubtype(body[2])
	refresh.Family, isSupported = parseFamily(body, body[3])
	return refresh, isSupported, nil
}
