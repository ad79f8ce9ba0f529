package bgp

import (
	"encoding/binary"

	"nsfr/internal/wire/route"
)

// VisitWithdrawals calls visit for each of the whole messages that has the form of AppendWithdrawal, and
// with empty NLRI for each End-of-RIB. It validates no NLRI.
func VisitWithdrawals(messages []byte, visit func(family route.Family, nlri []byte)) {
	const attributeTypeOffset = minUpdateLength + 1
	for len(messages) > 0 {
		message := messages[:GetMessageLength(messages)]
		messages = messages[len(message):]
		if len(message) < minUpdateLength || GetMessageType(message) != TypeUpdate {
			continue
		}
		withdrawnSize := int(binary.BigEndian.Uint16(message[HeaderLength:]))
		switch {
		case len(message) == minUpdateLength+withdrawnSize:
			visit(route.IPv4, message[HeaderLength+2:][:withdrawnSize])
		case withdrawnSize > 0 || len(message) <= attributeTypeOffset || AttributeType(message[attributeTypeOffset]) != AttributeMPUnreach:
		default:
			block := message[minUpdateLength:]
			start, end := findAttributeValue(block)
			if end != len(block) || end-start < 3 {
				continue
			}
			if family, isSupported := parseFamily(block[start:], block[start+2]); isSupported {
				visit(family, block[start+3:])
			}
		}
	}
}
