package pathpattern

import (
	"slices"
	"strconv"
)

// Requirements describes the paths that a pattern matches, except those that are empty or have an AS_SET.
type Requirements struct {
	// NumberSets are sets of AS numbers such that each matching path contains a number of every set. There may be none.
	NumberSets [][]uint32
	// Run is nil unless the only set is one number, with which each matching path begins.
	Run *Run
}

// Run states that each matching path either consists of AS alone, with any prepending, or contains one of Successors.
// For "^64501(_64501)*(_7)*$", AS is 64501 and Successors is {7}.
type Run struct {
	AS         uint32
	Successors []uint32
	// MatchesEveryLength is set if the pattern matches each path that consists of AS alone.
	MatchesEveryLength bool
}

// FindRequirements returns the zero value for a pattern in the slow engine.
func (a Automaton) FindRequirements() Requirements {
	requirements := Requirements{NumberSets: a.findRequiredNumbers()}
	if sets := requirements.NumberSets; len(sets) == 1 && len(sets[0]) == 1 {
		requirements.Run = a.findRun(sets[0][0])
	}
	return requirements
}

// findRun returns nil unless a few numbers, and at least one, can follow a run of as at the start of a matching path.
func (a Automaton) findRun(as uint32) *Run {
	// The complement of as stands for the numbers that the pattern does not name. If it is named, the result may be nil needlessly.
	deadState := a.readNumber(StartState, ^as).Next[SymbolSpace]
	if a.mayMatch(deadState) {
		return nil
	}
	run, search, isVisited := &Run{AS: as, MatchesEveryLength: true}, a.newNumberSearch(deadState), map[StateID]bool{}
	for state := StartState; !isVisited[state]; {
		if a.readNumber(state, ^as).Next[SymbolSpace] != deadState {
			return nil
		}
		isVisited[state], run.Successors = true, search.appendLeavingNumbers(run.Successors, state)
		end := a.readNumber(state, as)
		state, run.MatchesEveryLength = end.Next[SymbolSpace], run.MatchesEveryLength && end.MatchesAtEnd
	}
	slices.Sort(run.Successors)
	run.Successors = slices.DeleteFunc(slices.Compact(run.Successors), func(number uint32) bool { return number == as })
	if search.remainingSteps < 0 || len(run.Successors) == 0 || len(run.Successors) > search.maxSetSize {
		return nil
	}
	return run
}

// readNumber returns the state after the digits of number.
func (a Automaton) readNumber(state StateID, number uint32) *State {
	for _, digit := range strconv.FormatUint(uint64(number), digitCount) {
		state = a.States[state].Next[digit-'0']
	}
	return &a.States[state]
}

// mayMatch reports whether any text leads from start to a match.
func (a Automaton) mayMatch(start StateID) bool {
	isVisited := map[StateID]bool{start: true}
	for queue := []StateID{start}; len(queue) > 0; queue = queue[1:] {
		state := &a.States[queue[0]]
		if state.MatchesAtEnd {
			return true
		}
		for _, next := range state.Next {
			if !isVisited[next] {
				isVisited[next], queue = true, append(queue, next)
			}
		}
	}
	return false
}
