package pathpattern

import (
	"maps"
	"math"
	"slices"
)

const (
	digitCount      = 10
	maxNumberLength = 10
	// maxSearchStepsPerState ends the search in an automaton with too many ways to read a number.
	maxSearchStepsPerState = 1000
	// matched is the outcome of a number that can end a matching path. Any other is the state in which the next number begins.
	matched = -1
)

// findRequiredNumbers returns sets of AS numbers such that each matching path, unless it is empty or has an AS_SET,
// contains a number of every set. For "^64501(_[0-9]+)*_(7|8)$" they are {64501} and {7, 8}. There may be none.
//
// It reads the DFA number by number. A step that any of many numbers takes is free, and the states are visited in the
// order of how many other steps they need. The numbers that lead out of each such level form one set.
func (a Automaton) findRequiredNumbers() (sets [][]uint32) {
	if a.States == nil {
		return nil
	}
	search := a.newNumberSearch(StartState)
	for level := []int{int(StartState)}; len(level) > 0; {
		var rare []int
		level, rare = search.completeLevel(level)
		if search.isReached[matched] || search.remainingSteps < 0 {
			break
		}
		var numbers []uint32
		for _, state := range level {
			numbers = search.appendLeavingNumbers(numbers, StateID(state))
		}
		if search.remainingSteps < 0 {
			break
		}
		slices.Sort(numbers)
		if numbers = slices.Compact(numbers); len(numbers) <= search.maxSetSize {
			sets = append(sets, numbers)
		}
		level = slices.DeleteFunc(rare, func(outcome int) bool { return !search.markReached(outcome) })
		if search.isReached[matched] {
			break
		}
	}
	return sets
}

type numberSearch struct {
	states                     []State
	maxSetSize, remainingSteps int
	// isReached holds the outcomes of the levels so far.
	isReached map[int]bool
}

func (a Automaton) newNumberSearch(reached StateID) *numberSearch {
	return &numberSearch{
		states: a.States, maxSetSize: 128 + 8*len(a.States), remainingSteps: maxSearchStepsPerState * len(a.States),
		isReached: map[int]bool{int(reached): true},
	}
}

// markReached reports whether outcome is new.
func (s *numberSearch) markReached(outcome int) bool {
	isNew := !s.isReached[outcome]
	s.isReached[outcome] = true
	return isNew
}

// completeLevel adds the states to which free steps lead, and returns the outcomes of the other steps.
func (s *numberSearch) completeLevel(level []int) (completed, rare []int) {
	for index := 0; index < len(level) && !s.isReached[matched] && s.remainingSteps >= 0; index++ {
		counts := map[int]int{}
		for _, ends := range s.countNumbers(StateID(level[index])) {
			for end, count := range ends {
				counts[int(s.states[end].Next[SymbolSpace])] += count
				if s.states[end].MatchesAtEnd {
					counts[matched] += count
				}
			}
		}
		for _, outcome := range slices.Sorted(maps.Keys(counts)) {
			if counts[outcome] <= s.maxSetSize {
				rare = append(rare, outcome)
			} else if s.markReached(outcome) {
				level = append(level, outcome)
			}
		}
	}
	return level, rare
}

// countNumbers returns, for each length, how many numbers lead from start to each state.
func (s *numberSearch) countNumbers(start StateID) (countsByLength [maxNumberLength]map[StateID]int) {
	previous := map[StateID]int{start: 1}
	for index := range countsByLength {
		counts := map[StateID]int{}
		for state, count := range previous {
			for digit, next := range s.states[state].Next[:digitCount] {
				if index > 0 || digit > 0 {
					counts[next] = min(counts[next]+count, s.maxSetSize+1)
				}
			}
		}
		s.remainingSteps -= len(previous)
		countsByLength[index], previous = counts, counts
	}
	countsByLength[0][s.states[start].Next[0]]++ // AS 0 has no further digit.
	return countsByLength
}

// appendLeavingNumbers appends the numbers whose outcome from start has not been reached.
func (s *numberSearch) appendLeavingNumbers(numbers []uint32, start StateID) []uint32 {
	isLeaving := func(state StateID) bool {
		return s.states[state].MatchesAtEnd || !s.isReached[int(s.states[state].Next[SymbolSpace])]
	}
	// mayLeave holds, by length, the states from which such a number can be completed.
	var mayLeave [maxNumberLength + 1]map[StateID]bool
	countsByLength := s.countNumbers(start)
	for index, counts := range slices.Backward(countsByLength[:]) {
		mayLeave[index] = map[StateID]bool{}
		for state := range counts {
			mayLeave[index][state] = isLeaving(state) ||
				slices.ContainsFunc(s.states[state].Next[:digitCount], func(next StateID) bool { return mayLeave[index+1][next] })
		}
	}
	var visit func(state StateID, value uint64, length int)
	visit = func(state StateID, value uint64, length int) {
		s.remainingSteps--
		for digit, next := range s.states[state].Next[:digitCount] {
			number := value*digitCount + uint64(digit)
			if number > math.MaxUint32 || !mayLeave[length][next] || s.remainingSteps < 0 {
				continue
			}
			if isLeaving(next) {
				numbers = append(numbers, uint32(number))
			}
			if number != 0 {
				visit(next, number, length+1)
			}
		}
	}
	visit(start, 0, 0)
	return numbers
}
