package scenario

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

var (
	conditionPattern = regexp.MustCompile(`^\s*([\w.*]+)\s*(==|!=|<=|>=|<|>|!~|~)\s*(.*?)\s*$`)
	savedPattern     = regexp.MustCompile(`^\$(\w+)(?:\s*([+-])\s*(\S+))?$`)
	units            = map[string]float64{"KiB": 1 << 10, "MiB": 1 << 20, "GiB": 1 << 30}
)

// condition is a parsed "PATH OPERATOR VALUE".
type condition struct {
	query    query
	operator string
	// The VALUE is literal, or the value saved as savedName plus offset.
	literal   string
	savedName string
	offset    float64
	pattern   *regexp.Regexp
}

func parseCondition(text string) (parsed condition, err error) {
	match := conditionPattern.FindStringSubmatch(text)
	if match == nil {
		return parsed, fmt.Errorf("condition %q is not PATH OPERATOR VALUE with one of == != < <= > >= ~ !~", text)
	}
	parsed.operator, parsed.literal = match[2], strings.Trim(match[3], `"`)
	if parsed.query, err = parseQuery(match[1]); err != nil {
		return parsed, err
	}
	saved := savedPattern.FindStringSubmatch(parsed.literal)
	switch {
	case strings.HasSuffix(parsed.operator, "~"):
		parsed.pattern, err = regexp.Compile(parsed.literal)
	case saved != nil:
		parsed.savedName = saved[1]
		parsed.offset, err = parseNumber(cmp.Or(saved[2]+saved[3], "0"))
	case strings.ContainsAny(parsed.operator, "<>"):
		_, err = parseNumber(parsed.literal)
	}
	return parsed, err
}

func parseNumber(text string) (float64, error) {
	digits, scale := text, 1.0
	for unit, factor := range units {
		if rest, found := strings.CutSuffix(text, unit); found {
			digits, scale = strings.TrimSpace(rest), factor
		}
	}
	number, err := strconv.ParseFloat(digits, 64)
	if err != nil {
		return 0, fmt.Errorf("%q is not a number", text)
	}
	return number * scale, nil
}

// check requires the condition of all readings, or of one if anySuffices.
func (c condition) check(readings, saved []reading, anySuffices bool) (failure error) {
	for _, actual := range readings {
		expected, err := c.getExpected(actual.owner, saved)
		if err == nil && !c.compare(actual.text, expected) {
			err = fmt.Errorf("%s: %s is %q, expected %s %s", actual.owner, c.query.path, actual.text, c.operator, expected)
		}
		if err == nil && anySuffices {
			return nil
		}
		failure = cmp.Or(failure, err)
	}
	return failure
}

// getExpected prefers the value that was saved for the same owner.
func (c condition) getExpected(owner string, saved []reading) (string, error) {
	if c.savedName == "" {
		return c.literal, nil
	}
	index := slices.IndexFunc(saved, func(candidate reading) bool { return candidate.owner == owner || len(saved) == 1 })
	if index < 0 {
		return "", fmt.Errorf("$%s has no value for %s", c.savedName, owner)
	}
	if c.offset == 0 {
		return saved[index].text, nil
	}
	number, err := parseNumber(saved[index].text)
	return strconv.FormatFloat(number+c.offset, 'f', -1, 64), err
}

func (c condition) compare(actual, expected string) bool {
	if c.pattern != nil {
		return c.pattern.MatchString(actual) == (c.operator == "~")
	}
	left, leftErr := parseNumber(actual)
	right, rightErr := parseNumber(expected)
	switch {
	case leftErr != nil || rightErr != nil:
		isEqual := strings.EqualFold(actual, expected)
		return c.operator == "==" && isEqual || c.operator == "!=" && !isEqual
	case left < right:
		return slices.Contains([]string{"<", "<=", "!="}, c.operator)
	case left > right:
		return slices.Contains([]string{">", ">=", "!="}, c.operator)
	default:
		return slices.Contains([]string{"==", "<=", ">="}, c.operator)
	}
}
