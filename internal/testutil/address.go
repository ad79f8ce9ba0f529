// Package testutil gives tests loopback addresses, public routing data and polling.
package testutil

import (
	"fmt"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
)

const (
	addressBlockSize = 1024
	reservationPort  = 28999
)

// addressBlock belongs to this process for as long as its socket is bound.
type addressBlock struct {
	start  int
	socket *net.UDPConn
}

var (
	getAddressBlock = sync.OnceValue(reserveAddressBlock)
	allocationCount atomic.Int64
)

// AllocateAddress returns an address in 127.254.0.0/16, which no lab or benchmark uses.
// No other test process has it, and this one gets it again only after 1,024 calls.
func AllocateAddress() netip.Addr {
	return getAddress(getAddressBlock().start + int(allocationCount.Add(1)%addressBlockSize))
}

func reserveAddressBlock() addressBlock {
	var err error
	for start := 0; start < 1<<16; start += addressBlockSize {
		var socket *net.UDPConn
		if socket, err = net.ListenUDP("udp", net.UDPAddrFromAddrPort(netip.AddrPortFrom(getAddress(start), reservationPort))); err == nil {
			return addressBlock{start: start, socket: socket}
		}
	}
	panic(fmt.Sprintf("every block of test addresses is reserved: %v", err))
}

func getAddress(index int) netip.Addr {
	return netip.AddrFrom4([4]byte{127, 254, byte(index >> 8), byte(index)})
}
