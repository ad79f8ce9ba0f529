package runner

import (
	"context"
	"sync"

	"nsfr/internal/api"
	"nsfr/internal/chassis/fabric"
)

// Summary is one router's row in "nsfr lab status".
type Summary struct {
	Router string `json:"router"`
	// State is "ready", "not ready", "recovering", "no standby" or "no active processor".
	State            string       `json:"state"`
	Epoch            fabric.Epoch `json:"epoch"`
	EstablishedCount int          `json:"established_count"`
	SessionCount     int          `json:"session_count"`
	PrefixCount      int          `json:"prefix_count"`
	Usage            Usage        `json:"usage"`
	// Faults lists the faults that have not healed.
	Faults     []string `json:"faults"`
	ConfigPath string   `json:"config_path"`
}

// GetSummaries returns the state of each router of this machine.
func (l *Lab) GetSummaries(ctx context.Context) []Summary {
	summaries := make([]Summary, len(l.Routers))
	var group sync.WaitGroup
	for index, router := range l.Routers {
		group.Go(func() { summaries[index] = router.getSummary(ctx) })
	}
	group.Wait()
	return summaries
}

func (r *Router) getSummary(ctx context.Context) Summary {
	summary := Summary{
		Router: r.Name, SessionCount: len(r.configs.committed.Load().Neighbors), Usage: r.MeasureUsage(), ConfigPath: r.GetConfigPath(),
	}
	status, err := r.GetStatus(ctx)
	switch recovery := status.Redundancy.Recovery; {
	case err != nil:
		summary.State = "no active processor"
	case recovery == nil || recovery.InProgress:
		summary.State = "recovering"
	case !status.Redundancy.StandbySynchronized:
		summary.State = "no standby"
	case !status.Redundancy.Ready:
		summary.State = "not ready"
	default:
		summary.State = "ready"
	}
	summary.Epoch = status.Redundancy.Epoch
	for _, session := range status.BGP.Neighbors {
		if session.State == api.StateEstablished {
			summary.EstablishedCount++
		}
	}
	for _, table := range status.BGP.Tables {
		summary.PrefixCount += table.PrefixCount
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, lasting := range r.injections {
		summary.Faults = append(summary.Faults, lasting.Kind+" "+string(lasting.Target.WithRouters(r.Router)))
	}
	return summary
}
