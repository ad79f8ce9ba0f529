package rib

import (
	"encoding/hex"
	"fmt"

	"nsfr/internal/wire/bgp"
	"nsfr/internal/wire/route"
)

// reportMalformedUpdates counts the UPDATEs among messages that b has treated as withdrawals, and logs the last one.
func (b *importBatch) reportMalformedUpdates(s *Stream, messages []byte) {
	n := s.neighbor
	n.lastMalformedCause.Store(new(b.malformedCause.Error()))
	totalCount := n.malformedUpdateCount.Add(b.malformedCount)
	if n.logger != nil && !n.rib.isStandby.Load() {
		n.malformedLogLimit.Do(func() {
			n.logger.Warn("malformed UPDATE", append(b.describeMalformedUpdate(s, messages), "total_count", totalCount)...)
		})
	}
}

// describeMalformedUpdate returns what RFC 7606 section 6 asks to log about the last malformed UPDATE among messages.
// It parses them again, because import validates most attribute blocks apart from their message.
func (b *importBatch) describeMalformedUpdate(s *Stream, messages []byte) []any {
	var malformed []byte
	for len(messages) > 0 {
		length := bgp.GetMessageLength(messages)
		if bgp.IsTreatAsWithdraw(b.parseUpdate(s, messages[:length])) {
			malformed = messages[:length]
		}
		messages = messages[length:]
	}
	if malformed == nil {
		return []any{"error", b.malformedCause}
	}
	cause := b.parseUpdate(s, malformed)
	var prefixes []route.Prefix
	for _, routes := range b.update.Announced {
		prefixes, _ = bgp.DecodePrefixes(prefixes, routes.Family, routes.NLRI) // Import has validated them.
	}
	return []any{"error", cause, "prefixes", fmt.Sprint(prefixes), "update", hex.EncodeToString(malformed)}
}
