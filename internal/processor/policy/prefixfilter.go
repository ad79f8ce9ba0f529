package policy

import "nsfr/internal/config"

// MayAccept reports false if the policy rejects every route whose prefix has listMask, whatever its attributes.
func (p *Policy) MayAccept(listMask uint64) bool {
	for index := range p.terms {
		term := &p.terms[index]
		matchesAllAttributes := term.pattern == nil && term.communities.isEmpty() && term.largeCommunities.isEmpty()
		switch {
		case term.listMask&^listMask != 0:
		case term.action == config.Accept:
			return true
		case term.action == config.Reject && matchesAllAttributes:
			return false
		}
	}
	return false
}
