package policy

import "nsfr/internal/wire/route"

// GetListMask returns the list mask of prefix.
func (p *Policy) GetListMask(prefix route.Prefix) uint64 {
	var mask uint64
	for index, list := range p.prefixLists {
		if list.Contains(prefix) {
			mask |= 1 << index
		}
	}
	return mask
}
