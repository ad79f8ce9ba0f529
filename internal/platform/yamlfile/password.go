package yamlfile

import (
	"errors"
	"regexp"

	"go.yaml.in/yaml/v4"
)

// A missing comma, space or line break joins a password to another value or key,
// which an error would then quote.
var (
	joinedPassword = regexp.MustCompile(`(?is)(password[\s:="']).+`)
	quotedText     = regexp.MustCompile(`"(?:[^"\\]|\\.)*"`)
)

var errJoinedPassword = errors.New(`the value is invalid, and is not shown because it seems to include a password: a "," or a line break must precede that key, and ": " must follow it`)

var errKeyWithoutValue = errors.New(`an entry has an unknown key and no value (inside braces, a value that contains "," needs quotes)`)

// mayEndPassword reports whether the unknown key of value in mapping may be the part of a password that follows a comma.
func mayEndPassword(mapping, value *yaml.Node) bool {
	return mapping.Style&yaml.FlowStyle != 0 && isNull(value)
}

// hidePassword removes what follows the word "password" in a key or a value.
func hidePassword(text string) string {
	return joinedPassword.ReplaceAllString(text, "${1}<redacted>")
}

// hideQuotedPasswords applies hidePassword to each quoted text in message.
func hideQuotedPasswords(message string) string {
	return quotedText.ReplaceAllStringFunc(message, func(quoted string) string {
		return `"` + hidePassword(quoted[1:len(quoted)-1]) + `"`
	})
}

// includesPassword reports whether the value at path has a password joined to it. An
// error about that value can quote any part of it.
func (d *Document) includesPassword(path Path) bool {
	node, _ := d.Find(path)
	if node == nil && len(path) > 0 {
		node, _ = d.Find(path[:len(path)-1]) // One scalar can stand for a list.
	}
	return node != nil && node.Kind == yaml.ScalarNode && joinedPassword.MatchString(node.Value)
}
