package linecard

import (
	"cmp"
	"fmt"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"nsfr/internal/chassis/cardlink"
	"nsfr/internal/chassis/fib"
	"nsfr/internal/linecard/bfd"
	"nsfr/internal/linecard/dataplane"
	"nsfr/internal/linecard/handover"
	"nsfr/internal/platform/collector"
	"nsfr/internal/platform/inherit"
	"nsfr/internal/platform/monotonic"
)

const (
	// successionTimeout ends a successor whose predecessor hangs.
	successionTimeout = 2 * (copyTimeout + settleTimeout)
	// cleanupDelay lets the API take its listener in the background.
	cleanupDelay = 3 * time.Second
)

// succession is the successor's side of a handover (handover.go). After an error the process must exit without
// closing the card, whose sockets still belong to the predecessor.
type succession struct {
	*card
	channel         handover.Channel
	state           *cardState
	startRelay      func()
	resumeListeners func()
}

// inheritCard returns once the predecessor has committed.
func inheritCard(options Options, startFastPath func(*card)) (*card, error) {
	reachStep(handover.NewStarted)
	channel, err := handover.OpenChannel(options.Predecessor)
	if err != nil {
		return nil, err
	}
	defer channel.Close()
	_ = channel.SetDeadline(time.Now().Add(successionTimeout)) // A failure shows in the first read.
	s, replica := &succession{channel: channel, resumeListeners: inherit.PauseListeners()}, fib.NewReplica()
	if _, err := channel.Accept(); err != nil {
		return nil, fmt.Errorf("handover: %w", err)
	}
	for _, step := range []func() error{
		func() error { return s.receiveFIB(replica) },
		func() error { return s.receiveState(options, replica) },
		s.receiveBFD,
	} {
		if err := channel.Reply(step()); err != nil {
			return nil, fmt.Errorf("handover: %w", err)
		}
	}
	// The predecessor's own deadline is earlier.
	_ = channel.SetDeadline(time.Now().Add(frozenTimeout))
	if _, err := handover.Receive[handoverCommit](channel); err != nil {
		return nil, fmt.Errorf("handover: the predecessor has not committed: %w", err)
	}
	startFastPath(s.card)
	_ = channel.Reply(nil) // A predecessor that has failed shows in the next read.
	reachStep(handover.NewCommitted)
	_ = channel.SetDeadline(time.Now().Add(frozenTimeout))
	if counters, err := handover.Receive[dataplane.Counters](channel); err == nil {
		s.plane.AddCounters(*counters)
	} else {
		s.logger.Warn("the predecessor has failed after its commit, so the packet counters start at zero", "error", err)
		if predecessor, findErr := os.FindProcess(s.state.pid); findErr == nil && os.IsTimeout(err) {
			_ = predecessor.Kill() // It hangs, and would forward with an outdated FIB.
		}
	}
	s.startSlowPath()
	options.OnSuccession()
	return s.card, nil
}

func (s *succession) receiveFIB(replica *fib.Replica) error {
	snapshot, err := fib.ReadSnapshot(s.channel)
	if err == nil {
		err = replica.Restore(snapshot)
	}
	reachStep(handover.NewBuilt)
	return err
}

func (s *succession) receiveState(options Options, replica *fib.Replica) error {
	for s.state == nil {
		update, err := handover.Receive[handoverUpdate](s.channel)
		if err != nil {
			return err
		}
		if s.state = update.state; s.state == nil {
			if err := s.channel.Reply(update.batches.ApplyTo(replica)); err != nil {
				return err
			}
		}
	}
	descriptors, err := s.channel.ReceiveDescriptors()
	if err != nil {
		return err
	}
	inherit.Add(descriptors)
	reachStep(handover.NewReceived)
	options.ConfigHistory, options.replica = s.state.node.History, replica
	if s.card, err = openCard(options); err != nil {
		return err
	}
	if err := s.openNode(options, s.state.node.View); err != nil {
		return err
	}
	s.setView(s.state.node.View)
	if err := s.server.Import(&s.state.server); err != nil {
		return err
	}
	if s.startRelay, err = s.relay.Import(&s.state.relay); err != nil {
		return err
	}
	err = s.importPorts()
	reachStep(handover.NewImported)
	return err
}

// importPorts does the part of the control loop's work that forwarding needs.
func (s *succession) importPorts() error {
	state, settings := s.state, s.settings.Load()
	s.devices.Store(state.devices)
	s.links.states.Store(state.links)
	s.links.setPorts(settings, s.slot)
	s.availability, s.ports, s.portStates, s.circuits.byPort = state.availability, state.ports, state.portStates, state.circuits
	s.server.ReportPorts(state.portStates)
	for index, port := range s.ports {
		// checkSettled has made sure that the ports and their states match the settings.
		port.Port =
			settings.Ports[slices.IndexFunc(settings.Ports, func(p cardlink.Port) bool { return p.Name == state.portStates[index].Name })]
		for family := range port.paths {
			port.paths[family].failed = new(atomic.Bool)
		}
	}
	s.applied.devices, s.applied.links = state.devices, state.links
	s.plane.SetLocalAddresses(state.devices.LocalAddresses)
	s.applyAttachedHosts(settings)
	s.updateAvailability(true, monotonic.Now())
	if isComplete, err := s.plane.Import(&state.plane, listForwardingPorts(settings, s.ports, s.slot, state.devices)); !isComplete {
		return fmt.Errorf("open the ports: %w", cmp.Or(err, os.ErrNotExist))
	}
	for _, port := range s.ports {
		s.plane.SetPortDown(port.ID, port.getDownFamilies())
		if port.HasAdjacency() && !port.IsEthernet() { // The fast path reads their PDUs too.
			s.circuits.startTunnel.Do(func() { go s.serveTunnels() })
		}
	}
	return nil
}

func (s *succession) receiveBFD() error {
	sessions, err := handover.Receive[bfd.EngineState](s.channel)
	if err != nil {
		return err
	}
	for index, port := range s.ports {
		for family, discriminator := range s.state.discriminators[index] {
			if path := &port.paths[family]; discriminator != 0 {
				if path.session, err = s.engine.Inherit(sessions, discriminator, path.failed); err != nil {
					return err
				}
			}
		}
	}
	s.engine.Resume()
	reachStep(handover.NewReady)
	return nil
}

// startSlowPath takes the remaining sockets before any processor can change the settings.
func (s *succession) startSlowPath() {
	s.startRelay()
	s.updateControl()
	s.server.EndInheritedStream()
	s.resumeListeners()
	s.wakeup.Notify()
	time.AfterFunc(cleanupDelay, s.releaseInheritance)
	s.logger.Info("the card continues the work of its predecessor", "predecessor_pid", s.state.pid)
}

// releaseInheritance frees the messages of the handover, and any socket that only an earlier release uses.
func (c *card) releaseInheritance() {
	if names := inherit.CloseUnused(); len(names) > 0 {
		c.logger.Warn("closed the inherited sockets that the card does not use", "sockets", names)
	}
	collector.ReleaseGarbage()
}
