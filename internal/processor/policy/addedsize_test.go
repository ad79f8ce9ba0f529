package policy

import (
	"slices"
	"testing"

	"nsfr/internal/config"
	"nsfr/internal/wire/bgp"
)

func TestAddedSizeExcludesDuplicatesAndRemovals(t *testing.T) {
	var repeated, replaced, distinct []*changes
	var first, previous []config.LargeCommunity
	for termIndex := range uint32(55) {
		var added []config.LargeCommunity
		for index := range uint32(100) {
			added = append(added, config.LargeCommunity{64500, termIndex, index})
		}
		if termIndex == 0 {
			first = added
		}
		appendChanges := func(list *[]*changes, additions, removals []config.LargeCommunity) {
			compiled := compileChanges(config.Set{AddLargeCommunities: additions, RemoveLargeCommunities: removals})
			*list = append(*list, &compiled)
		}
		appendChanges(&repeated, first, nil)
		appendChanges(&replaced, added, previous)
		appendChanges(&distinct, added, nil)
		previous = added
	}
	var results []bool
	for _, matched := range [][]*changes{repeated, replaced, distinct} {
		evaluator := Evaluator{matchedChanges: matched}
		results = append(results, evaluator.ExceedsAddedSize(&bgp.Attributes{}, config.MaximumAddedSize))
	}
	if expected := []bool{false, false, true}; !slices.Equal(results, expected) {
		t.Errorf("ExceedsAddedSize of repeated, replaced and distinct additions is %v, expected %v", results, expected)
	}
}
