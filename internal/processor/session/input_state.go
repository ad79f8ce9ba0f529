package session

import (
	"nsfr/internal/wire/bgp"
	"nsfr/internal/wire/route"
)

// InputState is what the input of a connection up to Offset has established,
// apart from routes. With a copy of those, another processor can continue from it.
type InputState struct {
	Offset uint64 `json:"offset"`
	// UpdateCount excludes End-of-RIB markers.
	UpdateCount uint64          `json:"update_count"`
	EndOfRIB    route.FamilySet `json:"end_of_rib"`
	// RefreshCounts counts the ROUTE-REFRESH requests of each family.
	RefreshCounts [route.FamilyCount]uint64 `json:"refresh_counts"`
}

// Importer is the part of a Stream that input reaches.
type Importer interface {
	// Import applies a run of whole UPDATE messages with valid headers and no
	// End-of-RIB marker, and must not retain it. An error closes the connection,
	// with the *bgp.Notification that it wraps, if any.
	Import(updates []byte) error
	// RefreshFor makes Export send every route of family again. refreshCount is
	// that of InputState, so a local request repeats the last one.
	RefreshFor(family route.Family, refreshCount uint64)
}

// Replay applies the input of an established connection without stale routes,
// from s.Offset, and returns the number of bytes that it has consumed. It stops
// at an incomplete message, and at one that ends the connection: only a Peer can
// act on that. Part of the input after that point may have been imported.
func (s *InputState) Replay(input []byte, importer Importer) int {
	start := s.Offset
	for {
		rest := input[s.Offset-start:]
		runLength, updateCount, next, _ := scanUpdates(rest)
		if updateCount > 0 && importer.Import(rest[:runLength]) != nil {
			break
		}
		s.addUpdates(runLength, updateCount)
		if next == nil || !s.addMessage(next) {
			break
		}
		if family, isRequest := parseRefreshRequest(next); isRequest {
			importer.RefreshFor(family, s.RefreshCounts[family])
		}
	}
	return int(s.Offset - start)
}

func (s *InputState) addUpdates(length int, updateCount uint64) {
	s.Offset, s.UpdateCount = s.Offset+uint64(length), s.UpdateCount+updateCount
}

// addMessage accounts for a message that ends a run of UPDATEs. It reports false,
// and changes nothing, if that message would end an established connection.
func (s *InputState) addMessage(message []byte) bool {
	switch bgp.GetMessageType(message) {
	case bgp.TypeKeepalive:
	case bgp.TypeUpdate:
		family, _ := bgp.ParseEndOfRIB(message)
		s.EndOfRIB[family] = true
	case bgp.TypeRouteRefresh:
		if _, _, err := bgp.ParseRouteRefresh(message); err != nil {
			return false
		}
		if family, isRequest := parseRefreshRequest(message); isRequest {
			s.RefreshCounts[family]++
		}
	default:
		return false
	}
	s.Offset += uint64(len(message))
	return true
}

func parseRefreshRequest(message []byte) (family route.Family, isRequest bool) {
	if bgp.GetMessageType(message) != bgp.TypeRouteRefresh {
		return 0, false
	}
	refresh, isSupported, _ := bgp.ParseRouteRefresh(message)
	return refresh.Family, isSupported && refresh.IsRequest(false)
}
