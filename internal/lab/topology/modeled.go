package topology

import (
	"fmt"
	"reflect"
	"slices"

	"nsfr/internal/config"
)

// CheckModeled refuses the policy features that the checker's model lacks, because it would judge a correct router wrong.
func CheckModeled(router *config.Router) error {
	const advice = "which the lab's checker does not model"
	for name, terms := range router.Policies {
		if index := slices.IndexFunc(terms, isUnmodeled); index >= 0 {
			return fmt.Errorf("policies.%s[%d] has a condition, a change or a community range %s", name, index, advice)
		}
	}
	for _, neighbor := range router.Neighbors {
		if neighbor.PrefixList != "" || neighbor.LocalAS != 0 || neighbor.Role != 0 ||
			neighbor.DefaultOriginate != nil || neighbor.RemovePrivateAS != nil {
			return fmt.Errorf("neighbor %s has prefix_list, local_as, role, default_originate or remove_private_as, %s", neighbor.Address,
				advice)
		}
	}
	return nil
}

func isUnmodeled(term config.Term) bool {
	match, set := &term.Match, &term.Set
	modeled := config.Term{
		Name: term.Name, Action: term.Action,
		Match: config.Match{
			PrefixList: match.PrefixList, ASPath: match.ASPath, Communities: match.Communities, LargeCommunities: match.LargeCommunities,
		},
		Set: config.Set{
			LocalPreference: set.LocalPreference, MED: set.MED, Prepend: set.Prepend,
			AddCommunities: set.AddCommunities, RemoveCommunities: set.RemoveCommunities,
			AddLargeCommunities: set.AddLargeCommunities, RemoveLargeCommunities: set.RemoveLargeCommunities,
		},
	}
	return !reflect.DeepEqual(term, modeled) || containsRange(slices.Concat(match.Communities, set.RemoveCommunities)) ||
		containsRange(slices.Concat(match.LargeCommunities, set.RemoveLargeCommunities))
}

func containsRange[T config.AnyCommunity](communities []T) bool {
	return slices.ContainsFunc(communities, func(community T) bool {
		_, isExact := community.GetRange().GetFirst()
		return !isExact
	})
}
