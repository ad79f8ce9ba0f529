package pathpattern

import (
	"encoding/binary"
	"regexp/syntax"
	"slices"
)

// alphabet lists the characters of an AS path's text. A symbol is an index into
// it, so a digit is its own symbol.
const alphabet = "0123456789 ,{}"

// The symbols that are not digits.
const (
	SymbolSpace = 10 + iota
	SymbolComma
	SymbolOpenBrace
	SymbolCloseBrace
)

// maximumPatternStateCount limits a pattern to 16 MB. An alternation of 1,000 AS numbers
// fits, and an expression whose DFA grows exponentially does not.
const maximumPatternStateCount = 4096

// noCharacter stands for the start or the end of the text.
const noCharacter rune = -1

// StateID is an index into Automaton.States.
type StateID uint16

const (
	// StartState is never entered again.
	StartState StateID = iota
	// matchState is never left.
	matchState
)

// State is a DFA state, with its successor for each symbol.
type State struct {
	Next         [len(alphabet)]StateID
	MatchesAtEnd bool
}

// nfaSubset is what a DFA state stands for. Assertions such as "$" depend on the
// next character, so the instructions are those before the epsilon closure.
type nfaSubset struct {
	// previous represents the class of the last character: none, digit or separator.
	previous     rune
	instructions []uint32
}

// dfaBuilder performs the subset construction for an unanchored search.
type dfaBuilder struct {
	program  *syntax.Prog
	subsets  []nfaSubset
	stateIDs map[string]StateID
	// visitedAt holds the closureCount at which each instruction was last visited.
	visitedAt               []int
	closureCount, stepCount int
}

// buildDFA returns nil if program needs more than maximumPatternStateCount
// states, or exceeds the budget. The abandoned states count against the budget,
// which thus also limits the patterns that need the slow engine.
func (c *Compiler) buildDFA(program *syntax.Prog) []State {
	builder := dfaBuilder{
		program:   program,
		subsets:   []nfaSubset{StartState: {previous: noCharacter}, matchState: {}},
		stateIDs:  map[string]StateID{},
		visitedAt: make([]int, len(program.Inst)),
	}
	var states []State
	for len(states) < len(builder.subsets) {
		if len(states) == maximumPatternStateCount || c.IsExhausted() {
			return nil
		}
		states = append(states, builder.buildState(StateID(len(states))))
		c.stateCount, c.stepCount, builder.stepCount = c.stateCount+1, c.stepCount+builder.stepCount, 0
	}
	return states
}

func (b *dfaBuilder) buildState(id StateID) State {
	var state State
	_, state.MatchesAtEnd = b.computeClosure(id, noCharacter)
	for symbol, character := range alphabet {
		if consumers, isMatch := b.computeClosure(id, character); isMatch {
			state.Next[symbol] = matchState
		} else {
			state.Next[symbol] = b.internSubset(advance(consumers, character))
		}
	}
	return state
}

// computeClosure follows the epsilon transitions that are possible in state id
// before the character next. It returns the instructions that consume a
// character, or reports a match.
func (b *dfaBuilder) computeClosure(id StateID, next rune) (consumers []*syntax.Inst, isMatch bool) {
	if id == matchState {
		return nil, true
	}
	subset := b.subsets[id]
	b.closureCount++
	queue := append([]uint32{uint32(b.program.Start)}, subset.instructions...)
	for ; len(queue) > 0; queue = queue[1:] {
		if b.stepCount++; b.visitedAt[queue[0]] == b.closureCount {
			continue
		}
		b.visitedAt[queue[0]] = b.closureCount
		switch instruction := &b.program.Inst[queue[0]]; instruction.Op {
		case syntax.InstMatch:
			return nil, true
		case syntax.InstAlt, syntax.InstAltMatch:
			queue = append(queue, instruction.Out, instruction.Arg)
		case syntax.InstCapture, syntax.InstNop:
			queue = append(queue, instruction.Out)
		case syntax.InstEmptyWidth:
			if instruction.MatchEmptyWidth(subset.previous, next) {
				queue = append(queue, instruction.Out)
			}
		case syntax.InstRune, syntax.InstRune1, syntax.InstRuneAny, syntax.InstRuneAnyNotNL:
			consumers = append(consumers, instruction)
		case syntax.InstFail:
		}
	}
	return consumers, false
}

// advance returns the subset that follows character.
func advance(consumers []*syntax.Inst, character rune) nfaSubset {
	subset := nfaSubset{previous: ' '}
	if syntax.IsWordChar(character) {
		subset.previous = '0'
	}
	for _, instruction := range consumers {
		if instruction.MatchRune(character) {
			subset.instructions = append(subset.instructions, instruction.Out)
		}
	}
	slices.Sort(subset.instructions)
	subset.instructions = slices.Compact(subset.instructions)
	return subset
}

func (b *dfaBuilder) internSubset(subset nfaSubset) StateID {
	key := append(make([]byte, 0, 64), byte(subset.previous))
	for _, instruction := range subset.instructions {
		key = binary.AppendUvarint(key, uint64(instruction))
	}
	id, exists := b.stateIDs[string(key)]
	if !exists {
		id = StateID(len(b.subsets))
		b.stateIDs[string(key)], b.subsets = id, append(b.subsets, subset)
	}
	return id
}
