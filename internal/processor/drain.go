package processor

import (
	"nsfr/internal/api"
	"nsfr/internal/config"
)

// drainsImport and drainsExport take a neighbor of c.
func (c *compiledConfig) drainsImport(configured *config.Neighbor) bool {
	isCovered := !c.Drain.IsZero() && c.Drain.CoversSession(configured, c.FindPort(configured.Port))
	// A drained router still prefers the exits that its loopback neighbors offer.
	return isCovered || c.Drain.Router && !configured.IsLoopback()
}

func (c *compiledConfig) drainsExport(configured *config.Neighbor) bool {
	return c.Drain.Router || c.drainsImport(configured)
}

// describeDrains returns the drained targets of current.
func (a *active) describeDrains(current *layout) []api.DrainedTarget {
	targets := api.ListDrainedTargets(current.config.Drain, current.config.Router)
	for index := range targets {
		targets[index].IsEvaluating = a.rib.IsEvaluatingCommit()
	}
	return targets
}
