package policy

import (
	"encoding/binary"

	"nsfr/internal/config/pathpattern"
	"nsfr/internal/wire/bgp"
)

// Each step of a DFA waits for the previous one, and the tables of a few hundred patterns do not fit the first-level cache.
// A route with many candidate terms therefore advances a batch of their patterns together, so that the loads overlap.

const (
	patternBatchSize = 32
	// minBatchedTermCount is the number of candidates from which that is faster.
	minBatchedTermCount = 16
)

// patternRun is the progress of one pattern through a path.
type patternRun struct {
	groups []groupTransitions
	states []pathpattern.State
	state  stateID
	// position is that of the term among the candidates.
	position uint8
}

func isOneSequence(path []byte) bool {
	return len(path) > 2 && bgp.SegmentType(path[0]) == bgp.SegmentSequence && len(path) == 2+4*int(path[1])
}

// findMismatches returns a bit for each of the first patternBatchSize candidates whose pattern has a DFA and does not
// match path, which is one sequence.
func (e *Evaluator) findMismatches(terms []term, candidates []uint32, path []byte) (mismatches uint32) {
	runs, members := e.patternRuns[:0], path[2:]
	for position, index := range candidates[:min(len(candidates), patternBatchSize)] {
		switch pattern := terms[index].pattern; {
		case pattern == nil || pattern.states == nil:
		case pattern.filter != nil && !pattern.filter.mayContainAny(members):
			mismatches |= 1 << position
		default:
			runs = append(runs, patternRun{pattern.groups, pattern.states, pathpattern.StartState, uint8(position)})
		}
	}
	for offset := 0; offset < len(members) && len(runs) > 0; offset += 4 {
		advanceRuns(runs, binary.BigEndian.Uint32(members[offset:]), offset > 0)
	}
	for index := range runs {
		if run := &runs[index]; !run.states[run.state].MatchesAtEnd {
			mismatches |= 1 << run.position
		}
	}
	clear(runs) // They must not keep a policy reachable.
	e.patternRuns = runs
	return mismatches
}

// advanceRuns consumes as, after a space if followsNumber is set.
func advanceRuns(runs []patternRun, as uint32, followsNumber bool) {
	weight := uint32(1)
	for as/weight >= groupBase {
		weight *= groupBase
	}
	leading := as / weight % groupBase
	for index := range runs {
		run := &runs[index]
		if followsNumber {
			run.state = run.states[run.state].Next[pathpattern.SymbolSpace]
		}
		run.state = run.groups[run.state].leading[leading]
	}
	for weight /= groupBase; weight > 0; weight /= groupBase {
		padded := as / weight % groupBase
		for index := range runs {
			run := &runs[index]
			run.state = run.groups[run.state].padded[padded]
		}
	}
}
