// Package kernelnet keeps the kernel's side of a card's Ethernet interfaces: addresses, MTU, ARP and
// Neighbor Discovery. The kernel delivers the packets to the router's own addresses, and a rule makes it
// discard all others, which the card forwards from its packet sockets.
//
//	Manager.SetInterfaces --+                  +--> Options.OnLinks      (devices, carrier, local addresses)
//	netlink events ---------+--> Manager.Run --+--> Options.OnNeighbors  (MAC addresses)
//
// The kernel is the only copy of this state. An event only tells the manager to read it again, and the manager
// changes only what differs, so neither a lost event nor a restart of the process disturbs a working interface.
// The loss of a carrier alone is reported from the event itself (carrier.go).
//
// It needs CAP_NET_ADMIN in the network namespace, and Linux 5.16 for managed neighbor entries.
package kernelnet

import (
	"context"
	"errors"
	"log/slog"
	"net/netip"
	"reflect"
	"sync/atomic"
	"time"

	"nsfr/internal/platform/monotonic"
	"nsfr/internal/platform/packetsocket"
	"nsfr/internal/platform/wait"
)

const (
	// updatePause bounds the work that a stream of events causes.
	updatePause   = 10 * time.Millisecond
	retryInterval = time.Second
	// removalDelay lets the last NOTIFICATION and BFD packets leave from an address that is no longer configured.
	removalDelay = 2 * time.Second
)

// Interface is the expected state of one device.
type Interface struct {
	Device    string
	Addresses []netip.Prefix
	// MTU is 0 to keep that of the device.
	MTU int
	// NextHops are the hosts whose MAC addresses the kernel keeps resolving, even without traffic.
	NextHops []netip.Addr
}

// Device is the actual state of one device.
type Device struct {
	// Index is 0 if the device does not exist or is not configured.
	Index int
	MAC   packetsocket.MAC
	MTU   int
	// Fault says why the device cannot carry packets, or is empty.
	Fault string
}

// Links is the state of the manager's devices. It never changes once reported.
type Links struct {
	// Devices is keyed by name.
	Devices map[string]Device
	// LocalAddresses holds each destination that the kernel takes for its own, on any device.
	LocalAddresses map[netip.Addr]bool
}

// Options configure a Manager.
type Options struct {
	// RecordPath is the file that tells a restarted process what its predecessor has configured.
	RecordPath string
	Logger     *slog.Logger
	// These get each new state, which they may keep. No two calls of one of them overlap.
	OnLinks     func(*Links)
	OnNeighbors func(Neighbors)
	// OnFailures, unless nil, follows each change of the results of GetFailedNextHops.
	OnFailures func()
}

// settings holds the arguments of SetInterfaces, by device name.
type settings struct {
	own, others map[string]Interface
}

// Manager configures the devices of one card. Other managers may share the network namespace.
type Manager struct {
	options  Options
	settings atomic.Pointer[settings]
	// isUpdateDue is set by new settings and by events other than those of neighbors.
	isUpdateDue wait.Signal
	reporter    linkReporter
	// failedNextHops holds the results of GetFailedNextHops, by device index.
	failedNextHops atomic.Pointer[map[int][]netip.Addr]

	// The fields below belong to Run.
	applied     *settings
	removalTime time.Time
	record      record
	unsaved     chan record
	// tuned holds the index of each device whose sysctls this process has set since the settings changed.
	tuned     map[string]int
	links     *Links
	neighbors Neighbors
	// deviceIndexes and nextHops are those of the devices without a fault.
	deviceIndexes map[int]bool
	nextHops      map[Host]bool
	// failures holds Neighbor.UnreachableUntil.
	failures map[Host]monotonic.Time
	// isFailedNextHop is set from the failure of a next hop's managed entry until it is resolved. A deletion of the
	// entry, as by "ip neighbor flush", has the state NUD_FAILED too, but is not managed.
	isFailedNextHop map[Host]bool
	// probedNextHops is nextHops as of the last updateNeighbors.
	probedNextHops map[Host]bool
}

