package linecard

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"nsfr/internal/chassis/cardlink"
	"nsfr/internal/chassis/redundancy"
	"nsfr/internal/linecard/dataplane"
	"nsfr/internal/linecard/handover"
	"nsfr/internal/linecard/relay"
	"nsfr/internal/platform/failpoint"
	"nsfr/internal/platform/inherit"
	"nsfr/internal/platform/kernelnet"
	"nsfr/internal/platform/wait"
	"nsfr/internal/wire/route"
)

// A card hands over to a successor process in four steps (journal/card-handover.md). succession.go has the other side.
//
//	step     old process                                    successor
//	copy     works, and sends the FIB and its changes       builds the FIB
//	freeze   stops its slow path, sends state and sockets   builds the ports
//	commit   forwards, and only transmits BFD               takes the BFD sessions
//	overlap  stops forwarding, tells its peers, exits       forwards and runs BFD, and then starts its slow path
//
// Invariant: until the commit, the successor reads no packet, and the old process only holds locks. So the old process
// can go on after any failure with nothing lost. It stops once the successor forwards, so one of them does at every instant.
const (
	copyTimeout = 30 * time.Second
	// The successor has caught up when the batches of one round are below maxFrozenBatchSize, or after maxCatchUpCount rounds.
	maxFrozenBatchSize, maxCatchUpCount = 64 << 10, 20
	// settleTimeout bounds the wait for a moment at which the card has no work in progress.
	settleTimeout, settleRetryInterval = 10 * time.Second, 100 * time.Millisecond
	// drainTimeout and frozenTimeout together leave a third of cardlink.CutOffTimeout for the resumption of the relays.
	drainTimeout, frozenTimeout = time.Second, time.Second
)

// handoverUpdate has batches, or else the state, which the descriptors follow.
type handoverUpdate struct {
	batches cardlink.Batches
	state   *cardState
}

// cardState is all that a card owns, except for its routes, sockets, BFD sessions and packet counters.
type cardState struct {
	pid          int
	node         redundancy.Inheritance
	server       cardlink.ServerState
	relay        relay.State
	plane        dataplane.State
	devices      *kernelnet.Links
	links        *map[string]linkState
	availability availability
	ports        []*port
	portStates   []cardlink.PortState
	// discriminators names the BFD session of each path of ports, or is 0.
	discriminators [][route.FamilyCount]uint32
	circuits       map[route.PortID]*circuit
}

// handoverCommit makes the successor the card. The final counters follow it.
type handoverCommit struct{}

// unsettledError is a state of the card that passes by itself.
type unsettledError struct{ error }

