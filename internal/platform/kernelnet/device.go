package kernelnet

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"net/netip"
	"os"
	"path/filepath"
	"slices"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

// deviceSysctls are the settings of each device, under /proc/sys/net/FAMILY/conf/DEVICE. None is global, so
// other devices, such as one for management, neither forward nor stop accepting Router Advertisements.
var deviceSysctls = []struct{ family, name, value string }{
	{"ipv4", "rp_filter", "2"}, // With 1, a session with an asymmetric path never connects. The larger of this and "all" applies.
	{"ipv4", "arp_ignore", "1"},
	{"ipv4", "arp_announce", "2"},
	{"ipv4", "accept_redirects", "0"},
	{"ipv4", "promote_secondaries", "1"},
	{"ipv6", "accept_ra", "0"},
	{"ipv6", "accept_dad", "0"}, // It would delay Neighbor Discovery for 2 s after each return of the carrier.
	{"ipv6", "keep_addr_on_down", "1"},
	{"ipv6", "forwarding", "1"}, // This sets the Router flag in Neighbor Advertisements.
}

// configureDevice changes what differs from configured, and stops at the first error. An absent device is none.
func (m *Manager) configureDevice(state *kernelState, configured Interface) error {
	name := configured.Device
	link, _ := state.findDevice(name)
	if link == nil {
		return nil
	}
	index, recorded := link.Attrs().Index, m.record[name]
	defer func() { m.record[name] = recorded }()
	// A rule is absent after a reboot. Otherwise the operator may take a device down or change its MTU.
	isNew := recorded.Index != index || !state.rules[ruleKey{name, unix.AF_INET}]
	if configured.MTU != 0 && configured.MTU != link.Attrs().MTU && (isNew || configured.MTU != recorded.MTU) {
		err := netlink.LinkSetMTU(link, configured.MTU)
		if err = state.change(fmt.Sprintf("set the MTU of %s to %d", name, configured.MTU), err, 0); err != nil {
			return err
		}
	}
	recorded.MTU = configured.MTU
	if m.tuned[name] != index {
		if err := tuneDevice(configured); err != nil {
			return err
		}
		m.tuned[name] = index
	}
	if isNew {
		if err := state.change("set "+name+" up", netlink.LinkSetUp(link), 0); err != nil {
			return err
		}
	}
	recorded.Index = index
	for _, family := range addressFamilies {
		if key := (ruleKey{name, family}); !state.rules[key] {
			if err := state.change("add the rule for "+name, netlink.RuleAdd(key.toNetlink()), unix.EEXIST); err != nil {
				return err
			}
		}
	}
	for _, address := range configured.Addresses {
		if !slices.Contains(recorded.Addresses, address) {
			recorded.Addresses = append(recorded.Addresses, address)
		}
		if err := addAddress(state, link, address); err != nil {
			return err
		}
	}
	return nil
}

func addAddress(state *kernelState, link netlink.Link, address netip.Prefix) error {
	if slices.Contains(state.addresses[link.Attrs().Index], address) {
		return nil
	}
	err := netlink.AddrAdd(link, &netlink.Addr{IPNet: toIPNet(address), Flags: unix.IFA_F_NODAD})
	return state.change(fmt.Sprintf("add %s to %s", address, link.Attrs().Name), err, unix.EEXIST)
}

func tuneDevice(configured Interface) error {
	hasIPv6 := slices.ContainsFunc(configured.Addresses, func(address netip.Prefix) bool { return address.Addr().Is6() })
	for _, sysctl := range deviceSysctls {
		err := setSysctl(configured.Device, sysctl.family, sysctl.name, sysctl.value)
		if err != nil && (hasIPv6 || !errors.Is(err, fs.ErrNotExist)) { // A device with a small MTU has no IPv6 settings.
			return err
		}
	}
	if hasIPv6 {
		return setSysctl(configured.Device, "ipv6", "disable_ipv6", "0")
	}
	return nil
}

// setSysctl writes only a value that differs, so a container with a read-only /proc/sys can preset it.
func setSysctl(device, family, name, value string) error {
	path := filepath.Join("/proc/sys/net", family, "conf", device, name)
	current, err := os.ReadFile(path)
	if err == nil && string(bytes.TrimSpace(current)) != value {
		err = os.WriteFile(path, []byte(value), 0)
	}
	if err != nil {
		return fmt.Errorf("cannot set a sysctl to %s: %w", value, err)
	}
	return nil
}

// removeObsolete removes the recorded addresses and rules that no card has any more. Until isDue,
// it removes only the addresses that overlap a configured one.
func (m *Manager) removeObsolete(state *kernelState, isDue bool) (err error) {
	for name, recorded := range m.record {
		own, isOwn := m.applied.own[name]
		other, isOthers := m.applied.others[name]
		recorded.Addresses = slices.DeleteFunc(recorded.Addresses, func(address netip.Prefix) (isForgotten bool) {
			if slices.Contains(other.Addresses, address) {
				return true
			}
			if slices.Contains(own.Addresses, address) || !isDue && !m.applied.overlaps(address) {
				return false
			}
			removeErr := removeAddress(state, name, address)
			err = errors.Join(err, removeErr)
			return removeErr == nil
		})
		m.record[name] = recorded
		if isOwn || len(recorded.Addresses) > 0 {
			continue
		}
		if !isOthers {
			err = errors.Join(err, releaseDevice(state, name))
		}
		delete(m.record, name)
	}
	return err
}

func (s *settings) overlaps(address netip.Prefix) bool {
	for _, interfaces := range []map[string]Interface{s.own, s.others} {
		for _, configured := range interfaces {
			if slices.ContainsFunc(configured.Addresses, address.Overlaps) {
				return true
			}
		}
	}
	return false
}

func removeAddress(state *kernelState, name string, address netip.Prefix) error {
	link := state.links[name]
	if link == nil {
		return nil
	}
	err := netlink.AddrDel(link, &netlink.Addr{IPNet: toIPNet(address)})
	return state.change(fmt.Sprintf("remove %s from %s", address, name), err, unix.EADDRNOTAVAIL)
}

// releaseDevice removes the rules and the managed neighbor entries of a device. It keeps its MTU and its sysctls, and stays up.
func releaseDevice(state *kernelState, name string) (err error) {
	for _, family := range addressFamilies {
		err = errors.Join(err, state.change("remove the rule for "+name, netlink.RuleDel(ruleKey{name, family}.toNetlink()), unix.ENOENT))
	}
	if link := state.links[name]; link != nil {
		entries, listErr := dump(func() ([]netlink.Neigh, error) { return netlink.NeighList(link.Attrs().Index, netlink.FAMILY_ALL) })
		err = errors.Join(err, listErr)
		for _, entry := range entries {
			if isManaged(&entry) {
				err = errors.Join(err, state.change("remove a neighbor entry of "+name, netlink.NeighDel(&entry), unix.ENOENT))
			}
		}
	}
	return err
}
