package processor

import (
	"context"
	"fmt"
	"net/netip"
	"time"

	"nsfr/internal/processor/replication"
	"nsfr/internal/processor/rib"
	"nsfr/internal/wire/route"
)

// lateInputTimeout is the time from the takeover for which End-of-RIB waits for the input of a late card.
const lateInputTimeout = 10 * time.Second

func (i inheritance) listLateInputs() map[netip.Addr]*rib.LateInput {
	inputs := map[netip.Addr]*rib.LateInput{}
	for address, continued := range i.continued {
		if continued.LateInput != nil {
			inputs[address] = continued.LateInput
		}
	}
	return inputs
}

// waitForLateCard precedes the export. The neighbors of a late card may have been sent the results of that card's input,
// even on a connection that has ended. So the stream waits for that input, and is then sent no older route than it has.
func (s *connectionStream) waitForLateCard(ctx context.Context) error {
	n := s.neighbor
	if s.isContinued && !n.continued.IsLate {
		return nil
	}
	hasWaited := s.isContinued
	for _, other := range n.active.getNeighbors() {
		if c := other.continued; c != nil && c.LateInput != nil && c.Card == s.relay.GetCard() {
			c.FinishLateInput(ctx)
			hasWaited = true
		}
	}
	if !hasWaited {
		return nil
	}
	if err := s.DiscardEncodedRoutes(ctx); err != nil || !s.isContinued {
		return err
	}
	watermarks, err := n.continued.ConfirmWatermarks(ctx)
	if err != nil {
		return fmt.Errorf("continue the connection of a late card: %w", err)
	}
	n.peer.ReportEndOfRIBSent(listEndOfRIBSent(watermarks))
	return nil
}

func listEndOfRIBSent(watermarks replication.Watermarks) (families route.FamilySet) {
	for family, watermark := range watermarks {
		families[family] = watermark.IsEndOfRIBSent
	}
	return families
}

// finishLateInput follows a sweep or flush of family. Until then, the entries that lost input explains stay on the cards.
func (n *neighbor) finishLateInput(family route.Family) {
	if n.continued != nil && n.continued.LateInput != nil {
		go func() {
			n.continued.FinishLateInput(n.active.ctx) // An End-of-RIB within that input does not end it.
			n.continued.LateInput.FinishFamilies(family)
		}()
	}
}

// allowEndOfRIBAfterLateInput takes effect once no prefix of family waits for the late input of another
// neighbor. The marker would make this one delete the routes of those prefixes that it has retained.
func (n *neighbor) allowEndOfRIBAfterLateInput(stream *rib.Stream, family route.Family) {
	var pending []<-chan struct{}
	for address, input := range n.active.takeover.lateInputs {
		if finished := input.GetFinished(family); finished != nil && address != n.address {
			pending = append(pending, finished)
		}
	}
	if len(pending) == 0 {
		stream.AllowEndOfRIB(family)
		return
	}
	if n.waitingStreams[family].Swap(stream) == stream { // A recovery repeats the call at each step.
		return
	}
	go func() {
		ctx, cancel := context.WithDeadline(n.active.ctx, n.active.takeover.startTime.Add(lateInputTimeout))
		defer cancel()
		for _, finished := range pending {
			select {
			case <-finished:
			case <-ctx.Done():
			}
		}
		if n.active.ctx.Err() == nil {
			stream.AllowEndOfRIB(family)
		}
	}()
}