// HandOver implements api.CardUpgrader. After a nil result the card is frozen, and Run returns.
func (c *card) HandOver(ctx context.Context) error {
	if c.startSuccessor == nil {
		return errors.New("no supervisor has started this card")
	} else if !c.handoverMutex.TryLock() {
		return errors.New("a handover is in progress, or the card is stopping")
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(c.lifetime, cancel)()
	if err := c.handOver(ctx); err != nil {
		c.handoverMutex.Unlock()
		c.logger.Warn("handover abandoned, the card goes on", "reason", err)
		return err
	}
	close(c.handedOver)
	return nil
}

// attempt is the old process's side of one handover.
type attempt struct {
	*card
	channel   handover.Channel
	successor *os.Process
	transfer  *cardlink.Transfer
	// resumptions undo the suspension, last first.
	resumptions []func()
}

func (c *card) handOver(ctx context.Context) (err error) {
	a, startTime := &attempt{card: c}, time.Now()
	if a.transfer, err = c.server.BeginTransfer(); err != nil {
		return err
	}
	channel, other, err := handover.NewChannel()
	if err == nil {
		a.channel = channel
		a.successor, err = c.startSuccessor(other)
		other.Close()
		defer channel.Close()
	}
	if err == nil {
		defer context.AfterFunc(ctx, func() { channel.CloseRead() })() //nolint:errcheck // It ends the wait for a reply.
		c.logger.Info("handover started", "successor_pid", a.successor.Pid)
		err = a.run(ctx, startTime)
	}
	if err != nil {
		if a.successor != nil {
			_ = a.successor.Kill() // It may have exited.
		}
		a.resume()
		a.transfer.End()
	}
	return err
}

func (a *attempt) run(ctx context.Context, startTime time.Time) error {
	reachStep(handover.OldStarted)
	if err := a.copyFIB(); err != nil {
		return err
	}
	var freezeTime time.Time
	for deadline := time.Now().Add(settleTimeout); ; {
		if err := a.catchUp(); err != nil {
			return err
		}
		freezeTime = time.Now()
		err := a.freezeAndExport(ctx)
		if err == nil {
			break
		} else if !errors.As(err, new(unsettledError)) || time.Now().After(deadline) {
			return err
		}
		a.resume()
		if err := wait.Sleep(ctx, settleRetryInterval); err != nil {
			return err
		}
	}
	if err := a.sendBFD(); err != nil {
		return err
	}
	reachStep(handover.OldCommit)
	if err := cmp.Or(ctx.Err(), handover.Send(a.channel, &handoverCommit{})); err != nil {
		return err
	}
	overlapTime := time.Now()
	_ = a.channel.SetDeadline(overlapTime.Add(frozenTimeout))
	_ = a.channel.AwaitReply() // The commit is final, whether or not the successor has started to forward.
	a.stopFastPath()
	<-a.stopped
	overlapDuration := time.Since(overlapTime)
	reachStep(handover.OldCommitted)
	a.transfer.Disconnect()
	a.node.AnnounceHandover()
	_ = a.channel.SetDeadline(time.Now().Add(frozenTimeout))
	_ = handover.Send(a.channel, new(a.plane.ExportCounters())) // A successor that has failed since is a crash of the card.
	a.logger.Info("handover committed", "successor_pid", a.successor.Pid, "duration", time.Since(startTime).String(),
		"slow_path_pause", time.Since(freezeTime).String(), "overlap", overlapDuration.String())
	return nil
}

// reachStep lets a test end or hold the process.
func reachStep(name string) {
	failpoint.CrashIfEnabled(name)
	failpoint.BlockWhileEnabled(name + "-blocks")
}

func (a *attempt) copyFIB() error {
	_ = a.channel.SetDeadline(time.Now().Add(copyTimeout)) // A failure shows in the first write.
	if _, err := a.channel.Offer(); err != nil {
		return err
	}
	return a.confirm(a.replica.WriteSnapshot(a.channel))
}

// confirm follows a request with the result sendErr. A successor that has failed gives the better reason.
func (a *attempt) confirm(sendErr error) error { return cmp.Or(a.channel.AwaitReply(), sendErr) }

func (a *attempt) catchUp() error {
	_ = a.channel.SetDeadline(time.Now().Add(copyTimeout))
	for range maxCatchUpCount {
		batches, err := a.transfer.TakeBatches()
		if err == nil {
			err = a.confirm(handover.Send(a.channel, &handoverUpdate{batches: batches}))
		}
		if err != nil || batches.GetSize() < maxFrozenBatchSize {
			return err
		}
	}
	return nil
}

func (a *attempt) resume() {
	for _, resume := range slices.Backward(a.resumptions) {
		resume()
	}
	a.resumptions = nil
}

// freezeAndExport stops the slow path, and has the successor import its state. It has sent nothing if the card is unsettled.
func (a *attempt) freezeAndExport(ctx context.Context) error {
	a.mutex.Lock()
	err := a.checkSettled()
	a.mutex.Unlock()
	if err != nil {
		return unsettledError{err}
	}
	a.resumptions = append(a.resumptions, inherit.PauseListeners())
	suspension, err := a.relay.Suspend()
	if err != nil {
		return unsettledError{err}
	}
	a.resumptions = append(a.resumptions, suspension.Resume)
	drainContext, cancel := context.WithTimeout(ctx, drainTimeout)
	defer cancel()
	if err := suspension.Drain(drainContext, a.transfer.RequestDrain); err != nil {
		return err
	}
	reachStep(handover.OldDrained)

	// This is the order in which the control loop, the node and the server call each other.
	a.mutex.Lock()
	a.resumptions = append(a.resumptions, a.mutex.Unlock, a.node.Freeze(), a.transfer.Freeze())
	a.circuits.mutex.Lock()
	thaw, err := suspension.Freeze()
	a.resumptions = append(a.resumptions, a.circuits.mutex.Unlock, thaw)
	inheritance, nodeErr := a.node.Export()
	if err = cmp.Or(err, nodeErr, a.checkSettled()); err != nil {
		return unsettledError{err}
	}
	_ = a.channel.SetDeadline(time.Now().Add(frozenTimeout))
	reachStep(handover.OldFrozen)
	return a.exportState(inheritance, suspension)
}

// checkSettled returns what the card is in the middle of, or nil. It requires mutex.
func (c *card) checkSettled() error {
	switch probes := c.plane.GetFabricStatus(); {
	case !c.availability.isInService():
		return fmt.Errorf("the card is out of service: %s", c.availability.reason)
	case probes.Cut&c.view.Load().Reachable != 0 || probes.Answering != 0:
		return errors.New("another card answers either packets or heartbeats, but not both")
	case c.applied.settings != c.settings.Load() || c.applied.devices != c.devices.Load() || c.applied.links != c.links.states.Load() ||
		c.applied.anchors != c.anchors.Load() || c.applied.isOutdated:
		return errors.New("the card is applying new settings")
	}
	return c.engine.CheckSettled()
}

func (a *attempt) exportState(inheritance redundancy.Inheritance, suspension *relay.Suspension) error {
	state := &cardState{
		pid:  os.Getpid(),
		node: inheritance, plane: a.plane.Export(), devices: a.applied.devices, links: a.applied.links, availability: a.availability,
		ports: a.ports, portStates: a.portStates, circuits: a.circuits.byPort,
		discriminators: make([][route.FamilyCount]uint32, len(a.ports)),
	}
	for index, port := range a.ports {
		for family := range port.paths {
			if session := port.paths[family].session; session != nil {
				state.discriminators[index][family] = session.GetStatus().LocalDiscriminator
			}
		}
	}
	var sockets []inherit.Descriptor
	var serverErr, relayErr error
	state.server, serverErr = a.transfer.Export()
	state.relay, sockets, relayErr = suspension.Export()
	if err := cmp.Or(serverErr, relayErr); err != nil {
		return err
	}
	err := handover.Send(a.channel, &handoverUpdate{state: state})
	if err == nil {
		err = inherit.UseOffered(func(offered []inherit.Descriptor) error {
			return a.channel.SendDescriptors(append(offered, sockets...))
		})
	}
	return a.confirm(err)
}

// overlap returns once the successor's fast path runs.
func (a *attempt) sendBFD() error {
	a.resumptions = append(a.resumptions, a.engine.Resume)
	return a.confirm(handover.Send(a.channel, a.engine.Suspend()))
}
