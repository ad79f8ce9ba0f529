// Package pathpattern checks AS-path patterns and compiles them to deterministic
// finite automata (DFAs), within a budget that all patterns of a config share.
//
// A pattern is an RE2 expression over the decimal AS numbers of a path, joined by
// spaces. "_" matches a separator or an end.
package pathpattern

import (
	"fmt"
	"regexp/syntax"
	"strings"
)

// The budget of one config. It bounds the memory of its patterns to about
// 200 MiB, and their compilation to a few seconds.
const (
	// MaximumTextSize limits the bytes of all distinct patterns. The caller checks
	// it, because parsing takes 130 times the size of a pattern.
	MaximumTextSize = 1 << 20
	// MaximumStateCount limits the DFA states. Package policy spends 4 kB on each.
	MaximumStateCount = 40_000
	// MaximumInstructionCount limits the size of the expressions, with repetitions expanded.
	MaximumInstructionCount = 500_000
	// maximumStepCount limits the instructions visited by the subset construction.
	maximumStepCount = 100_000_000
)

// Automaton is a compiled pattern.
type Automaton struct {
	// Expression is the pattern in the syntax of package regexp.
	Expression string
	// States is nil if the DFA is too large. Expression then does the matching.
	States []State
}

// Compiler compiles the patterns of one config. The zero value has the whole budget.
type Compiler struct {
	stateCount, instructionCount, stepCount int
}

// Compile returns the automaton of source. It builds no DFA once the budget is
// exceeded, so the result is always correct, but may be slow: see CheckBudget.
func (c *Compiler) Compile(source string) (Automaton, error) {
	tree, err := parse(source)
	if err != nil {
		return Automaton{}, err
	}
	automaton := Automaton{Expression: expand(source)}
	if c.IsExhausted() {
		return automaton, nil
	}
	program, err := syntax.Compile(tree.Simplify())
	if err != nil {
		return Automaton{}, err
	}
	c.instructionCount += len(program.Inst)
	automaton.States = c.buildDFA(program)
	return automaton, nil
}

// IsExhausted reports whether CheckBudget fails.
func (c *Compiler) IsExhausted() bool { return c.CheckBudget() != nil }

// CheckBudget returns an error if the patterns so far exceed the budget.
func (c *Compiler) CheckBudget() error {
	switch {
	case c.stateCount > MaximumStateCount:
		return fmt.Errorf("the as_path patterns up to this one exceed the budget of %d automaton states", MaximumStateCount)
	case c.instructionCount > MaximumInstructionCount:
		return fmt.Errorf("the as_path patterns up to this one exceed the budget of %d instructions", MaximumInstructionCount)
	case c.stepCount > maximumStepCount:
		return fmt.Errorf("the as_path patterns up to this one exceed the budget of %d compilation steps", maximumStepCount)
	default:
		return nil
	}
}

func expand(source string) string {
	return strings.ReplaceAll(source, "_", `(?:^|[ ,{}]|$)`)
}

func parse(source string) (*syntax.Regexp, error) {
	if _, err := syntax.Parse(source, syntax.Perl); err != nil {
		return nil, err // It quotes the pattern as written.
	}
	tree, err := syntax.Parse(expand(source), syntax.Perl)
	if err != nil {
		return nil, fmt.Errorf(`"_" cannot be escaped or inside brackets: %w`, err)
	}
	return tree, nil
}
