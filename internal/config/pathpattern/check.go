package pathpattern

import (
	"errors"
	"fmt"
	"regexp"
	"regexp/syntax"
	"strings"
)

// bracketExpression captures the members of a character class.
var bracketExpression = regexp.MustCompile(`\[\^?((?:\\.|\[:\w+:\]|[^\]])*)\]`)

// classMember matches an escape, a named class, a range or one character.
var classMember = regexp.MustCompile(`\\.|\[:\w+:\]|.-.|.`)

// CheckBrackets returns an error if source uses brackets as another router's
// syntax does, for a path mask or for a set or range of AS numbers. As a
// character class, those match nearly every path.
func CheckBrackets(source string) error {
	for _, class := range bracketExpression.FindAllStringSubmatch(source, -1) {
		if strings.ContainsAny(class[1], "=*?") || repeatsCharacter(class[1]) {
			return fmt.Errorf(`%.40q is a character class, which matches one character: write "_64999_" for a path through AS 64999, `+
				`"_(64501|64502)_" for either of two, and "_6451[2-9]_" for a range`, class[0])
		}
	}
	return nil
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

// CheckEmptyMatch returns an error if the pattern matches at an end of every
// path without reading a character, as "_${AS}_" does with an empty variable.
func (a Automaton) CheckEmptyMatch() error {
	expression, err := regexp.Compile(a.Expression)
	if err != nil {
		return err
	}
	if match := expression.FindStringIndex("x"); match != nil && match[0] == match[1] {
		return errors.New(`matches every path, because it requires no AS number: add the missing number, or omit as_path`)
	}
	return nil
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
