package kernelnet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/netip"
	"os"
	"slices"
	"syscall"
	"time"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"nsfr/internal/platform/linkstate"
	"nsfr/internal/platform/monotonic"
	"nsfr/internal/platform/packetsocket"
)

const (
	// unreachableTime is how long a host counts as unreachable after it has left the kernel's probes unanswered.
	unreachableTime = time.Second
	// eventQueueSize holds an event for each entry of a neighbor table of the default size.
	eventQueueSize = 1024

	resolvedStates = unix.NUD_REACHABLE | unix.NUD_STALE | unix.NUD_DELAY | unix.NUD_PROBE | unix.NUD_PERMANENT | unix.NUD_NOARP
)

// Host is an address on the subnet of one device.
type Host struct {
	DeviceIndex int
	Address     netip.Addr
}

// Neighbor is what ARP or Neighbor Discovery has found out about a host.
type Neighbor struct {
	// MAC is zero if the host has not answered. UnreachableUntil is set then.
	MAC              packetsocket.MAC
	UnreachableUntil monotonic.Time
}

// Neighbors holds the hosts of a manager's devices. It never changes once reported.
type Neighbors map[Host]Neighbor

// neighborEvent is a new state of an entry. That of a deleted one is 0.
type neighborEvent = netlink.Neigh

// subscribe returns the neighbor events until ctx is done, and calls notify for any other event, or with no bytes for a lost one.
func subscribe(ctx context.Context, notify func(datagram []byte)) (<-chan *neighborEvent, error) {
	file, err := linkstate.OpenEventSocket(unix.RTNLGRP_LINK, unix.RTNLGRP_NEIGH,
		unix.RTNLGRP_IPV4_IFADDR, unix.RTNLGRP_IPV6_IFADDR, unix.RTNLGRP_IPV4_RULE, unix.RTNLGRP_IPV6_RULE)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { _ = file.Close() }) // It has no output to lose.
	events := make(chan *neighborEvent, eventQueueSize)
	go func() {
		buffer := make([]byte, os.Getpagesize())
		for {
			size, err := file.Read(buffer)
			if errors.Is(err, os.ErrClosed) {
				return
			}
			if event := decodeNeighborEvent(buffer[:size]); event != nil && len(events) < cap(events) {
				events <- event
			} else {
				notify(buffer[:size])
			}
		}
	}()
	return events, nil
}

// decodeNeighborEvent returns nil for any other datagram.
func decodeNeighborEvent(datagram []byte) *neighborEvent {
	messages, err := syscall.ParseNetlinkMessage(slices.Clone(datagram))
	if err != nil || len(messages) != 1 || messages[0].Header.Type != unix.RTM_NEWNEIGH && messages[0].Header.Type != unix.RTM_DELNEIGH {
		return nil
	}
	event, err := netlink.NeighDeserialize(messages[0].Data)
	if err != nil {
		return nil
	}
	if messages[0].Header.Type == unix.RTM_DELNEIGH {
		event.State, event.FlagsExt = unix.NUD_NONE, 0
	}
	return event
}

func isManaged(entry *netlink.Neigh) bool { return entry.FlagsExt&netlink.NTF_EXT_MANAGED != 0 }

// decodeEntry returns the zero MAC for an unresolved entry, and reports false for one that forwarding cannot use.
func (m *Manager) decodeEntry(entry *netlink.Neigh) (host Host, mac packetsocket.MAC, isRelevant bool) {
	host = Host{entry.LinkIndex, toAddress(entry.IP)}
	if entry.State&resolvedStates != 0 {
		copy(mac[:], entry.HardwareAddr)
	}
	return host, mac, m.deviceIndexes[host.DeviceIndex] && (host.Address.IsGlobalUnicast() || m.nextHops[host])
}

// applyNeighborEvents takes first and the queued events, and reports whether updateNeighbors is due.
func (m *Manager) applyNeighborEvents(first *neighborEvent, queued <-chan *neighborEvent) (isDue bool) {
	isDue = m.applyNeighborEvent(first)
	for range len(queued) {
		isDue = m.applyNeighborEvent(<-queued) || isDue
	}
	return isDue
}

func (m *Manager) applyNeighborEvent(event *neighborEvent) (isDue bool) {
	host, mac, isRelevant := m.decodeEntry(event)
	switch {
	case !isRelevant:
		return false
	case event.State == unix.NUD_FAILED:
		m.failures[host] = monotonic.Now().Add(unreachableTime)
		if isManaged(event) {
			m.isFailedNextHop[host] = true
		}
		return true
	case mac != m.neighbors[host].MAC || m.nextHops[host] && !isManaged(event):
		return true
	case event.State == unix.NUD_STALE && !isManaged(event):
		return probeHost(host, false) != nil
	default:
		return false
	}
}

