package pathpattern

import (
	"errors"
	"regexp"
	"regexp/syntax"
	"slices"
	"unicode"
)

// emptyOperand finds what an empty template variable leaves behind: adjacent
// separators, or an empty group or alternative.
var emptyOperand = regexp.MustCompile(`__|[(:|][|)]|^\||\|$`)

// separatorAtAnchor finds the same for a variable at the start or the end of the path.
var separatorAtAnchor = regexp.MustCompile(`\^\(*_|_\$`)

// CheckBreadth returns an error if the pattern source, which a is compiled from,
// matches every path although it seems to select some, as ".*_${AS}_.*" does with
// an empty variable. A plain wildcard such as ".*" or "^[0-9]+_" passes.
func (a Automaton) CheckBreadth(source string) error {
	tree, err := parse(source)
	if err != nil {
		return err
	}
	expression, err := regexp.Compile(a.Expression)
	if err != nil {
		return err
	}
	match := expression.FindStringIndex("x")
	readsNoCharacter := match != nil && match[0] == match[1]
	seemsSelective := namesDigit(tree) || emptyOperand.MatchString(source) || separatorAtAnchor.MatchString(source) && expression.MatchString("")
	if readsNoCharacter || seemsSelective && a.matchesEveryPath() {
		return errors.New(`matches every path, because it requires no AS number: add the missing number, or omit as_path`)
	}
	return nil
}

// namesDigit reports whether tree tells some of the digits 1 to 9 from the others.
func namesDigit(tree *syntax.Regexp) bool {
	switch tree.Op {
	case syntax.OpLiteral:
		return slices.ContainsFunc(tree.Rune, unicode.IsDigit)
	case syntax.OpCharClass:
		var digitCount rune
		for bounds := range slices.Chunk(tree.Rune, 2) {
			digitCount += max(0, min(bounds[1], '9')-max(bounds[0], '1')+1)
		}
		return digitCount > 0 && digitCount < 9
	}
	return slices.ContainsFunc(tree.Sub, namesDigit)
}

// matchesEveryPath reports whether the DFA accepts every sequence of one or more
// numbers without leading zeros. It reports false if there is no DFA.
func (a Automaton) matchesEveryPath() bool {
	if a.States == nil {
		return false
	}
	// queue holds the states in which a number can end.
	var queue []StateID
	isQueued := make([]bool, len(a.States))
	addDigits := func(id StateID, firstDigit int) {
		for _, next := range a.States[id].Next[firstDigit:SymbolSpace] {
			if !isQueued[next] {
				isQueued[next], queue = true, append(queue, next)
			}
		}
	}
	for addDigits(StartState, 1); len(queue) > 0; queue = queue[1:] {
		if !a.States[queue[0]].MatchesAtEnd {
			return false
		}
		addDigits(queue[0], 0)
		addDigits(a.States[queue[0]].Next[SymbolSpace], 1)
	}
	return true
}
