package linecard

import (
	"cmp"
	"context"
	"log/slog"
	"maps"
	"sync/atomic"
	"time"

	"nsfr/internal/chassis/cardlink"
	"nsfr/internal/platform/linkstate"
	"nsfr/internal/platform/wait"
)

// linkCheckPause bounds the work that a stream of route changes on the host causes.
const linkCheckPause = 20 * time.Millisecond

// linkState is what the kernel knows about the link of a port.
type linkState struct {
	// reason is empty if the link is up.
	reason string
	// deviceIndex tells a TUN device, or the interface of a link-local endpoint, from an
	// earlier one of the same name. It is 0 if there is none.
	deviceIndex int
	// zone is the name of the link-local endpoints' interface when deviceIndex was read.
	zone string
}

// watchedPort is a port with the zone of its link-local endpoints, if it has any.
type watchedPort struct {
	cardlink.Port
	zone string
}

// linkWatcher follows the links of a card's ports, apart from the control loop
// because a query can wait for the kernel. A port without a state is up.
type linkWatcher struct {
	ports    atomic.Pointer[[]watchedPort]
	checkDue wait.Signal
	// states is keyed by port name, and is replaced when it changes.
	states atomic.Pointer[map[string]linkState]
}

func newLinkWatcher() *linkWatcher {
	w := &linkWatcher{checkDue: wait.NewSignal()}
	w.ports.Store(new([]watchedPort))
	w.states.Store(new(map[string]linkState))
	return w
}

// setPorts selects the ports of the card in slot that have a link. One on loopback has none, and
// package kernelnet follows those of the interfaces.
func (w *linkWatcher) setPorts(settings *cardlink.Settings, slot int) {
	zones := map[string]string{}
	for _, neighbor := range settings.Neighbors {
		zones[neighbor.Port] = cmp.Or(zones[neighbor.Port], neighbor.Transport.Local.Addr().Zone())
	}
	var ports []watchedPort
	for _, port := range settings.Ports {
		if port.Card == slot && !port.Disabled && !port.IsEthernet() && !port.IsLoopback && !port.Transport.Remote.Addr().IsLoopback() {
			ports = append(ports, watchedPort{port, cmp.Or(port.Transport.Local.Addr().Zone(), port.BFD.Transport.Local.Addr().Zone(), zones[port.Name])})
		}
	}
	w.ports.Store(&ports)
	w.checkDue.Notify()
}

// run calls onChange after each change of states, until ctx is done.
func (w *linkWatcher) run(ctx context.Context, logger *slog.Logger, onChange func()) error {
	subscription, err := linkstate.Subscribe()
	if err != nil {
		return err
	}
	defer subscription.Close()
	go subscription.Serve(w.checkDue.Notify)
	var retry <-chan time.Time
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-w.checkDue:
		case <-retry:
		}
		states, err := checkLinks(*w.ports.Load())
		if retry = nil; err != nil {
			logger.Warn("cannot read the state of the links, retrying", "interval", retryInterval, "error", err)
			retry = time.After(retryInterval)
		} else if !maps.Equal(states, *w.states.Load()) {
			w.states.Store(&states)
			onChange()
		}
		time.Sleep(linkCheckPause)
	}
}

func checkLinks(ports []watchedPort) (map[string]linkState, error) {
	if len(ports) == 0 {
		return nil, nil
	}
	snapshot, err := linkstate.TakeSnapshot()
	if err != nil {
		return nil, err
	}
	states := make(map[string]linkState, len(ports))
	for _, port := range ports {
		var state linkState
		if port.TUN != "" {
			state.deviceIndex, state.reason = snapshot.CheckDevice(port.TUN)
		} else {
			state.zone = port.zone
			state.deviceIndex, _ = snapshot.CheckDevice(port.zone)
			state.reason = snapshot.CheckPath(port.Transport.Local.Addr(), port.Transport.Remote.Addr())
		}
		states[port.Name] = state
	}
	return states, nil
}