// NewManager returns a manager without interfaces.
func NewManager(options Options) *Manager {
	return &Manager{
		options: options, isUpdateDue: wait.NewSignal(), unsaved: make(chan record, 1),
		reporter: linkReporter{onLinks: options.OnLinks, read: &Links{}, reported: &Links{}, eventFaults: map[int]string{}},
		links:    &Links{}, failures: map[Host]monotonic.Time{}, isFailedNextHop: map[Host]bool{},
	}
}

// SetInterfaces replaces the interfaces of this card. It leaves those of the others alone, even
// if they were its own before. It is safe for concurrent use, and does not wait for the kernel.
func (m *Manager) SetInterfaces(own, others []Interface) {
	next := &settings{indexByDevice(own), indexByDevice(others)}
	if !reflect.DeepEqual(next, m.settings.Load()) {
		m.settings.Store(next)
		m.isUpdateDue.Notify()
	}
}

func indexByDevice(interfaces []Interface) map[string]Interface {
	indexed := make(map[string]Interface, len(interfaces))
	for _, configured := range interfaces {
		indexed[configured.Device] = configured
	}
	return indexed
}

// Run follows the kernel until ctx is done, and then leaves the devices as they are. It
// opens no socket until the card has, or has had, an interface.
func (m *Manager) Run(ctx context.Context) error {
	m.record = loadRecord(m.options.RecordPath, m.options.Logger)
	for current := m.settings.Load(); current == nil || len(current.own)+len(m.record) == 0; current = m.settings.Load() {
		select {
		case <-ctx.Done():
			return nil
		case <-m.isUpdateDue:
		}
	}
	events, err := subscribe(ctx, func(datagram []byte) {
		m.reporter.handleEvent(datagram)
		m.isUpdateDue.Notify()
	})
	if err != nil {
		return err
	}
	go m.saveRecords()
	defer close(m.unsaved)
	timer, hasFailed := time.NewTimer(0), false
	for {
		var err error
		select {
		case <-ctx.Done():
			return nil
		case event := <-events:
			if !m.applyNeighborEvents(event, events) {
				continue
			}
			err = m.updateNeighbors()
		case <-m.isUpdateDue:
			err = m.update(timer)
		case <-timer.C:
			err = m.update(timer)
		}
		if err != nil {
			timer.Reset(retryInterval)
			if !hasFailed {
				m.options.Logger.Warn("cannot configure all interfaces, retrying", "interval", retryInterval, "error", err)
			}
		}
		hasFailed = err != nil
		time.Sleep(updatePause)
	}
}

// update makes the kernel match the settings, and reports its state. It sets timer if it leaves work for later.
func (m *Manager) update(timer *time.Timer) error {
	if current := m.settings.Load(); current != m.applied {
		m.applied, m.removalTime, m.tuned = current, time.Now().Add(removalDelay), map[string]int{}
	}
	m.reporter.beginRead()
	state, err := readKernelState()
	if err != nil {
		return err
	}
	previous, remainingDelay := m.record.clone(), time.Until(m.removalTime)
	err = m.removeObsolete(state, remainingDelay <= 0)
	if remainingDelay > 0 {
		timer.Reset(remainingDelay)
	}
	faults := map[string]error{}
	for name, configured := range m.applied.own {
		faults[name] = m.configureDevice(state, configured)
		err = errors.Join(err, faults[name])
	}
	if state.isOutdated {
		var readErr error
		if state, readErr = readKernelState(); readErr != nil {
			return errors.Join(err, readErr)
		}
	}
	links := &Links{Devices: map[string]Device{}, LocalAddresses: state.listLocalAddresses()}
	for name := range m.applied.own {
		links.Devices[name] = state.describeDevice(name, faults[name])
	}
	m.links = links
	m.reporter.finishRead(links)
	m.selectHosts()
	err = errors.Join(err, m.updateNeighbors())
	if !reflect.DeepEqual(previous, m.record) {
		m.queueRecord()
	}
	return err
}
