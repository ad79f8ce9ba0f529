package policy

import (
	"fmt"
	"regexp/syntax"
	"slices"
)

// alphabet lists the characters of an AS path's text. A symbol is an index into
// it, so a digit is its own symbol.
const alphabet = "0123456789 ,{}"

const (
	symbolSpace = 10 + iota
	symbolComma
	symbolOpenBrace
	symbolCloseBrace
)

// maxStateCount limits a pattern to 16 MB. An alternation of 1,000 AS numbers
// fits, and an expression whose DFA grows exponentially does not.
const maxStateCount = 4096

// noCharacter stands for the start or the end of the text.
const noCharacter rune = -1

type stateID uint16

const (
	// startState is never entered again.
	startState stateID = iota
	// matchState is never left.
	matchState
)

type dfaState struct {
	next         [len(alphabet)]stateID
	matchesAtEnd bool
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
	stateIDs map[string]stateID
}

// buildDFA returns nil if program needs more than maxStateCount states.
func buildDFA(program *syntax.Prog) []dfaState {
	builder := dfaBuilder{
		program:  program,
		subsets:  []nfaSubset{startState: {previous: noCharacter}, matchState: {}},
		stateIDs: map[string]stateID{},
	}
	var states []dfaState
	for len(states) < len(builder.subsets) {
		if len(builder.subsets) > maxStateCount {
			return nil
		}
		states = append(states, builder.buildState(stateID(len(states))))
	}
	return states
}

func (b *dfaBuilder) buildState(id stateID) dfaState {
	var state dfaState
	_, state.matchesAtEnd = b.computeClosure(id, noCharacter)
	for symbol, character := range alphabet {
		if consumers, isMatch := b.computeClosure(id, character); isMatch {
			state.next[symbol] = matchState
		} else {
			state.next[symbol] = b.internSubset(advance(consumers, character))
		}
	}
	return state
}

// computeClosure follows the epsilon transitions that are possible in state id
// before the character next. It returns the instructions that consume a
// character, or reports a match.
func (b *dfaBuilder) computeClosure(id stateID, next rune) (consumers []*syntax.Inst, isMatch bool) {
	if id == matchState {
		return nil, true
	}
	subset := b.subsets[id]
	visited := make([]bool, len(b.program.Inst))
	queue := append([]uint32{uint32(b.program.Start)}, subset.instructions...)
	for ; len(queue) > 0; queue = queue[1:] {
		if visited[queue[0]] {
			continue
		}
		visited[queue[0]] = true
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

func (b *dfaBuilder) internSubset(subset nfaSubset) stateID {
	key := fmt.Sprint(subset)
	id, exists := b.stateIDs[key]
	if !exists {
		id = stateID(len(b.subsets))
		b.stateIDs[key], b.subsets = id, append(b.subsets, subset)
	}
	return id
}
