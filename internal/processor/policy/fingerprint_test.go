package policy

import (
	"testing"

	"nsfr/internal/config"
)

func TestSelectionFingerprintIgnoresOnlyChangesOfCommunities(t *testing.T) {
	tags, accept := []config.Community{1}, config.Term{Action: config.Accept}
	manyTags := make([]config.Community, MaxIgnoredAddedSize/4+1)
	for index := range manyTags {
		manyTags[index] = config.Community(index + 1)
	}
	for name, test := range map[string]struct {
		first   config.Term
		isEqual bool
	}{
		"addition":         {config.Term{Set: config.Set{AddCommunities: tags}}, true},
		"with a condition": {config.Term{Match: config.Match{ASPath: "_1_"}, Set: config.Set{AddCommunities: tags}}, true},
		"large addition":   {config.Term{Set: config.Set{AddCommunities: manyTags}}, false},
		"local preference": {config.Term{Set: config.Set{AddCommunities: tags, LocalPreference: new(uint32(1))}}, false},
		"prepending":       {config.Term{Set: config.Set{AddCommunities: tags, Prepend: 1}}, false},
		"action":           {config.Term{Set: config.Set{AddCommunities: tags}, Action: config.Reject}, false},
	} {
		library, err := Compile(&config.Router{Policies: map[string]config.Policy{"old": {accept}, "new": {test.first, accept}}}, nil)
		if err != nil {
			t.Fatal(err)
		}
		previous, changed := library.GetPolicy("old"), library.GetPolicy("new")
		if isEqual := previous.GetSelectionFingerprint() == changed.GetSelectionFingerprint(); isEqual != test.isEqual {
			t.Errorf("%s: the equality of the selection fingerprints is %t, expected %t", name, isEqual, test.isEqual)
		}
		if previous.GetFingerprint() == changed.GetFingerprint() {
			t.Errorf("%s: the fingerprint has not changed", name)
		}
	}
}
