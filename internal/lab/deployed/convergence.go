package deployed

import (
	"context"
	"errors"
	"fmt"
	"time"

	"nsfr/internal/api"
	"nsfr/internal/platform/wait"
)

const (
	// quietPeriod is how long no neighbor may have got an UPDATE.
	quietPeriod       = time.Second
	quietPollInterval = 100 * time.Millisecond
)

// WaitUntilQuiet returns when all routers have been ready, with all sessions and links, and have sent no UPDATE for quietPeriod.
func (n *Network) WaitUntilQuiet(ctx context.Context) error {
	since := time.Now()
	return wait.Poll(ctx, quietPollInterval, func() error {
		if err := n.checkQuiet(ctx, since); err != nil {
			since = time.Now()
			return err
		}
		if time.Since(since) < quietPeriod {
			return fmt.Errorf("the network has been quiet for less than %s", quietPeriod)
		}
		return nil
	})
}

func (n *Network) checkQuiet(ctx context.Context, since time.Time) error {
	for _, checked := range n.neighbors {
		switch status := checked.speaker.GetStatus(); {
		case !status.Synchronized || status.StaleCount > 0 || !n.probes.IsBFDUp(checked.index):
			return fmt.Errorf("neighbor %s lacks BFD, its session or a table", checked.Name)
		case status.BacklogCount > 0 || status.UnacknowledgedBytes > 0 || status.LastUpdateAt.After(since):
			return fmt.Errorf("neighbor %s is exchanging UPDATEs", checked.Name)
		}
	}
	for _, checked := range n.routers {
		if err := checked.checkConverged(ctx); err != nil {
			return fmt.Errorf("router %s: %w", checked.Name, err)
		}
	}
	return nil
}

func (r *router) checkConverged(ctx context.Context) error {
	if _, err := r.GetReadyStatus(ctx); err != nil {
		return err
	}
	summary, summaryErr := r.Client.GetBGPSummary(ctx)
	database, databaseErr := r.Client.GetOwnLSPs(ctx)
	if err := errors.Join(summaryErr, databaseErr); err != nil {
		return err
	}
	for _, session := range summary.Neighbors {
		if session.State != api.StateEstablished {
			return fmt.Errorf("the session with %s is in state %s: %s", session.Description, session.State, session.StateReason)
		}
	}
	for _, lsp := range database.LSPs {
		if lsp.Overload {
			return fmt.Errorf("LSP %s has the overload bit", lsp.ID)
		}
	}
	adjacencies, err := r.listAdjacencies(ctx)
	for _, adjacency := range adjacencies {
		if adjacency.State != "Up" || adjacency.AwaitsBFD {
			return fmt.Errorf("the adjacency on %s is not in use: %s", adjacency.Port, adjacency.Reason)
		}
	}
	return err
}

func (r *router) listAdjacencies(ctx context.Context) (adjacencies []api.ISISAdjacency, err error) {
	for slot := range r.Client.CardCount() {
		card, err := r.Client.GetCardStatus(ctx, slot)
		if err != nil {
			return nil, fmt.Errorf("ask card %d of %s: %w", slot, r.Name, err)
		}
		adjacencies = append(adjacencies, card.ISISAdjacencies...)
	}
	return adjacencies, nil
}
