package policy

import (
	"encoding/binary"
	"math"
	"slices"

	"nsfr/internal/config/pathpattern"
)

const (
	filterBitCount = 1 << 15
	// maxFilterSearchSteps ends the search for a pattern that looks for too many numbers.
	maxFilterSearchSteps = 1 << 13
	digitCount           = 10
)

// numberFilter is a Bloom filter of the AS numbers that a pattern looks for. Any
// other number is inert: at the start of a path or in the idle state, it neither
// completes a match nor begins one. A sequence of inert numbers does not match.
type numberFilter [filterBitCount / 32]uint32

func (f *numberFilter) mayContainAny(numbers []byte) bool {
	var found uint32
	for offset := 0; offset+4 <= len(numbers); offset += 4 {
		as := binary.BigEndian.Uint32(numbers[offset : offset+4 : offset+4])
		found |= f[as%filterBitCount/32] >> (as % 32)
	}
	return found&1 != 0
}

// filterBuilder enumerates the numbers that are not inert, digit by digit.
type filterBuilder struct {
	states    []pathpattern.State
	idleState stateID
	// staysInert tells, for each state, whether every further string of digits is inert.
	staysInert []bool
	stepCount  int
	filter     numberFilter
}

// buildNumberFilter returns nil if too many numbers are not inert.
func buildNumberFilter(states []pathpattern.State, idleState stateID) *numberFilter {
	builder := filterBuilder{states: states, idleState: idleState, staysInert: slices.Repeat([]bool{true}, len(states))}
	builder.findInertStates()
	if builder.addExtensions(0, pathpattern.StartState, idleState); builder.stepCount > maxFilterSearchSteps {
		return nil
	}
	return &builder.filter
}

// isInert reports whether a number that ends in state is inert.
func (b *filterBuilder) isInert(state stateID) bool {
	return !b.states[state].MatchesAtEnd && b.states[state].Next[pathpattern.SymbolSpace] == b.idleState
}

func (b *filterBuilder) findInertStates() {
	mayLeave := func(next stateID) bool { return !b.staysInert[next] }
	for hasChanged := true; hasChanged; {
		hasChanged = false
		for index, state := range slices.Backward(b.states) {
			if b.staysInert[index] && (!b.isInert(stateID(index)) || slices.ContainsFunc(state.Next[:digitCount], mayLeave)) {
				b.staysInert[index], hasChanged = false, true
			}
		}
	}
}

// addExtensions visits the numbers that begin with the digits of value, which
// lead from the start state to fromStart and from the idle state to fromIdle.
func (b *filterBuilder) addExtensions(value uint64, fromStart, fromIdle stateID) {
	for digit := range uint64(digitCount) {
		as, nextFromStart, nextFromIdle := value*digitCount+digit, b.states[fromStart].Next[digit], b.states[fromIdle].Next[digit]
		if as > math.MaxUint32 || b.staysInert[nextFromStart] && b.staysInert[nextFromIdle] {
			continue
		}
		if b.stepCount++; b.stepCount > maxFilterSearchSteps {
			return
		}
		if !b.isInert(nextFromStart) || !b.isInert(nextFromIdle) {
			b.filter[as%filterBitCount/32] |= 1 << (as % 32)
		}
		if as != 0 {
			b.addExtensions(as, nextFromStart, nextFromIdle)
		}
	}
}
