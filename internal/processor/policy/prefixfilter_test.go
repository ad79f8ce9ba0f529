package policy

import (
	"testing"

	"nsfr/internal/config"
)

func TestMayAcceptIgnoresOnlyWhatAttributesDecide(t *testing.T) {
	tagged := newCommunitySet([]config.Community{7})
	for name, test := range map[string]struct {
		terms []term
		// expected has the results for a prefix outside the list and inside it.
		expected [2]bool
	}{
		"no term":       {nil, [2]bool{false, false}},
		"rejected list": {[]term{{listMask: 1, action: config.Reject}, {action: config.Accept}}, [2]bool{true, false}},
		"accepted list": {[]term{{}, {listMask: 1, communities: tagged, action: config.Accept}}, [2]bool{false, true}},
		"rejected with tag": {
			[]term{{listMask: 1, communities: tagged, action: config.Reject}, {action: config.Accept}}, [2]bool{true, true},
		},
	} {
		policy := Policy{terms: test.terms}
		if actual := [2]bool{policy.MayAccept(0), policy.MayAccept(1)}; actual != test.expected {
			t.Errorf("%s: MayAccept is %v, expected %v", name, actual, test.expected)
		}
	}
}
