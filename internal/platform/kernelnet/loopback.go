package kernelnet

import (
	"errors"
	"fmt"
	"net/netip"
	"slices"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

// ReplaceLoopbackAddresses gives the loopback device the addresses in current, and removes the others in previous.
// It changes nothing that is already so.
func ReplaceLoopbackAddresses(previous, current []netip.Prefix) error {
	const loopbackIndex = 1
	device := &netlink.Device{LinkAttrs: netlink.LinkAttrs{Index: loopbackIndex, Name: "lo"}}
	var failures []error
	for _, prefix := range slices.Concat(previous, current) {
		change := netlink.AddrDel
		if slices.Contains(current, prefix) {
			change = netlink.AddrAdd
		}
		err := change(device, &netlink.Addr{IPNet: toIPNet(prefix), Flags: unix.IFA_F_NODAD})
		if err != nil && !errors.Is(err, unix.EEXIST) && !errors.Is(err, unix.EADDRNOTAVAIL) {
			failures = append(failures, fmt.Errorf("change the loopback address %s: %w", prefix, err))
		}
	}
	if len(current) > 0 {
		failures = append(failures, netlink.LinkSetUp(device))
	}
	return errors.Join(failures...)
}
