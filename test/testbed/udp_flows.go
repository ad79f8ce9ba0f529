package testbed

import (
	"cmp"
	"encoding/binary"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"golang.org/x/net/ipv4"
	"golang.org/x/net/ipv6"
)

// udpRoundInterval separates two datagrams of one flow.
const udpRoundInterval = 20 * time.Millisecond

// UDPFlows sends datagrams from many source ports to one address, and records the devices on which they arrive.
type UDPFlows struct {
	receiver *Namespace
	mutex    sync.Mutex
	// devices has, for each round and flow, the name of the receiving device, or "".
	devices [][]string
}

// StartUDPFlows sends to destination, which receiver has, until the end of the test.
func (n *Namespace) StartUDPFlows(receiver *Namespace, destination string, flowCount int) *UDPFlows {
	n.T.Helper()
	flows, address, names := &UDPFlows{receiver: receiver}, netip.MustParseAddr(destination), map[int]string{}
	var listener *net.UDPConn
	RequireNoError(n.T, receiver.Call(func() (err error) {
		devices, err := net.Interfaces()
		for _, device := range devices {
			names[device.Index] = device.Name
		}
		if err == nil {
			listener, err = net.ListenUDP("udp", net.UDPAddrFromAddrPort(netip.AddrPortFrom(address, 0)))
		}
		return err
	}))
	RequireNoError(n.T, listener.SetReadBuffer(4<<20))
	read := newDeviceReader(n, listener, address)
	senders := make([]net.Conn, flowCount)
	for index := range senders {
		sender, err := n.Dial(n.T.Context(), "udp", listener.LocalAddr().(*net.UDPAddr).AddrPort())
		RequireNoError(n.T, err)
		senders[index] = sender
	}
	var group sync.WaitGroup
	group.Go(func() { flows.send(senders) })
	group.Go(func() {
		datagram := make([]byte, 8)
		for deviceIndex, err := read(datagram); err == nil; deviceIndex, err = read(datagram) {
			flows.mutex.Lock()
			flows.devices[binary.BigEndian.Uint32(datagram)][binary.BigEndian.Uint32(datagram[4:])] = names[deviceIndex]
			flows.mutex.Unlock()
		}
	})
	n.T.Cleanup(func() {
		RequireNoError(n.T, listener.Close())
		group.Wait()
	})
	return flows
}

// newDeviceReader returns a function that reads a datagram, and returns the index of its device.
func newDeviceReader(n *Namespace, listener *net.UDPConn, address netip.Addr) func([]byte) (int, error) {
	if address.Is4() {
		conn := ipv4.NewPacketConn(listener)
		RequireNoError(n.T, conn.SetControlMessage(ipv4.FlagInterface, true))
		return func(buffer []byte) (int, error) {
			_, message, _, err := conn.ReadFrom(buffer)
			return cmp.Or(message, &ipv4.ControlMessage{}).IfIndex, err
		}
	}
	conn := ipv6.NewPacketConn(listener)
	RequireNoError(n.T, conn.SetControlMessage(ipv6.FlagInterface, true))
	return func(buffer []byte) (int, error) {
		_, message, _, err := conn.ReadFrom(buffer)
		return cmp.Or(message, &ipv6.ControlMessage{}).IfIndex, err
	}
}

func (f *UDPFlows) send(senders []net.Conn) {
	for round := uint32(0); f.receiver.T.Context().Err() == nil; round++ {
		f.mutex.Lock()
		f.devices = append(f.devices, make([]string, len(senders)))
		f.mutex.Unlock()
		for index, sender := range senders {
			// A datagram that is not sent counts as lost.
			_, _ = sender.Write(binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(nil, round), uint32(index)))
		}
		time.Sleep(udpRoundInterval)
	}
	for _, sender := range senders {
		_ = sender.Close() // It has no output to lose.
	}
}

// WaitForRound waits until every datagram of a round that starts after the call has arrived.
// It returns that round, and the device of each flow.
func (f *UDPFlows) WaitForRound() (round int, devices []string) {
	f.receiver.T.Helper()
	f.mutex.Lock()
	round = len(f.devices)
	f.mutex.Unlock()
	WaitUntil(f.receiver.T, "all flows arrive", func() bool {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		offset := slices.IndexFunc(f.devices[round:], func(devices []string) bool { return !slices.Contains(devices, "") })
		if offset >= 0 {
			round += offset
			devices = f.devices[round]
		}
		return offset >= 0
	})
	return round, devices
}

// RequireSameDevices fails the test unless every datagram since firstRound has arrived as in that round,
// except in the flows that then arrived on exemptDevice.
func (f *UDPFlows) RequireSameDevices(firstRound int, exemptDevice string) {
	f.receiver.T.Helper()
	f.requireRounds(firstRound, func(first, later string) bool { return later == first || first == exemptDevice })
}

// RequireNoLoss fails the test unless every datagram since firstRound has arrived.
func (f *UDPFlows) RequireNoLoss(firstRound int) {
	f.receiver.T.Helper()
	f.requireRounds(firstRound, func(_, later string) bool { return later != "" })
}

// requireRounds passes isValid the devices of each flow in firstRound and in each later round.
func (f *UDPFlows) requireRounds(firstRound int, isValid func(first, later string) bool) {
	f.receiver.T.Helper()
	lastRound, _ := f.WaitForRound()
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for round := firstRound; round <= lastRound; round++ {
		for flow, expected := range f.devices[firstRound] {
			if actual := f.devices[round][flow]; !isValid(expected, actual) {
				f.receiver.T.Fatalf("round %d of flow %d has arrived on %q, and round %d on %q", round, flow, actual, firstRound, expected)
			}
		}
	}
}
