package session

import (
	"net/netip"
	"time"

	"nsfr/internal/chassis/fabric"
	"nsfr/internal/chassis/fib"
	"nsfr/internal/processor/recovery"
	"nsfr/internal/wire/route"
)

const (
	simulatedPrefixCount = 4
	simulatedRouterLimit = 4
	simulatedGracePeriod = 120 * time.Second
	recoveryStepInterval = 500 * time.Millisecond
)

// prefixSet has simulatedPrefixCount bits for each originating router.
type prefixSet uint16

func getOriginPrefixes(routerIndex int) prefixSet {
	return (1<<simulatedPrefixCount - 1) << (simulatedPrefixCount * routerIndex)
}

// simulatedRouter joins the real session machines, recovery machine and card
// replica as package processor does. Its RIB is a model: a router exports its own
// prefixes and those that a neighbor originates, and installs every path.
type simulatedRouter struct {
	*simulatedNetwork
	index      int
	originated prefixSet
	ports      []*simulatedPort
	card       *fib.Replica

	// recovery is nil while no processor is active.
	recovery    *recovery.Machine
	isRecovered bool
}

func (r *simulatedRouter) getAddress() netip.Addr {
	return netip.AddrFrom4([4]byte{192, 0, 2, byte(1 + r.index)})
}

// crash loses the processor, and starts the next one after outage.
func (r *simulatedRouter) crash(outage time.Duration) {
	if r.recovery == nil {
		return
	}
	r.Trace("processor crash", r.index, outage)
	if !r.isRecovered {
		r.Trace("crash during recovery", r.index)
	}
	r.recovery = nil
	for _, port := range r.ports {
		for _, socket := range port.sockets {
			socket.close(nil)
		}
		port.machine, port.sockets = nil, nil
	}
	r.card.StartRecoveryDeadlines(r.GetWallTime().Add(simulatedGracePeriod))
	r.scheduleCardExpiry(r.GetWallTime().Add(simulatedGracePeriod))
	r.Schedule(outage, r.takeOver)
}

func (r *simulatedRouter) scheduleCardExpiry(deadline time.Time) {
	r.Schedule(deadline.Sub(r.GetWallTime())+time.Millisecond, func() {
		if r.recovery == nil && r.card.Expire(r.GetWallTime()) > 0 {
			r.Trace("expiry on a card without a processor", r.index)
		}
	})
}

func (r *simulatedRouter) takeOver() {
	r.Trace("takeover", r.index)
	directory := r.card.GetDirectory()
	r.card.Rebase(fib.Position{Epoch: fabric.Epoch{Counter: r.card.GetStatus().Position.Epoch.Counter + 1}}, directory)
	var pending []recovery.Pending
	for _, port := range r.ports {
		if port.adopt(directory.Neighbors[port.source].Families[route.IPv4]); port.wasUp {
			pending = append(pending, recovery.Pending{Source: port.source, Deadline: port.replicated.RecoveryDeadline.Time})
		}
	}
	r.recovery, r.isRecovered = recovery.NewMachine(r.GetWallTime(), simulatedGracePeriod, pending), false
	for _, port := range r.ports {
		port.startSession()
	}
	r.advancePeriodically(r.recovery)
}

func (r *simulatedRouter) advancePeriodically(current *recovery.Machine) {
	if r.recovery == current && !r.isRecovered {
		r.advance()
		r.Schedule(recoveryStepInterval, func() { r.advancePeriodically(current) })
	}
}

// advance follows every event: it steps recovery, programs the card and exports.
func (r *simulatedRouter) advance() {
	for !r.isRecovered {
		if hasSwept := r.stepRecovery(); !hasSwept {
			break
		}
	}
	for _, port := range r.ports {
		port.programCard()
	}
	for _, port := range r.ports {
		exported := r.originated
		for _, other := range r.ports {
			if other != port {
				exported |= other.routes &^ other.unresolved & getOriginPrefixes(other.remote.index)
			}
		}
		port.export(exported)
	}
}

func (r *simulatedRouter) stepRecovery() (hasSwept bool) {
	var observations []recovery.Observation
	for _, port := range r.ports {
		observations = append(observations, port.observe())
	}
	actions := r.recovery.Step(r.GetWallTime(), observations)
	for _, source := range actions.Expired {
		r.Trace("marker abandoned at the deadline", r.index, source)
		port := r.ports[source-1]
		port.removeRoutes(port.unresolved)
		port.isFinished, port.replicated.RecoveryDeadline = true, fib.Deadline{}
	}
	for _, source := range actions.EndOfRIB {
		r.ports[source-1].established.maySendEndOfRIB = true
	}
	r.isRecovered = actions.Complete
	return len(actions.Expired) > 0
}
