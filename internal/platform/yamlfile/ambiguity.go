package yamlfile

import (
	"bytes"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"go.yaml.in/yaml/v4"
)

// MaximumEntryCount limits the list items and mapping entries of a file. The
// syntax tree takes about 250 bytes for each node, however short its text is.
const MaximumEntryCount = 1_200_000

// ErrLeadingTag is the cause of an error about a value that starts with "!".
var ErrLeadingTag = errors.New(`a value that starts with "!" needs quotes, because YAML drops it as a tag (it negates nothing)`)

var errLeadingAnchor = errors.New(`a value that starts with "&" needs quotes, because YAML drops its first word as an anchor`)

var errNullOptional = errors.New(`null is ambiguous: write {} to enable it with the defaults, or omit the key`)

var errRepeatedMergeKey = errors.New(`key "<<" is repeated: write "<<: [*first, *second]", in which the first has precedence`)

// CheckEntryCount bounds the size of the syntax tree of text without building
// it. It counts the characters that can start an entry, except in comments.
func CheckEntryCount(name string, text []byte) error {
	entryCount, isKeyCounted, isComment := 0, false, false
	for index, character := range text {
		if isComment {
			isComment = !mayEndComment(text[index:])
			continue
		}
		switch character {
		case '#':
			isComment = index == 0 || text[index-1] <= ' '
		case ',', '[', '{', '?':
			entryCount++
			isKeyCounted = character == ',' || character == '{'
		case ']', '}':
			isKeyCounted = false
		case '-', ':':
			if index+1 == len(text) || text[index+1] <= ' ' || text[index+1] >= 0x80 {
				if character == '-' || !isKeyCounted {
					entryCount++
				}
				isKeyCounted = false
			}
		}
		if entryCount > MaximumEntryCount {
			cause := fmt.Errorf("the file exceeds the limit of %d list items and keys", MaximumEntryCount)
			return &Error{File: name, Line: 1 + bytes.Count(text[:index], []byte("\n")), Cause: cause}
		}
	}
	return nil
}

// mayEndComment reports whether rest starts with a line break, or with a quote that would end
// a string which the "#" was part of. A letter after such a quote would be a syntax error.
func mayEndComment(rest []byte) bool {
	switch character, size := utf8.DecodeRune(rest); character {
	case '"', '\'':
		next, _ := utf8.DecodeRune(rest[size:])
		return !unicode.IsLetter(next)
	default:
		return strings.ContainsRune("\n\r\u0085\u2028\u2029", character)
	}
}

// checkProperties records a tag or an anchor that is more likely the start of an
// unquoted value, which YAML would drop.
func (d *decoder) checkProperties(node *yaml.Node, target reflect.Value) {
	var cause error
	switch {
	case node.Tag == "!" || node.Style&yaml.TaggedStyle != 0 && !slices.Contains(standardTags, node.ShortTag()):
		cause = ErrLeadingTag
	case node.Anchor != "" && target.Kind() == reflect.String && !d.isAliased(node):
		cause = errLeadingAnchor
	default:
		return
	}
	d.document.Ambiguities = append(d.document.Ambiguities, &Error{Line: node.Line, Path: slices.Clone(d.path), Cause: cause})
}

var standardTags = []string{"!!str", "!!int", "!!float", "!!bool", "!!seq", "!!map"}

func (d *decoder) isAliased(node *yaml.Node) bool {
	if d.aliasTargets == nil {
		d.aliasTargets = FindAliasTargets(d.document.Root)
	}
	return d.aliasTargets[node]
}

// FindAliasTargets returns the nodes to which an alias below root refers.
func FindAliasTargets(root *yaml.Node) map[*yaml.Node]bool {
	targets := map[*yaml.Node]bool{}
	VisitNodes(root, func(node *yaml.Node) {
		if node.Kind == yaml.AliasNode {
			targets[node.Alias] = true
		}
	})
	return targets
}

// VisitNodes calls visit for root and each node below it. It follows no alias.
func VisitNodes(root *yaml.Node, visit func(*yaml.Node)) {
	visit(root)
	for _, child := range root.Content {
		VisitNodes(child, visit)
	}
}

// isEmptyField reports whether node, which was decoded into field, has the same
// effect as an omitted field.
func isEmptyField(node *yaml.Node, field reflect.Value) bool {
	switch {
	case field.Kind() == reflect.Bool || field.Kind() == reflect.Pointer || field.Kind() == reflect.Interface:
		return false
	case field.Kind() == reflect.String:
		return strings.TrimSpace(field.String()) == ""
	case IsScalarType(field.Type()):
		return field.IsZero()
	case field.Kind() == reflect.Struct && resolve(node).Kind != yaml.MappingNode: // A null, or a form of a Union.
		return field.IsZero()
	case field.Kind() == reflect.Struct:
		return !hasEntries(node)
	default: // A list or a map.
		return field.Len() == 0
	}
}

// hasEntries reports whether a decoded mapping, or one that it merges, sets a field.
func hasEntries(node *yaml.Node) bool {
	for key := range IterateEntries(resolve(node)) {
		if !isMergeKey(key) {
			return true
		}
	}
	return slices.ContainsFunc(listMergeSources(resolve(node)), hasEntries)
}
