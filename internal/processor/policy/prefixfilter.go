package policy

import "nsfr/internal/config"

// MayAccept reports false if an export policy rejects every route whose prefix has listMask, whatever its attributes.
func (p *Policy) MayAccept(listMask uint64) bool {
	if p.OriginatesDefault(listMask) {
		return true
	}
	for index := range p.terms {
		term := &p.terms[index]
		matchesAllAttributes := term.pattern == nil && term.further == nil && term.communities.isEmpty() && term.largeCommunities.isEmpty()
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
