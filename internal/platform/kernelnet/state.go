package kernelnet

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"net/netip"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"nsfr/internal/platform/linkstate"
)

// rulePriority follows that of the rule for local addresses, which is 0.
const rulePriority = 10

var addressFamilies = []int{unix.AF_INET, unix.AF_INET6}

// kernelState holds the devices, addresses and rules of one moment.
type kernelState struct {
	links map[string]netlink.Link
	// addresses is keyed by device index.
	addresses map[int][]netip.Prefix
	rules     map[ruleKey]bool
	// isOutdated is set by each change to the kernel.
	isOutdated bool
}

// ruleKey names the rule that discards the transit packets of one device.
type ruleKey struct {
	device string
	family int
}

func (k ruleKey) toNetlink() *netlink.Rule {
	rule := netlink.NewRule()
	rule.Family, rule.Priority, rule.IifName, rule.Type = k.family, rulePriority, k.device, unix.FR_ACT_BLACKHOLE
	return rule
}

// dump repeats a query that a concurrent change has interrupted.
func dump[T any](query func() ([]T, error)) (items []T, err error) {
	const maxAttemptCount = 10
	for range maxAttemptCount {
		if items, err = query(); !errors.Is(err, netlink.ErrDumpInterrupted) {
			break
		}
	}
	return items, err
}

func readKernelState() (*kernelState, error) {
	links, linkErr := dump(netlink.LinkList)
	addresses, addressErr := dump(func() ([]netlink.Addr, error) { return netlink.AddrList(nil, netlink.FAMILY_ALL) })
	err := errors.Join(linkErr, addressErr)
	s := &kernelState{links: map[string]netlink.Link{}, addresses: map[int][]netip.Prefix{}, rules: map[ruleKey]bool{}}
	for _, link := range links {
		s.links[link.Attrs().Name] = link
	}
	for _, address := range addresses {
		s.addresses[address.LinkIndex] = append(s.addresses[address.LinkIndex], toPrefix(address.IPNet))
	}
	for _, family := range addressFamilies {
		rules, ruleErr := dump(func() ([]netlink.Rule, error) { return netlink.RuleList(family) })
		err = errors.Join(err, ruleErr)
		for _, rule := range rules {
			if rule.Priority == rulePriority && rule.Table == unix.RT_TABLE_UNSPEC {
				s.rules[ruleKey{rule.IifName, family}] = true
			}
		}
	}
	if err != nil {
		return nil, fmt.Errorf("list devices, addresses and rules: %w", err)
	}
	return s, nil
}

// change records that the kernel has been changed, and names the action in err, unless that is nil or equals harmless.
func (s *kernelState) change(action string, err error, harmless unix.Errno) error {
	s.isOutdated = true
	if err == nil || errors.Is(err, harmless) {
		return nil
	}
	if errors.Is(err, unix.EPERM) {
		return fmt.Errorf("cannot %s without CAP_NET_ADMIN: %w", action, err)
	}
	return fmt.Errorf("cannot %s: %w", action, err)
}

// listLocalAddresses includes the broadcast and Subnet-Router anycast addresses.
func (s *kernelState) listLocalAddresses() map[netip.Addr]bool {
	local := map[netip.Addr]bool{}
	for _, prefixes := range s.addresses {
		for _, prefix := range prefixes {
			address := prefix.Addr()
			if address.IsLoopback() || address.IsLinkLocalUnicast() {
				continue
			}
			local[address] = true
			switch {
			case prefix.Bits() >= address.BitLen()-1:
			case address.Is6():
				local[prefix.Masked().Addr()] = true
			default:
				broadcast := binary.BigEndian.Uint32(address.AsSlice()) | ^uint32(0)>>prefix.Bits()
				local[netip.AddrFrom4([4]byte(binary.BigEndian.AppendUint32(nil, broadcast)))] = true
			}
		}
	}
	return local
}

// findDevice returns the device name, or nil and the reason why it cannot be an interface.
func (s *kernelState) findDevice(name string) (link netlink.Link, fault string) {
	switch link = s.links[name]; {
	case link == nil:
		return nil, fmt.Sprintf("interface %s does not exist", name)
	case link.Attrs().EncapType != "ether":
		return nil, fmt.Sprintf("interface %s is not an Ethernet device", name)
	case link.Attrs().MasterIndex != 0:
		return nil, fmt.Sprintf("interface %s is a member of a bridge or bond", name)
	default:
		return link, ""
	}
}

// describeDevice takes the result of configureDevice.
func (s *kernelState) describeDevice(name string, configureErr error) Device {
	link, fault := s.findDevice(name)
	if link == nil {
		return Device{Fault: fault}
	}
	if configureErr != nil {
		return Device{Fault: configureErr.Error()}
	}
	attributes := link.Attrs()
	device := Device{Index: attributes.Index, MTU: attributes.MTU, Fault: linkstate.CheckCarrier(attributes)}
	copy(device.MAC[:], attributes.HardwareAddr)
	return device
}

func toAddress(address net.IP) netip.Addr {
	converted, _ := netip.AddrFromSlice(address)
	return converted.Unmap()
}

func toPrefix(network *net.IPNet) netip.Prefix {
	length, _ := network.Mask.Size()
	return netip.PrefixFrom(toAddress(network.IP), length)
}

func toIPNet(prefix netip.Prefix) *net.IPNet {
	return &net.IPNet{IP: prefix.Addr().AsSlice(), Mask: net.CIDRMask(prefix.Bits(), prefix.Addr().BitLen())}
}
