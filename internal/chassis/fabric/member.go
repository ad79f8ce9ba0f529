// Package fabric is the transport between the processes of one router.
//
// Each process owns one TCP listener, its Endpoint. A connection starts with a
// hello that carries the protocol version, both members and the requested
// Service, and each end proves that it holds the router's token. Then the
// connection belongs to that service. On a loopback fabric it is the bare
// *net.TCPConn with nothing buffered; on any other address it is a TLS connection.
//
// The package also defines the values that every service shares: Member, Epoch
// and the frame format.
package fabric

import (
	"fmt"
	"iter"
	"math/bits"
	"strconv"
	"strings"
)

const (
	// ProcessorCount is the number of route processors in a router.
	ProcessorCount = 2
	// MaximumCardCount is the number of line cards that a MemberSet can hold.
	MaximumCardCount = 64 - ProcessorCount
)

// Member identifies a process of a router: 0 and 1 are the processors, and the
// line cards follow.
type Member uint8

// ProcessorMember returns the member of the processor in slot.
func ProcessorMember(slot int) Member { return Member(slot) }

// CardMember returns the member of the line card in slot.
func CardMember(slot int) Member { return Member(ProcessorCount + slot) }

// IsProcessor reports whether m is a route processor.
func (m Member) IsProcessor() bool { return m < ProcessorCount }

// Slot returns the index of m among the processors or among the cards.
func (m Member) Slot() int {
	if m.IsProcessor() {
		return int(m)
	}
	return int(m) - ProcessorCount
}

// String returns a name such as "processor-0" or "card-3".
func (m Member) String() string {
	if m.IsProcessor() {
		return "processor-" + strconv.Itoa(m.Slot())
	}
	return "card-" + strconv.Itoa(m.Slot())
}

// ParseMember is the inverse of Member.String. It ignores letter case.
func ParseMember(name string) (Member, error) {
	kind, number, _ := strings.Cut(strings.ToLower(name), "-")
	slot, err := strconv.ParseUint(number, 10, 8)
	switch {
	case err == nil && kind == "processor" && slot < ProcessorCount:
		return ProcessorMember(int(slot)), nil
	case err == nil && kind == "card" && slot < MaximumCardCount:
		return CardMember(int(slot)), nil
	}
	return 0, fmt.Errorf("process name %q is invalid: expected processor-0, processor-1 or card-N", name)
}

// MarshalText implements encoding.TextMarshaler.
func (m Member) MarshalText() ([]byte, error) { return []byte(m.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (m *Member) UnmarshalText(text []byte) (err error) {
	*m, err = ParseMember(string(text))
	return err
}

// MemberSet is a set of members, one bit each. The zero value is empty.
type MemberSet uint64

// With returns the union of s and member.
func (s MemberSet) With(member Member) MemberSet { return s | 1<<member }

// Contains reports whether member is in s.
func (s MemberSet) Contains(member Member) bool { return s&(1<<member) != 0 }

// Len returns the number of members in s.
func (s MemberSet) Len() int { return bits.OnesCount64(uint64(s)) }

// All iterates over the members of s in ascending order.
func (s MemberSet) All() iter.Seq[Member] {
	return func(yield func(Member) bool) {
		for remaining := s; remaining != 0; remaining &= remaining - 1 {
			if !yield(Member(bits.TrailingZeros64(uint64(remaining)))) {
				return
			}
		}
	}
}
