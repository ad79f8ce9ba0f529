// Package yamlfile loads the YAML files that people write: configs, topologies
// and scenarios.
//
// The YAML library parses the syntax. This package binds the node tree to Go
// values by their yaml tags, more strictly than the library does: integers are
// decimal, a scalar field cannot be left empty, and unknown or repeated keys are
// errors. Field names ignore letter case and may use "-" for "_". Every error
// names the file, the line, the field and the cause, including the errors of a
// later validation step (see Errorf and Document.Locate).
package yamlfile

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"reflect"
	"regexp"
	"slices"
	"strings"

	"go.yaml.in/yaml/v4"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// MaximumSize is the size limit of a file in bytes.
const MaximumSize = 48 << 20

// Document is the syntax tree of a file.
type Document struct {
	Name string
	Root *yaml.Node
	// Ambiguities lists the values whose start YAML has dropped, and repeated merge keys. Only
	// DecodeLeniently returns a document that has any.
	Ambiguities []*Error
	// EmptyFields lists the fields that are present, but equal to omitted ones.
	// It excludes booleans and pointers.
	EmptyFields []EmptyField
	textSize    int
}

// EmptyField is an element of Document.EmptyFields.
type EmptyField struct {
	Path Path
	// IsMapping distinguishes "{}" from a missing value.
	IsMapping bool
}

// ReadFile returns the text of a file as UTF-8 without a byte-order mark.
func ReadFile(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	var text bytes.Buffer
	if status, err := file.Stat(); err == nil {
		text.Grow(int(min(status.Size(), MaximumSize)) + bytes.MinRead)
	}
	if _, err := text.ReadFrom(io.LimitReader(transform.NewReader(file, unicode.BOMOverride(transform.Nop)), MaximumSize+1)); err != nil {
		return nil, err
	}
	return text.Bytes(), checkSize(path, text.Bytes())
}

func checkSize(name string, text []byte) error {
	if len(text) > MaximumSize {
		return fmt.Errorf("%s: the file exceeds the limit of %d MiB", name, MaximumSize>>20)
	}
	return nil
}

// Load reads the file at path and decodes it into the pointer target.
func Load(path string, target any) (*Document, error) {
	text, err := ReadFile(path)
	if err != nil {
		return nil, err
	}
	return Decode(path, text, target)
}

// Decode decodes text into the pointer target. Errors call the file name.
func Decode(name string, text []byte, target any) (*Document, error) {
	if err := CheckEntryCount(name, text); err != nil {
		return nil, err
	}
	document, err := DecodeLeniently(name, text, target)
	if err == nil && len(document.Ambiguities) > 0 {
		return nil, document.Locate(document.Ambiguities[0])
	}
	return document, err
}

// DecodeLeniently is Decode for a text that was accepted before. It tolerates
// Document.Ambiguities and any number of entries.
func DecodeLeniently(name string, text []byte, target any) (*Document, error) {
	document, err := Parse(name, text)
	if err != nil {
		return nil, err
	}
	if err := document.DecodeNode(document.Root, nil, target); err != nil {
		return nil, err
	}
	return document, nil
}

// DecodeNode decodes node, which is at path in the document, into the pointer target. It is as lenient as DecodeLeniently.
func (d *Document) DecodeNode(node *yaml.Node, path Path, target any) error {
	decoder := decoder{document: d, path: slices.Clip(path), remainingNodeCount: d.textSize + maximumAliasedNodeCount}
	return d.Locate(decoder.decode(node, reflect.ValueOf(target).Elem()))
}

// Parse checks the syntax of text, which must hold exactly one YAML document.
func Parse(name string, text []byte) (*Document, error) {
	if err := checkSize(name, text); err != nil {
		return nil, err
	}
	document := &Document{Name: name, textSize: len(text)}
	if crlf := []byte("\r\n"); bytes.Contains(text, crlf) { // The library reads CRLF after a comment as two line breaks.
		text = bytes.ReplaceAll(text, crlf, []byte("\n"))
	}
	loader, err := yaml.NewLoader(bytes.NewReader(text))
	if err != nil {
		return nil, err
	}
	for {
		var node yaml.Node
		switch err := loader.Load(&node); {
		case errors.Is(err, io.EOF) && document.Root == nil:
			return nil, &Error{File: name, Line: 1, Cause: errors.New("the file is empty")}
		case errors.Is(err, io.EOF):
			return document, nil
		case err != nil:
			return nil, convertSyntaxError(name, text, err)
		case isNull(resolve(&node)):
		case document.Root != nil:
			return nil, &Error{File: name, Line: node.Line, Cause: errors.New("a second YAML document starts here, but a file holds only one")}
		default:
			document.Root = &node
		}
	}
}

