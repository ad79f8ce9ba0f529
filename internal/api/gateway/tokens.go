package gateway

import (
	"context"
	"errors"
	"time"

	"nsfr/internal/api"
	"nsfr/internal/chassis/consensus"
	"nsfr/internal/chassis/fabric"
	"nsfr/internal/platform/wait"
)

const (
	// cardQueryDelay is how long only the processors are asked for the current settings.
	cardQueryDelay = 50 * time.Millisecond
	// cancellationDelay lets the slower processes answer, because cancelling a request closes a reusable connection.
	cancellationDelay = 100 * time.Millisecond
)

// GetCachedSettings implements api.TokenSource.
func (g *gateway) GetCachedSettings() api.ManagementSettings { return *g.settings.Load() }

// GetCurrentSettings implements api.TokenSource. Either processor can supply them. Without one, the cached
// settings are current if so many cards vote for their revision that no majority has stored a later one.
func (g *gateway) GetCurrentSettings(ctx context.Context) (api.ManagementSettings, error) {
	requestContext, cancelRequests := context.WithCancel(g.ctx)
	defer func() { time.AfterFunc(cancellationDelay, cancelRequests) }()
	ctx, endSearch := context.WithCancel(ctx)
	defer endSearch()
	results := make(chan api.ManagementSettings, fabric.ProcessorCount+1)
	for slot := range fabric.ProcessorCount {
		go func() {
			for ctx.Err() == nil {
				if settings, err := g.client.GetCurrentSettings(requestContext, slot); err == nil && settings.Revision != 0 {
					results <- settings
					return
				}
				_ = wait.Sleep(ctx, redialDelay) // The loop ends with ctx.
			}
		}()
	}
	go func() {
		for wait.Sleep(ctx, cardQueryDelay) == nil {
			if cached := g.GetCachedSettings(); g.isLatestRevision(requestContext, cached.Revision) {
				results <- cached
				return
			}
			_ = wait.Sleep(ctx, redialDelay)
		}
	}()
	select {
	case settings := <-results:
		return settings, nil
	case <-ctx.Done():
		return api.ManagementSettings{}, errors.New("no processor is active, and too few cards confirm the saved tokens")
	}
}

// isLatestRevision reports whether the cards that vote for revision intersect every majority.
func (g *gateway) isLatestRevision(ctx context.Context, revision uint64) bool {
	cardCount := g.client.CardCount()
	answers := make(chan bool, cardCount)
	for slot := range cardCount {
		go func() {
			status, err := g.client.GetCardStatus(ctx, slot)
			answers <- err == nil && status.VotedRevision == revision
		}()
	}
	missingCount := consensus.GetQuorums(fabric.ProcessorCount + cardCount).Learning
	for index := 0; index < cardCount && missingCount > 0; index++ {
		if <-answers {
			missingCount--
		}
	}
	return missingCount == 0
}
