package processor

import (
	"net/netip"

	"nsfr/internal/config"
)

// sessionIndex holds what a takeover needs of each neighbor's config. The standby builds it with its layout, so that the
// takeover neither hashes settings nor searches the neighbors once for each neighbor.
type sessionIndex map[netip.Addr]indexedSession

type indexedSession struct {
	neighbor     *config.Neighbor
	settingsHash uint64
}

func newSessionIndex(router *config.Router) sessionIndex {
	index := make(sessionIndex, len(router.Neighbors))
	for position := range router.Neighbors {
		neighbor := &router.Neighbors[position]
		index[neighbor.Address] = indexedSession{neighbor, router.HashSessionSettings(neighbor)}
	}
	return index
}

// FindNeighbor is that of config.Router. It takes constant time in the config of a layout.
func (c compiledConfig) FindNeighbor(address netip.Addr) *config.Neighbor {
	if c.sessions == nil {
		return c.Router.FindNeighbor(address)
	}
	return c.sessions[address].neighbor
}

// HashSessionSettings is that of config.Router, for a neighbor of c.
func (c compiledConfig) HashSessionSettings(neighbor *config.Neighbor) uint64 {
	if c.sessions == nil {
		return c.Router.HashSessionSettings(neighbor)
	}
	return c.sessions[neighbor.Address].settingsHash
}
