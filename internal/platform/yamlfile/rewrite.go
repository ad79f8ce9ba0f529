package yamlfile

import (
	"slices"
	"strings"

	"go.yaml.in/yaml/v4"
)

// Rewrite returns the text of the document's tree, which it may modify. The library
// writes some comments where they change the syntax. In that case Rewrite moves the
// comments that follow keys above them and, if that does not suffice, drops all.
func (d *Document) Rewrite() ([]byte, error) {
	hasComments := false
	VisitNodes(d.Root, func(node *yaml.Node) {
		hasComments = hasComments || node.HeadComment != "" || node.LineComment != "" || node.FootComment != ""
		spellOutNulls(node)
	})
	for _, simplify := range []func(*yaml.Node){moveKeyComments, removeComments} {
		if text, err := Marshal(d.Root); err == nil && (!hasComments || d.matchesText(text)) {
			return text, nil
		}
		VisitNodes(d.Root, simplify)
	}
	return Marshal(d.Root)
}

func (d *Document) matchesText(text []byte) bool {
	parsed, err := Parse(d.Name, text)
	return err == nil && hasEqualContent(d.Root, parsed.Root)
}

func hasEqualContent(a, b *yaml.Node) bool {
	return a.Kind == b.Kind && a.Value == b.Value && slices.EqualFunc(a.Content, b.Content, hasEqualContent)
}

// spellOutNulls keeps the library from writing a missing value inside braces as an empty string.
func spellOutNulls(node *yaml.Node) {
	for _, child := range node.Content {
		if node.Style&yaml.FlowStyle != 0 && child.Value == "" && isNull(child) {
			child.Value = "null"
		}
	}
}

func moveKeyComments(node *yaml.Node) {
	for key := range IterateEntries(node) {
		key.HeadComment, key.LineComment = strings.Trim(key.HeadComment+"\n"+key.LineComment, "\n"), ""
	}
}

func removeComments(node *yaml.Node) {
	node.HeadComment, node.LineComment, node.FootComment = "", "", ""
}
