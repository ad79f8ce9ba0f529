package yamlfile

import (
	"cmp"
	"fmt"
	"iter"
	"reflect"
	"slices"
	"strings"

	"go.yaml.in/yaml/v4"
)

// Limits that bound the work for files with nested or recursive aliases.
const (
	maximumAliasedNodeCount = 2_000_000
	maximumDepth            = 64
)

// decoder binds nodes to Go values. It stops at the first error.
type decoder struct {
	path               Path
	depth              int
	remainingNodeCount int
}

func (d *decoder) errorf(node *yaml.Node, format string, arguments ...any) error {
	return &Error{Line: node.Line, Path: slices.Clone(d.path), Cause: fmt.Errorf(format, arguments...)}
}

func (d *decoder) decode(node *yaml.Node, target reflect.Value) error {
	d.depth++
	defer func() { d.depth-- }()
	if d.remainingNodeCount--; d.remainingNodeCount < 0 || d.depth > maximumDepth {
		return d.errorf(node, "aliases expand to more than %d values or %d levels", maximumAliasedNodeCount, maximumDepth)
	}
	node = resolve(node)
	if node.Style&yaml.TaggedStyle != 0 && !strings.HasPrefix(node.ShortTag(), "!!") {
		return d.errorf(node, `a value that starts with "!" needs quotes`)
	}
	if target.Kind() == reflect.Pointer {
		if target.IsNil() {
			target.Set(reflect.New(target.Type().Elem()))
		}
		target = target.Elem()
	}
	_, isCustom := target.Addr().Interface().(yaml.Unmarshaler)
	if isCustom || target.Kind() == reflect.Interface {
		if err := node.Load(target.Addr().Interface(), yaml.WithKnownFields()); err != nil {
			return d.errorf(node, "%w", err)
		}
		return nil
	}
	switch {
	case IsScalarType(target.Type()):
		if err := decodeScalar(node, target); err != nil {
			return d.errorf(node, "%w", err)
		}
		return nil
	case isNull(node):
		return nil
	case target.Kind() == reflect.Slice:
		return d.decodeList(node, target)
	default:
		return d.decodeMapping(node, target)
	}
}

func (d *decoder) decodeElement(element any, node *yaml.Node, target reflect.Value) error {
	d.path = append(d.path, element)
	err := d.decode(node, target)
	d.path = d.path[:len(d.path)-1]
	return err
}

// decodeList also accepts one scalar for a list of scalars.
func (d *decoder) decodeList(node *yaml.Node, target reflect.Value) error {
	items := node.Content
	if node.Kind == yaml.ScalarNode && IsScalarType(target.Type().Elem()) {
		items = []*yaml.Node{node}
	} else if node.Kind != yaml.SequenceNode {
		return d.errorf(node, `expected a list, in which each item starts with "- "`)
	}
	target.Set(reflect.MakeSlice(target.Type(), len(items), len(items)))
	for index, item := range items {
		if err := d.decodeElement(index, item, target.Index(index)); err != nil {
			return err
		}
	}
	return nil
}

func (d *decoder) decodeMapping(node *yaml.Node, target reflect.Value) error {
	if node.Kind != yaml.MappingNode {
		return d.errorf(node, `expected a mapping of "key: value" pairs`)
	}
	if err := d.decodeMergeKeys(node, target); err != nil {
		return err
	}
	lineByName := make(map[string]int, len(node.Content)/2)
	for key, value := range iterateEntries(node) {
		if isMergeKey(key) {
			continue
		}
		name, decodeEntry := key.Value, d.decodeMapEntry
		if target.Kind() == reflect.Struct {
			name, decodeEntry = normalizeFieldName(name), d.decodeField
		}
		if line, repeated := lineByName[name]; repeated {
			return d.errorf(key, "key %q is already set on line %d", key.Value, line)
		}
		lineByName[name] = key.Line
		if err := decodeEntry(key, value, target); err != nil {
			return err
		}
	}
	return nil
}

