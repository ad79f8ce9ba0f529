package replication

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"nsfr/internal/chassis/cardlink"
	"nsfr/internal/platform/tcp"
	"nsfr/internal/processor/session"
)

// inputReportInterval is the least time between two acknowledgements with Inputs.
const inputReportInterval = retentionInterval / 2

// followCard starts to read the input of a held session from its card, where the stream's input ends.
func (f *follower) followCard(ctx context.Context, payload []byte) error {
	id, _, err := splitConnectionID(payload)
	held := f.sessions[id]
	if held == nil {
		return err
	}
	f.importers.Wait()
	ctx, cancel := context.WithCancel(ctx)
	done := make(chan struct{})
	held.stopFollowing = func() { cancel(); <-done }
	go func() {
		defer close(done)
		if err := f.readCardInput(ctx, held); ctx.Err() == nil {
			f.recordFailure(id, err)
		}
	}()
	return nil
}

func (f *follower) readCardInput(ctx context.Context, held *HeldSession) error {
	request := cardlink.RelayRequest{Epoch: f.epoch, Neighbor: held.Neighbor, Action: cardlink.RelayFollow, ID: held.ID, InputOffset: held.Input.Offset}
	relay, err := cardlink.DialRelay(ctx, f.standby.Endpoint, held.Card, request)
	if err != nil {
		return err
	}
	defer relay.Close()
	defer context.AfterFunc(ctx, func() { _ = relay.SetReadDeadline(time.Now()) })()
	buffer := tcp.NewReadBuffer()
	defer buffer.Release()
	for ctx.Err() == nil {
		space := buffer.GetFreeSpace()
		byteCount, err := relay.Read(space)
		if err != nil || len(space) == 0 {
			return cmp.Or(err, fmt.Errorf("the message at offset %d ends the connection", held.Input.Offset))
		}
		buffer.Discard(held.Input.Replay(buffer.Extend(byteCount), held.Stream))
		f.failuresMutex.Lock()
		f.inputs[held.ID] = held.Input
		f.failuresMutex.Unlock()
	}
	return ctx.Err()
}

// takeInputs returns the states that the cards' input has reached since the last report.
func (f *follower) takeInputs() (inputs map[cardlink.ConnectionID]session.InputState) {
	f.failuresMutex.Lock()
	defer f.failuresMutex.Unlock()
	if time.Since(f.inputReportTime) >= inputReportInterval {
		inputs, f.inputs, f.inputReportTime = f.inputs, map[cardlink.ConnectionID]session.InputState{}, time.Now()
	}
	return inputs
}

func (h *HeldSession) closeCardInput() {
	if h.stopFollowing != nil {
		h.stopFollowing()
		h.stopFollowing = nil
	}
}
