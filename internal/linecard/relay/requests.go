package relay

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"slices"
	"time"

	"nsfr/internal/chassis/cardlink"
	"nsfr/internal/chassis/fabric"
	"nsfr/internal/platform/wait"
)

// grantTimeout bounds the wait for a request's epoch and neighbor, which
// reach the card on other connections than the request.
const grantTimeout = 5 * time.Second

// Serve is the fabric.Handler of fabric.ServiceRelay.
func (r *Relay) Serve(processorSide net.Conn, from fabric.Member) {
	request, err := cardlink.ReadRelayRequest(processorSide)
	switch {
	case err != nil:
	case request.Epoch.Holder() != from:
		r.rejectedCount.Add(1)
		err = fmt.Errorf("epoch %s does not belong to %s", request.Epoch, from)
	case request.Action == cardlink.RelayOpen:
		err = r.serveOpen(processorSide, request)
	case request.Action == cardlink.RelayContinue:
		err = r.serveContinue(processorSide, request)
	case request.Action == cardlink.RelayTerminate:
		err = r.serveTerminate(processorSide, request)
	case request.Action == cardlink.RelayInspect:
		err = r.serveInspect(processorSide, request)
	case request.Action == cardlink.RelayResume:
		err = r.serveResume(processorSide, request)
	case request.Action == cardlink.RelayReadInput:
		err = r.serveReadInput(processorSide, request)
	case request.Action == cardlink.RelayReadWithdrawals:
		err = r.serveReadWithdrawals(processorSide, request)
	default:
		err = fmt.Errorf("unknown action %d", request.Action)
	}
	if err != nil {
		r.logger.Debug("relay request refused", "processor", from, "neighbor", request.Neighbor, "error", err)
		_ = cardlink.AnswerRelayRequest(processorSide, cardlink.RelayStatus{}, err)
		_ = processorSide.Close()
	}
}

// runWhenGranted calls attempt, with mutex held, after each change of the relay
// until it is done or fails. isGranted tells it whether the request's epoch is live.
func (r *Relay) runWhenGranted(request cardlink.RelayRequest, attempt func(isGranted bool) (isDone bool, err error)) error {
	timeout, cancel := wait.WithRunningTimeout(context.Background(), grantTimeout)
	defer cancel()
	for {
		var isDone bool
		var err error
		r.mutex.Lock()
		current, changed := r.term, r.changed
		if request.Epoch.Compare(current.epoch) >= 0 {
			isDone, err = attempt(request.Epoch == current.epoch && current.isLive)
		}
		r.mutex.Unlock()

		if isDone || err != nil {
			return err
		}
		if request.Epoch.Compare(current.epoch) < 0 {
			r.rejectedCount.Add(1)
			return fmt.Errorf("epoch %s is fenced, the granted epoch is %s", request.Epoch, current.epoch)
		}
		select {
		case <-changed:
		case <-timeout.Done():
			return fmt.Errorf("card cannot serve neighbor %s in epoch %s after %s", request.Neighbor, request.Epoch, grantTimeout)
		}
	}
}

// findConnection requires mutex.
func (r *Relay) findConnection(request cardlink.RelayRequest) (*connection, error) {
	if c := r.connections[request.ID]; c != nil && c.neighbor.Address == request.Neighbor {
		return c, nil
	}
	return nil, fmt.Errorf("card has no connection %d to %s", request.ID, request.Neighbor)
}

func (r *Relay) serveContinue(processorSide net.Conn, request cardlink.RelayRequest) error {
	next := newAttachment(processorSide)
	return r.serveAttachment(next, request, func(c *connection) (cardlink.RelayStatus, []byte, error) {
		return c.continueWith(next, request.Epoch, request.InputOffset)
	})
}

// serveAttachment relays a connection over next. attach returns the answer and the input that follows it.
func (r *Relay) serveAttachment(next *attachment, request cardlink.RelayRequest, attach func(*connection) (cardlink.RelayStatus, []byte, error)) error {
	var c *connection
	var status cardlink.RelayStatus
	var input []byte
	err := r.runWhenGranted(request, func(isGranted bool) (isDone bool, err error) {
		if !isGranted {
			return false, nil
		}
		if c, err = r.findConnection(request); err == nil {
			status, input, err = attach(c)
		}
		return true, err
	})
	if err != nil {
		return err
	}
	// A failed write also fails the next read of relayOutput, which detaches c.
	var answer bytes.Buffer
	_ = cardlink.AnswerRelayRequest(&answer, status, nil)
	go c.relayOutput(next)
	_, _ = next.Write(append(answer.Bytes(), input...))
	close(next.ready)
	return nil
}

func (r *Relay) serveTerminate(processorSide net.Conn, request cardlink.RelayRequest) error {
	err := r.runWhenGranted(request, func(isGranted bool) (bool, error) {
		if !isGranted {
			return false, nil
		}
		c, err := r.findConnection(request)
		if err == nil && c.beginTermination(request.Notification) {
			go c.finishTermination(request.Notification)
		}
		return true, err
	})
	if err != nil {
		return err
	}
	_ = cardlink.AnswerRelayRequest(processorSide, cardlink.RelayStatus{}, nil)
	return processorSide.Close()
}

// Retain keeps the input of the named connections from their offsets, and that
// of no other. It returns their states. A processor calls it only after it has
// continued the connections that it can, so the remaining ones are reset.
func (r *Relay) Retain(epoch fabric.Epoch, inputOffsets map[cardlink.ConnectionID]uint64, unprotected ...cardlink.ConnectionID) (statuses []cardlink.RelayStatus) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if epoch != r.term.epoch {
		return nil
	}
	for id, c := range r.connections {
		c.abortIfLeftBehind(epoch)
		c.mutex.Lock()
		c.finishHandover()
		c.isUnprotected = slices.Contains(unprotected, id)
		capacity := c.input.retained.Cap()
		if offset, isNamed := inputOffsets[id]; !isNamed {
			c.input.stopRetaining()
		} else if c.input.retainFrom(offset); !c.isEnding {
			statuses = append(statuses, c.getStatus())
		}
		if c.input.retained.Cap() < capacity && capacity > maxSpareSize {
			r.releaser.AddGarbage(capacity)
		}
		c.endIfOrphaned()
		c.mutex.Unlock()
	}
	r.releaseEndedInput(inputOffsets)
	return statuses
}