func convertSyntaxError(name string, text []byte, err error) error {
	syntaxError, ok := errors.AsType[*yaml.LoadError](err)
	if !ok {
		return fmt.Errorf("%s: %w", name, err)
	}
	line, message := syntaxError.Mark.Line, syntaxError.Message
	if line == 0 { // Encoding errors carry only a byte offset.
		line = 1 + bytes.Count(text[:min(syntaxError.Mark.Index, len(text))], []byte("\n"))
	}
	if strings.HasPrefix(message, "unknown anchor") { // The library quotes the name, which may be a password.
		message = "an alias refers to no anchor"
	}
	if start := syntaxError.ContextMark.Line; start != 0 && start != line {
		message += fmt.Sprintf(" (%s that starts on line %d)", syntaxError.ContextMsg, start)
	}
	if suspectLine, cause := findInvisibleCause(text, line); cause != "" {
		message += fmt.Sprintf("; line %d %s", suspectLine, cause)
	} else if cause := findUnquotedValue(text, line); cause != "" {
		message += "; a value that " + cause + " needs quotes"
	}
	return &Error{File: name, Line: line, Cause: fmt.Errorf("invalid YAML: %s", message)}
}

// findInvisibleCause looks on errorLine and the line before it for characters
// that look like spaces, which the library's message does not name.
func findInvisibleCause(text []byte, errorLine int) (lineNumber int, cause string) {
	for line := range bytes.Lines(text) {
		switch lineNumber++; {
		case lineNumber < errorLine-1 || lineNumber > errorLine:
		case bytes.HasPrefix(bytes.TrimLeft(line, " "), []byte("\t")):
			return lineNumber, "is indented with a tab, but YAML needs spaces"
		case bytes.ContainsRune(line, '\u00a0'):
			return lineNumber, "has a non-breaking space (U+00A0)"
		}
	}
	return 0, ""
}

// unquotedValue captures the first character of a value that is a YAML
// indicator, or else a ": " inside a value.
var unquotedValue = regexp.MustCompile(`(?:: |- )\s*([@%*&!|>?,` + "`" + `])|: [^'"{}\[,#]*(:)(?:\s|$)`)

// findUnquotedValue describes a value on errorLine that YAML reads as syntax.
func findUnquotedValue(text []byte, errorLine int) string {
	for line := range bytes.Lines(text) {
		if errorLine--; errorLine != 0 {
			continue
		}
		if match := unquotedValue.FindSubmatch(line); match != nil && len(match[1]) > 0 {
			return fmt.Sprintf("starts with %q", match[1])
		} else if match != nil {
			return `contains ": "`
		}
	}
	return ""
}

// Find returns the node at path and its line. If the file lacks that field, the
// node is nil and the line is that of its closest ancestor.
func (d *Document) Find(path Path) (node *yaml.Node, line int) {
	if d.Root == nil {
		return nil, 0
	}
	node = resolve(d.Root)
	line = node.Line
	for _, element := range path {
		start, value := findChild(node, element, map[*yaml.Node]bool{})
		if value == nil {
			return nil, line
		}
		node, line = resolve(value), start.Line
	}
	return node, line
}

// findChild returns the first node and the value of one element of parent.
func findChild(parent *yaml.Node, element any, visited map[*yaml.Node]bool) (start, value *yaml.Node) {
	if index, ok := element.(int); ok && parent.Kind == yaml.SequenceNode && index < len(parent.Content) {
		return parent.Content[index], parent.Content[index]
	}
	name := fmt.Sprint(element)
	for key, candidate := range IterateEntries(parent) {
		if key.Value == name {
			return key, candidate
		}
		if len(key.Value) == len(name) && normalizeFieldName(key.Value) == name {
			start, value = key, candidate
		}
	}
	visited[parent] = true
	for _, source := range listMergeSources(parent) {
		if value == nil && !visited[resolve(source)] {
			start, value = findChild(resolve(source), element, visited)
		}
	}
	return start, value
}
