package bgp

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"nsfr/internal/wire/route"
)

func TestVisitWithdrawalsSkipsOtherMessages(t *testing.T) {
	var messages []byte
	var expected, actual []string
	nlri := []byte{8, 10, 16, 11, 12}
	for _, family := range route.Families {
		nextHop := bytes.Repeat([]byte{1}, int(family.MaxLength()/8))
		messages = AppendAnnouncement(AppendKeepalive(messages), family, nextHop, []byte{FlagTransitive, byte(AttributeOrigin), 1, 0}, nlri)
		messages = AppendEndOfRIB(AppendWithdrawal(messages, family, nlri), family)
		expected = append(expected, fmt.Sprintf("%s %x", family, nlri), family.String()+" ")
	}
	VisitWithdrawals(messages, func(family route.Family, nlri []byte) { actual = append(actual, fmt.Sprintf("%s %x", family, nlri)) })
	if !slices.Equal(actual, expected) {
		t.Errorf("visited %q, expected %q", actual, expected)
	}
}