// probeHost makes the kernel resolve or confirm the address of host: once, or if isNextHop for as long as the entry exists.
// Forwarding bypasses the kernel, which would otherwise neither notice a new MAC address nor keep an entry that is in use.
// The entry keeps its MAC address until the probes fail (RFC 4861 section 7.3.3).
func probeHost(host Host, isNextHop bool) error {
	entry := netlink.Neigh{LinkIndex: host.DeviceIndex, IP: host.Address.AsSlice(), Flags: netlink.NTF_USE}
	if isNextHop {
		// NTF_EXT_LEARNED exempts it from gc_thresh3, whose default is less than the members of a large exchange.
		entry.Flags, entry.FlagsExt = netlink.NTF_EXT_LEARNED, netlink.NTF_EXT_MANAGED
	}
	if err := netlink.NeighSet(&entry); err != nil {
		return fmt.Errorf("resolve %s: %w", host.Address, err)
	}
	return nil
}

// selectHosts names the devices and the next hops whose entries updateNeighbors follows.
func (m *Manager) selectHosts() {
	m.deviceIndexes, m.nextHops = map[int]bool{}, map[Host]bool{}
	for name, device := range m.links.Devices {
		if device.Fault == "" {
			m.deviceIndexes[device.Index] = true
			for _, address := range m.applied.own[name].NextHops {
				m.nextHops[Host{device.Index, address}] = true
			}
		}
	}
}

// updateNeighbors reports the kernel's entries, and then starts the probes that they need.
func (m *Manager) updateNeighbors() error {
	entries, err := dump(func() ([]netlink.Neigh, error) { return netlink.NeighList(0, netlink.FAMILY_ALL) })
	if err != nil {
		return fmt.Errorf("list neighbor entries: %w", err)
	}
	neighbors, probes, now := Neighbors{}, maps.Clone(m.nextHops), monotonic.Now()
	maps.DeleteFunc(m.failures, func(_ Host, unreachableUntil monotonic.Time) bool { return now >= unreachableUntil })
	maps.DeleteFunc(m.isFailedNextHop, func(host Host, _ bool) bool { return !m.nextHops[host] })
	for host, unreachableUntil := range m.failures {
		neighbors[host] = Neighbor{UnreachableUntil: unreachableUntil}
	}
	for index := range entries {
		entry := &entries[index]
		host, mac, isRelevant := m.decodeEntry(entry)
		if !isRelevant {
			continue
		}
		if mac != (packetsocket.MAC{}) {
			neighbors[host] = Neighbor{MAC: mac}
			delete(m.isFailedNextHop, host)
		} else if m.nextHops[host] && isManaged(entry) && (entry.State == unix.NUD_FAILED || !m.probedNextHops[host]) {
			m.isFailedNextHop[host] = true // Its event was lost, or went to the previous process.
		}
		switch isNextHop := m.nextHops[host]; {
		case entry.State&(unix.NUD_PERMANENT|unix.NUD_NOARP) != 0 || isNextHop && isManaged(entry):
			delete(probes, host)
		case isManaged(entry) || entry.State == unix.NUD_STALE:
			probes[host] = isNextHop
		}
	}
	m.probedNextHops = m.nextHops
	m.publishFailedNextHops()
	if !maps.Equal(neighbors, m.neighbors) {
		m.neighbors = neighbors
		m.options.OnNeighbors(neighbors)
	}
	for host, isNextHop := range probes {
		err = cmp.Or(err, probeHost(host, isNextHop))
	}
	return err
}

// GetFailedNextHops returns those of Interface.NextHops that have left the kernel's probes unanswered, and have not answered
// since. The result is sorted and immutable, and is unknown until Run has read the kernel's entries. It is safe for concurrent use.
func (m *Manager) GetFailedNextHops(deviceIndex int) (addresses []netip.Addr, isKnown bool) {
	if failed := m.failedNextHops.Load(); failed != nil {
		return (*failed)[deviceIndex], true
	}
	return nil, false
}

func (m *Manager) publishFailedNextHops() {
	failed := map[int][]netip.Addr{}
	for host := range m.isFailedNextHop {
		failed[host.DeviceIndex] = append(failed[host.DeviceIndex], host.Address)
	}
	for _, addresses := range failed {
		slices.SortFunc(addresses, netip.Addr.Compare)
	}
	previous := m.failedNextHops.Swap(&failed)
	if m.options.OnFailures != nil && (previous == nil || !maps.EqualFunc(*previous, failed, slices.Equal)) {
		m.options.OnFailures()
	}
}
