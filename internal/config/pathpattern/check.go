package pathpattern

import (
	"fmt"
	"regexp"
	"regexp/syntax"
	"strings"
)

// bracketExpression captures the members of a character class.
var bracketExpression = regexp.MustCompile(`\[\^?((?:\\.|\[:\w+:\]|[^\]])*)\]`)

// classMember matches an escape, a named class, a range or one character.
var classMember = regexp.MustCompile(`\\.|\[:\w+:\]|.-.|.`)

// numberRange matches members that read as a range or list of numbers, and not of digits.
var numberRange = regexp.MustCompile(`^\d+-\d\d+$|^\d+(?:-\d+)?(?:[, ]+\d\d+(?:-\d+)?)+$`)

// numberEnd matches the rest of a pattern if that adds no digit to the current number.
var numberEnd = regexp.MustCompile(`^(?:[+*?():]|\{[\d,]+\})*(?:[_ $|]|\.[*+]|\\[bs]|$)`)

// numberAlternatives matches members that read as a choice between numbers.
var numberAlternatives = regexp.MustCompile(`\d\d\||\|\d\d`)

// digitPosition matches, with the class as "[]", where an ordered class plausibly stands for
// digits: at the end of a number that may have started earlier, or with a count.
var digitPosition = regexp.MustCompile(`(?:^|\.[*+])\[\][_$]|\[\]\{(?:\d+(?:,\d+)?|[2-9],)\}`)

// CheckBrackets returns an error if source uses brackets as another router's
// syntax does, for a path mask or for a set or range of AS numbers. As a
// character class, those match nearly every path.
func CheckBrackets(source string) error {
	startsNumber := findNumberStarts(source)
	for _, offsets := range bracketExpression.FindAllStringSubmatchIndex(source, -1) {
		class, members, rest := source[offsets[0]:offsets[1]], source[offsets[2]:offsets[3]], source[offsets[1]:]
		isWholeNumber := startsNumber[offsets[0]] && numberEnd.MatchString(rest)
		isDigitClass := listsOrderedDigits(members) && digitPosition.MatchString(source[:offsets[0]]+"[]"+rest)
		if strings.ContainsAny(members, "=*?") || repeatsCharacter(members) || numberAlternatives.MatchString(members) ||
			isWholeNumber && numberRange.MatchString(members) && !isDigitClass {
			return fmt.Errorf(`%.40q is a character class, which matches one character: write "_64999_" for a path through AS 64999, `+
				`"_(64501|64502)_" for either of two, and "_6451[2-9]_" for a range`, class)
		}
	}
	return nil
}

// findNumberStarts reports for each offset of source whether no digit has to precede it.
func findNumberStarts(source string) []bool {
	startsNumber := make([]bool, len(source)+1)
	startsNumber[0] = true
	groupOffsets := []int{0}
	for offset, character := range []byte(source) {
		next := &startsNumber[offset+1]
		switch character {
		case '(':
			*next, groupOffsets = startsNumber[offset], append(groupOffsets, offset)
		case '|':
			*next = startsNumber[groupOffsets[len(groupOffsets)-1]]
		case ')':
			*next, groupOffsets = startsNumber[offset], groupOffsets[:max(1, len(groupOffsets)-1)]
		case '?', ':':
			*next = startsNumber[offset]
		case '*', '+':
			*next = startsNumber[offset] || strings.HasSuffix(source[:offset], ".")
		case '^', '_', ' ', 'b', 's': // A letter is valid only in an escape.
			*next = true
		}
	}
	return startsNumber
}

// listsOrderedDigits reports whether members is the shortest way to write its digits, as "1-37" is and "1-1023" is not.
func listsOrderedDigits(members string) bool {
	minimum := byte('0')
	for _, member := range classMember.FindAllString(members, -1) {
		first, last := member[0], member[len(member)-1]
		if first < minimum || last > '9' || len(member) > 1 && first >= last {
			return false
		}
		minimum = last + 2
	}
	return true
}

func repeatsCharacter(members string) bool {
	var isListed [256]bool
	for _, member := range classMember.FindAllString(members, -1) {
		if member[0] == '\\' || member[0] == '[' {
			continue
		}
		for character := int(member[0]); character <= int(member[len(member)-1]); character++ {
			if isListed[character] {
				return true
			}
			isListed[character] = true
		}
	}
	return false
}

// CheckLiterals returns an error if the valid pattern source demands a
// character that no path contains, as "AS64999" or "!_64999_" does.
func CheckLiterals(source string) error {
	tree, err := parse(source)
	if err != nil {
		return err
	}
	if character, found := findForeignLiteral(tree); found {
		return fmt.Errorf(`%q never occurs in a path, which holds only decimal AS numbers and spaces: write "_64999_" for a path through AS 64999`, character)
	}
	return nil
}

func findForeignLiteral(tree *syntax.Regexp) (rune, bool) {
	for _, character := range tree.Rune {
		if tree.Op == syntax.OpLiteral && !strings.ContainsRune(alphabet, character) {
			return character, true
		}
	}
	for _, child := range tree.Sub {
		if character, found := findForeignLiteral(child); found {
			return character, true
		}
	}
	return 0, false
}

// CheckSyntax returns an error unless source is a valid pattern.
func CheckSyntax(source string) error {
	_, err := parse(source)
	return err
}
