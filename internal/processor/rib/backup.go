package rib

import (
	"cmp"

	"nsfr/internal/wire/route"
)

// getLink returns the same ID for the next hops that fail together with one carrier: their base port, or else port itself.
func (t *topology) getLink(port route.PortID) route.PortID {
	return cmp.Or(t.getPort(port).BasePort, port)
}

// selectBackup returns the best candidate that avoids port, or nil. If that one shares the link of port, the best
// one on another link replaces it, unless its next hop is recursive: a card does not use that as the backup of a port.
func (t *topology) selectBackup(process *decisionProcess, port route.PortID) *candidate {
	process.ExcludedPort = port
	backup, link := process.SelectBest(), t.getLink(port)
	if backup == nil || t.getLink(backup.Port) != link {
		return backup
	}
	for index := range process.Candidates {
		process.Candidates[index].Link = t.getLink(process.Candidates[index].Port)
	}
	process.ExcludedLink = link
	other := process.SelectBest()
	process.ExcludedLink = route.NoPort
	if other == nil || other.Port.IsRecursive() || other.Port == route.DiscardPort {
		return backup
	}
	return other
}
