package yamlfile

import (
	"cmp"
	"errors"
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
	// bytesPerNode converts the length of a scalar to a number of nodes.
	bytesPerNode = 64
)

var errUnknownField = errors.New("unknown field")

// decoder binds nodes to Go values. It stops at the first error.
type decoder struct {
	document           *Document
	aliasTargets       map[*yaml.Node]bool
	path               Path
	remainingNodeCount int
}

func (d *decoder) errorf(node *yaml.Node, format string, arguments ...any) error {
	return &Error{Line: node.Line, Path: slices.Clone(d.path), Cause: fmt.Errorf(format, arguments...)}
}

func (d *decoder) countNode(node *yaml.Node, depth int) error {
	if d.remainingNodeCount -= 1 + len(resolve(node).Value)/bytesPerNode; d.remainingNodeCount < 0 || depth > maximumDepth {
		return d.errorf(node, "aliases expand to more than %d values or %d levels", maximumAliasedNodeCount, maximumDepth)
	}
	return nil
}

func (d *decoder) decode(node *yaml.Node, target reflect.Value) error {
	if err := d.countNode(node, len(d.path)); err != nil {
		return err
	}
	node = resolve(node)
	if node.Style&yaml.TaggedStyle != 0 && !strings.HasPrefix(node.ShortTag(), "!!") {
		return d.errorf(node, "%w", ErrLeadingTag)
	}
	if isDecoded, err := d.decodeUnion(node, target); isDecoded {
		return err
	}
	d.checkProperties(node, target)
	isOptional := target.Kind() == reflect.Pointer
	if isOptional {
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
			return d.errorf(node, "%w%s", err, describeASDot(d.path, node.Value))
		}
		return nil
	case isNull(node) && isOptional && node.Value != "": // A key alone enables it.
		d.document.Ambiguities = append(d.document.Ambiguities, &Error{Line: node.Line, Path: slices.Clone(d.path), Cause: errNullOptional})
		return nil
	case isNull(node):
		return nil
	case target.Kind() == reflect.Slice:
		return d.decodeList(node, target)
	default:
		return d.decodeMapping(node, target, make(map[string]bool, len(node.Content)/2), 0)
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

// decodeMapping decodes the entries of node and then those that it merges. It
// skips the names in setNames, which a mapping of higher precedence has set.
func (d *decoder) decodeMapping(node *yaml.Node, target reflect.Value, setNames map[string]bool, mergeDepth int) error {
	if node.Kind != yaml.MappingNode {
		return d.errorf(node, `expected a mapping of "key: value" pairs`)
	}
	hasMergeKey := false
	lineByName := make(map[string]int, len(node.Content)/2)
	for key, value := range IterateEntries(node) {
		name, decodeEntry := key.Value, d.decodeMapEntry
		if target.Kind() == reflect.Struct {
			name, decodeEntry = normalizeFieldName(name), d.decodeField
		}
		if isMergeKey(key) {
			if hasMergeKey {
				d.document.Ambiguities = append(d.document.Ambiguities, &Error{Line: key.Line, Path: slices.Clone(d.path), Cause: errRepeatedMergeKey})
			}
			hasMergeKey = true
			continue
		} else if line, repeated := lineByName[name]; repeated {
			return d.errorf(key, "key %q is already set on line %d", key.Value, line)
		}
		lineByName[name] = key.Line
		var err error
		if !setNames[name] {
			setNames[name], err = true, decodeEntry(key, value, target)
		} else {
			err = d.countNode(key, 0)
		}
		if errors.Is(err, errUnknownField) && mayEndPassword(node, value) {
			return d.errorf(key, "%w", errKeyWithoutValue)
		} else if err != nil {
			return err
		}
	}
	for _, source := range listMergeSources(node) {
		err := d.countNode(source, mergeDepth)
		if err == nil && !isNull(resolve(source)) {
			err = d.decodeMapping(resolve(source), target, setNames, mergeDepth+1)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// listMergeSources returns the values of the "<<" entries of a mapping, in
// descending order of precedence.
func listMergeSources(node *yaml.Node) (sources []*yaml.Node) {
	for index := len(node.Content) - 2; index >= 0 && node.Kind == yaml.MappingNode; index -= 2 {
		if key, value := resolve(node.Content[index]), node.Content[index+1]; isMergeKey(key) && value.Kind == yaml.SequenceNode {
			sources = append(sources, value.Content...)
		} else if isMergeKey(key) {
			sources = append(sources, value)
		}
	}
	return sources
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
			fieldValue.SetZero() // A key replaces the whole previous value.
			err := d.decodeElement(field.Name, value, fieldValue)
			if err == nil && isEmptyField(value, fieldValue) {
				d.document.EmptyFields = append(d.document.EmptyFields, EmptyField{d.path.With(field.Name), resolve(value).Kind == yaml.MappingNode})
			}
			return err
		}
		validNames = append(validNames, field.Name)
	}
	return d.errorf(key, "%w %q (valid fields: %s)", errUnknownField, key.Value, strings.Join(validNames, ", "))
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

// IterateEntries yields each key of a mapping, with aliases resolved, and its
// value. It yields nothing for another kind of node.
func IterateEntries(node *yaml.Node) iter.Seq2[*yaml.Node, *yaml.Node] {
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
