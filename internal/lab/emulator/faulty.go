package emulator

import (
	"encoding/binary"
	"slices"

	"nsfr/internal/lab/workload"
	"nsfr/internal/wire/bgp"
	"nsfr/internal/wire/route"
)

// malformedPrefixes are documentation prefixes, which no generated universe contains.
var malformedPrefixes = [route.FamilyCount]route.Prefix{
	route.MustParsePrefix("203.0.113.248/29"),
	route.MustParsePrefix("2001:db8:bad::/48"),
}

// buildFaultyUpdates returns the UPDATEs with which behavior starts a session.
func buildFaultyUpdates(config *Config, behavior Behavior) (updates []byte) {
	family := route.IPv4
	if !config.NextHops[family].IsValid() {
		family = route.IPv6
	}
	if behavior.MalformedUpdate {
		path := bgp.AppendAttribute(nil, bgp.FlagTransitive, bgp.AttributeASPath, bgp.AppendASSequence(nil, config.Feed.Spec.AS))
		origin := bgp.AppendAttribute(nil, bgp.FlagTransitive, bgp.AttributeOrigin, []byte{byte(bgp.OriginIGP)})
		undefinedOrigin := bgp.AppendAttribute(nil, bgp.FlagTransitive, bgp.AttributeOrigin, []byte{7})
		overrunPath := bgp.AppendAttribute(nil, bgp.FlagTransitive, bgp.AttributeASPath, []byte{byte(bgp.SegmentSequence), 200, 0, 0})
		shortCommunity := bgp.AppendAttribute(nil, bgp.FlagOptional|bgp.FlagTransitive, bgp.AttributeCommunities, []byte{1, 2, 3})
		nlri := bgp.AppendPrefix(nil, malformedPrefixes[family])
		for _, attributes := range [][][]byte{{undefinedOrigin, path}, {origin, overrunPath}, {origin, path, shortCommunity}, {origin}} {
			updates = bgp.AppendAnnouncement(updates, family, config.NextHops[family].AsSlice(), slices.Concat(attributes...), nlri)
		}
	}
	if behavior.UnparsableUpdate {
		// The length of the withdrawn routes exceeds the message.
		updates = bgp.AppendHeader(updates, bgp.TypeUpdate, bgp.HeaderLength+4)
		updates = binary.BigEndian.AppendUint32(updates, 0x0fff0000)
	}
	return updates
}

// appendEchoedRoutes announces received prefixes with a path through the
// router. It skips those that the feed announces, and requires adjRIBOut.mutex.
func (w *writer) appendEchoedRoutes(buffer []byte) []byte {
	if w.echoed == nil {
		return buffer
	}
	feed, table := w.speaker.config.Feed, w.speaker.announced.table
	looped := workload.Attributes{ASPath: []uint32{feed.Spec.AS, w.speaker.config.PeerAS}, HasLocalPreference: feed.Spec.Internal}
	for index := range w.echoed.All() {
		if len(buffer) >= writeSize {
			return buffer
		}
		w.echoed.Remove(index)
		if prefix := feed.Universe.GetPrefix(index); w.session.families[prefix.Family] && !feed.Announces(index, table.GetVariant(index)) {
			buffer = table.AppendAnnouncements(buffer, &looped, []route.Prefix{prefix})
		}
	}
	w.echoed = nil
	return buffer
}
