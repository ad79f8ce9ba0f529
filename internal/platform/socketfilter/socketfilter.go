// Package socketfilter drops packets in the kernel, before they reach a TCP, UDP or packet
// socket. A Program is a list of rules, which it compiles to classic BPF.
package socketfilter

import (
	"math"
	"net/netip"
	"os"
	"slices"
	"unsafe"

	"golang.org/x/net/bpf"
	"golang.org/x/sys/unix"
)

// networkHeader is SKF_NET_OFF: offsets from it address the IP header. Offsets
// from 0 address the TCP or UDP header.
const networkHeader = 1<<32 - 0x100000

const (
	ipv4TTLOffset, ipv6HopLimitOffset  = 8, 7
	ipv4SourceOffset, ipv6SourceOffset = 12, 8
	udpHeaderSize                      = 8
	wordSize                           = 4
)

// Condition compares a big-endian field of a packet with a value.
type Condition struct {
	offset uint32
	size   int
	test   bpf.JumpTest
	value  uint32
	// factor, unless 0, multiplies the field before the test.
	factor uint32
}

// MatchTTLBelow holds if the TTL or hop limit of a packet in the family of address is below ttl.
func MatchTTLBelow(address netip.Addr, ttl uint8) Condition {
	if address.Is4() {
		return Condition{networkHeader + ipv4TTLOffset, 1, bpf.JumpLessThan, uint32(ttl), 0}
	}
	return Condition{networkHeader + ipv6HopLimitOffset, 1, bpf.JumpLessThan, uint32(ttl), 0}
}

// MatchSource returns the conditions that hold together for a packet from source.
// Port 0 matches any port.
func MatchSource(source netip.AddrPort) (conditions []Condition) {
	conditions = matchAddress(source.Addr(), networkHeader+ipv4SourceOffset, networkHeader+ipv6SourceOffset)
	if source.Port() != 0 {
		conditions = append(conditions, Condition{0, 2, bpf.JumpEqual, uint32(source.Port()), 0})
	}
	return conditions
}

// MatchUDPPayload tests the size bytes at offset in a UDP payload. A datagram that
// ends before them is dropped.
func MatchUDPPayload(offset uint32, size int, test bpf.JumpTest, value uint32) Condition {
	return Condition{udpHeaderSize + offset, size, test, value, 0}
}

// MultiplyBy returns a condition that tests the product of the field and factor, modulo 2^32.
func (c Condition) MultiplyBy(factor uint32) Condition {
	c.factor = factor
	return c
}

// Rule drops a packet for which all of its conditions hold.
type Rule []Condition

// Program accepts the packets that none of its rules drops.
type Program []Rule

// compile builds the instructions backward, because a condition that fails skips all later ones.
func (r Rule) compile() []bpf.Instruction {
	instructions := []bpf.Instruction{bpf.RetConstant{Val: 0}}
	for _, condition := range slices.Backward(r) {
		test := []bpf.Instruction{bpf.LoadAbsolute{Off: condition.offset, Size: condition.size}}
		if condition.factor != 0 {
			test = append(test, bpf.ALUOpConstant{Op: bpf.ALUOpMul, Val: condition.factor})
		}
		test = append(test, bpf.JumpIf{Cond: condition.test, Val: condition.value, SkipFalse: uint8(len(instructions))})
		instructions = append(test, instructions...)
	}
	return instructions
}

// DropAll is the program of a socket that only sends.
var DropAll = Program{Rule{}}

// Attach replaces the filter of socket. The connections that a listener accepts
// inherit its filter. The filter counts against net.core.optmem_max.
func (p Program) Attach(socket int) error {
	var instructions []bpf.Instruction
	for _, rule := range p {
		instructions = append(instructions, rule.compile()...)
	}
	assembled, err := bpf.Assemble(append(instructions, bpf.RetConstant{Val: math.MaxUint32}))
	if err != nil {
		return err
	}
	filters := make([]unix.SockFilter, len(assembled))
	for index, instruction := range assembled {
		filters[index] = unix.SockFilter{Code: instruction.Op, Jt: instruction.Jt, Jf: instruction.Jf, K: instruction.K}
	}
	// The kernel refuses more than 4,096 instructions.
	program := unix.SockFprog{Len: uint16(min(len(filters), math.MaxUint16)), Filter: &filters[0]}
	return os.NewSyscallError("attach socket filter", unix.SetsockoptSockFprog(socket, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &program))
}

// ReadMemoryInfo returns SO_MEMINFO, which is zero for a closed socket. Its count of drops includes those of a filter.
func ReadMemoryInfo(socket int) (values [unix.SK_MEMINFO_VARS]uint32) {
	size := uint32(unsafe.Sizeof(values))
	_, _, _ = unix.Syscall6(unix.SYS_GETSOCKOPT, uintptr(socket), unix.SOL_SOCKET, unix.SO_MEMINFO,
		uintptr(unsafe.Pointer(&values)), uintptr(unsafe.Pointer(&size)), 0)
	return values
}
