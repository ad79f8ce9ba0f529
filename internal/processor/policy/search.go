package policy

// CanCreateMatch reports whether the terms of p may change a route that match rejects into one that it
// accepts. match is a result of CompileMatch. A removal cannot, because no condition on communities is negated.
func (p *Policy) CanCreateMatch(match *Policy) bool {
	searched := &match.terms[0]
	for index := range p.terms {
		changes := &p.terms[index].changes
		if changes.prependCount > 0 && (searched.pattern != nil || searched.further != nil) ||
			searched.communities.intersects(changes.standard.additions.elements) ||
			searched.largeCommunities.intersects(changes.large.additions.elements) ||
			searched.further != nil && !changes.extended.additions.isEmpty() {
			return true
		}
	}
	return false
}