// decodeMergeKeys applies "<<" entries. Earlier sources take precedence.
func (d *decoder) decodeMergeKeys(node *yaml.Node, target reflect.Value) error {
	for key, value := range iterateEntries(node) {
		if !isMergeKey(key) {
			continue
		}
		sources := []*yaml.Node{value}
		if value.Kind == yaml.SequenceNode {
			sources = value.Content
		}
		for _, source := range slices.Backward(sources) {
			if err := d.decode(source, target); err != nil {
				return err
			}
		}
	}
	return nil
}

func (d *decoder) decodeMapEntry(keyNode, valueNode *yaml.Node, target reflect.Value) error {
	key, value := reflect.New(target.Type().Key()).Elem(), reflect.New(target.Type().Elem()).Elem()
	if err := d.decode(keyNode, key); err != nil {
		return err
	}
	if err := d.decodeElement(keyNode.Value, valueNode, value); err != nil {
		return err
	}
	if target.IsNil() {
		target.Set(reflect.MakeMap(target.Type()))
	}
	target.SetMapIndex(key, value)
	return nil
}

func (d *decoder) decodeField(key, value *yaml.Node, target reflect.Value) error {
	var validNames []string
	keyName := normalizeFieldName(key.Value)
	for field, fieldValue := range IterateFields(target) {
		if field.Name == keyName {
			fieldValue.SetZero() // A key replaces the whole value of a merged key.
			return d.decodeElement(field.Name, value, fieldValue)
		}
		validNames = append(validNames, field.Name)
	}
	return d.errorf(key, "unknown field %q (valid fields: %s)", key.Value, strings.Join(validNames, ", "))
}

// Field is the yaml tag of a struct field.
type Field struct {
	Name            string
	omitEmpty, flow bool
}

// IterateFields yields the tag and the value of each field of a struct,
// including the fields of inlined structs.
func IterateFields(value reflect.Value) iter.Seq2[Field, reflect.Value] {
	return func(yield func(Field, reflect.Value) bool) { yieldFields(value, yield) }
}

func yieldFields(value reflect.Value, yield func(Field, reflect.Value) bool) bool {
	for structField, fieldValue := range value.Fields() {
		name, options, _ := strings.Cut(structField.Tag.Get("yaml"), ",")
		proceed := true
		if options == "inline" {
			proceed = yieldFields(fieldValue, yield)
		} else if name != "-" && structField.IsExported() {
			name = cmp.Or(name, strings.ToLower(structField.Name))
			proceed = yield(Field{name, strings.Contains(options, "omitempty"), strings.Contains(options, "flow")}, fieldValue)
		}
		if !proceed {
			return false
		}
	}
	return true
}

func iterateEntries(node *yaml.Node) iter.Seq2[*yaml.Node, *yaml.Node] {
	return func(yield func(key, value *yaml.Node) bool) {
		if node.Kind != yaml.MappingNode {
			return
		}
		for entry := range slices.Chunk(node.Content, 2) {
			if !yield(resolve(entry[0]), entry[1]) {
				return
			}
		}
	}
}

func normalizeFieldName(name string) string {
	return strings.ReplaceAll(strings.ToLower(name), "-", "_")
}

// resolve returns the content of a document node or the target of an alias.
func resolve(node *yaml.Node) *yaml.Node {
	if node.Kind == yaml.DocumentNode && len(node.Content) == 1 {
		node = node.Content[0]
	}
	if node.Kind == yaml.AliasNode && node.Alias != nil {
		node = node.Alias
	}
	return node
}

func isNull(node *yaml.Node) bool {
	return node.ShortTag() == "!!null"
}

func isMergeKey(key *yaml.Node) bool {
	return key.Value == "<<" && key.Style&(yaml.SingleQuotedStyle|yaml.DoubleQuotedStyle) == 0
}
