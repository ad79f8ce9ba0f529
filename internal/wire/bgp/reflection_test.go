package bgp

import (
	"bytes"
	"testing"
)

func TestEqualExceptReflection(t *testing.T) {
	longList := bytes.Repeat([]byte{0, 0, 0, 7}, 100)
	for name, test := range map[string]struct {
		edit     func(*Attributes)
		expected bool
	}{
		"nothing":           {func(*Attributes) {}, true},
		"ORIGINATOR_ID":     {func(a *Attributes) { a.SetOriginatorID(2) }, true},
		"long CLUSTER_LIST": {func(a *Attributes) { a.ClusterList = longList }, true},
		"both absent":       {func(a *Attributes) { a.Present.Remove(AttributeOriginatorID); a.ClusterList = nil }, true},
		"ORIGIN":            {func(a *Attributes) { a.Origin++ }, false},
		"MED":               {func(a *Attributes) { a.SetMED(0) }, false},
		"communities":       {func(a *Attributes) { a.Communities = longList }, false},
		"large communities": {func(a *Attributes) { a.LargeCommunities = longList[:12] }, false},
		"unknown attribute": {func(a *Attributes) { a.Unknown = []byte{FlagOptional | FlagTransitive, 99, 0} }, false},
	} {
		attributes := Attributes{ASPath: AppendASSequence(nil, 1, 2), ClusterList: longList[:4]}
		attributes.SetOriginatorID(1)
		original := attributes.Append(nil, true)
		test.edit(&attributes)
		if actual := EqualExceptReflection(original, attributes.Append(nil, true)); actual != test.expected {
			t.Errorf("EqualExceptReflection is %v after a change of %s, expected %v", actual, name, test.expected)
		}
	}
}
