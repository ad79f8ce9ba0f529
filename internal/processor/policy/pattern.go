package policy

import (
	"encoding/binary"
	"regexp"

	"nsfr/internal/config/pathpattern"
	"nsfr/internal/wire/bgp"
)

// groupBase is the number of values of a group of three decimal digits.
const groupBase = 1000

type stateID = pathpattern.StateID

// pathPattern matches a regular expression against the text of an AS path
// without producing the text. It runs a DFA that consumes three decimal digits
// at a time, so an AS number below one million costs two table lookups, whatever
// the expression. A state takes 4 kB.
type pathPattern struct {
	// states is nil if the DFA would be too large. The pattern then runs
	// expression, which is otherwise nil, over the text.
	expression *regexp.Regexp
	states     []pathpattern.State
	groups     []groupTransitions
	// idleState follows a space when no match is in progress, as is usual.
	idleState  stateID
	idleGroups *groupTransitions
	// filter has the last set of requirements.NumberSets, if any, and rejects most paths without the DFA.
	requirements pathpattern.Requirements
	filter       *numberFilter
}

// groupTransitions holds the next state for each group of digits.
type groupTransitions struct {
	// leading omits leading zeros, as the first group of a number does.
	leading, padded [groupBase]stateID
}

// compilePathPattern charges source to the compiler's budget. It returns previous, which is nil or an
// earlier result for source, unless the budget now gives it another engine.
func compilePathPattern(compiler *pathpattern.Compiler, source string, previous *pathPattern) (*pathPattern, error) {
	automaton, err := compiler.Compile(source)
	if err != nil {
		return nil, err
	}
	states := automaton.States
	if previous != nil && len(previous.states) == len(states) {
		return previous, nil
	}
	pattern := &pathPattern{states: states}
	if states == nil {
		pattern.expression, err = regexp.Compile(automaton.Expression)
		return pattern, err
	}
	pattern.groups = buildGroupTransitions(states)
	pattern.idleState = states[states[pathpattern.StartState].Next[0]].Next[pathpattern.SymbolSpace] // No pattern looks for AS 0.
	pattern.idleGroups = &pattern.groups[pattern.idleState]
	pattern.requirements = automaton.FindRequirements()
	if setCount := len(pattern.requirements.NumberSets); setCount > 0 {
		pattern.filter = new(numberFilter)
		for _, as := range pattern.requirements.NumberSets[setCount-1] {
			pattern.filter.add(as)
		}
	}
	return pattern, nil
}

func buildGroupTransitions(states []pathpattern.State) []groupTransitions {
	groups := make([]groupTransitions, len(states))
	for index := range states {
		for value := range groupBase {
			leading, padded := stateID(index), stateID(index)
			for weight := groupBase / 10; weight > 0; weight /= 10 {
				digit := value / weight % 10
				padded = states[padded].Next[digit]
				if value >= weight || weight == 1 {
					leading = states[leading].Next[digit]
				}
			}
			groups[index].leading[value], groups[index].padded[value] = leading, padded
		}
	}
	return groups
}

// matches takes a valid AS_PATH value.
func (p *pathPattern) matches(path []byte) bool {
	if p.states == nil {
		return p.expression.Match(bgp.AppendASPathText(nil, path))
	}
	if p.filter != nil && isOneSequence(path) && !p.filter.mayContainAny(path[2:]) {
		return false
	}
	state := pathpattern.StartState
	for segmentType, members := range bgp.IterateSegments(path) {
		if state != pathpattern.StartState {
			state = p.states[state].Next[pathpattern.SymbolSpace]
		}
		if segmentType == bgp.SegmentSet {
			state = p.consumeNumbers(p.states[state].Next[pathpattern.SymbolOpenBrace], members, pathpattern.SymbolComma)
			state = p.states[state].Next[pathpattern.SymbolCloseBrace]
		} else {
			state = p.consumeNumbers(state, members, pathpattern.SymbolSpace)
		}
	}
	return p.states[state].MatchesAtEnd
}

func (p *pathPattern) consumeNumbers(state stateID, members []byte, separator int) stateID {
	groups := p.groups
	leading := &groups[state].leading
	for offset := 0; ; {
		switch as := binary.BigEndian.Uint32(members[offset : offset+4]); {
		case as < 1e3:
			state = leading[as]
		case as < 1e6:
			state = groups[leading[as/1e3]].padded[as%1e3]
		case as < 1e9:
			state = groups[leading[as/1e6]].padded[as/1e3%1e3]
			state = groups[state].padded[as%1e3]
		default:
			state = groups[leading[as/1e9]].padded[as/1e6%1e3]
			state = groups[groups[state].padded[as/1e3%1e3]].padded[as%1e3]
		}
		if offset += 4; offset == len(members) {
			return state
		}
		// The predictable branch lets the CPU overlap the lookups of successive numbers.
		leading = &p.idleGroups.leading
		if state = p.states[state].Next[separator]; state != p.idleState {
			leading = &groups[state].leading
		}
	}
}
