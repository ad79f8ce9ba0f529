package yamlfile

import (
	"cmp"
	"encoding"
	"reflect"
	"slices"

	"go.yaml.in/yaml/v4"
)

// Marshal returns the YAML text of value, which may be a *yaml.Node.
func Marshal(value any) ([]byte, error) {
	node, err := EncodeNode(value)
	if err != nil {
		return nil, err
	}
	return yaml.Dump(node, yaml.WithIndent(2), yaml.WithCompactSeqIndent(false), yaml.WithLineWidth(-1))
}

// EncodeNode returns the syntax tree of value. The library's own encoder is
// unsuitable: its omitempty drops every struct without exported fields, such as
// a valid netip.Addr.
func EncodeNode(value any) (*yaml.Node, error) {
	if node, ok := value.(*yaml.Node); ok {
		return node, nil
	}
	var encoder encoder
	node := encoder.encode(reflect.ValueOf(value))
	return node, cmp.Or(encoder.err, encoder.fillScalarNodes())
}

// encoder keeps the first error.
type encoder struct {
	err error
	// scalarNodes are empty until fillScalarNodes encodes scalars into them.
	scalars     []any
	scalarNodes []*yaml.Node
}

// fillScalarNodes calls the library once, because each call allocates an emitter and a parser.
func (e *encoder) fillScalarNodes() error {
	var sequence yaml.Node
	if err := sequence.Encode(e.scalars); err != nil {
		return err
	}
	for index, node := range e.scalarNodes {
		*node = *sequence.Content[index]
	}
	e.scalars, e.scalarNodes = nil, nil
	return nil
}

func (e *encoder) encode(value reflect.Value) *yaml.Node {
	if value.Kind() == reflect.Pointer || value.Kind() == reflect.Interface {
		return e.encode(value.Elem())
	}
	node := new(yaml.Node)
	if !value.IsValid() {
		node.Kind, node.Tag, node.Value = yaml.ScalarNode, "!!null", "null"
		return node
	}
	_, isCustom := value.Interface().(yaml.Marshaler)
	marshaler, isText := value.Interface().(encoding.TextMarshaler)
	switch {
	case isText && !isCustom:
		text, err := marshaler.MarshalText()
		node.SetString(string(text))
		e.err = cmp.Or(e.err, err)
	case isCustom:
		e.err = cmp.Or(e.err, node.Encode(value.Interface()))
	case IsScalarType(value.Type()):
		e.scalars, e.scalarNodes = append(e.scalars, value.Interface()), append(e.scalarNodes, node)
	case value.Kind() == reflect.Slice:
		node.Kind = yaml.SequenceNode
		for _, item := range value.Seq2() {
			node.Content = append(node.Content, e.encode(item))
		}
	case value.Kind() == reflect.Map:
		node.Kind, node.Content = yaml.MappingNode, e.encodeMapEntries(value)
	default:
		node.Kind, node.Content = yaml.MappingNode, e.encodeFields(value)
	}
	return node
}

func (e *encoder) encodeMapEntries(value reflect.Value) []*yaml.Node {
	var entries [][]*yaml.Node
	for key, item := range value.Seq2() {
		entries = append(entries, []*yaml.Node{e.encode(key), e.encode(item)})
	}
	e.err = cmp.Or(e.err, e.fillScalarNodes()) // Sorting needs the text of the keys.
	slices.SortFunc(entries, func(a, b []*yaml.Node) int { return cmp.Compare(a[0].Value, b[0].Value) })
	return slices.Concat(entries...)
}

func (e *encoder) encodeFields(value reflect.Value) (content []*yaml.Node) {
	for field, fieldValue := range IterateFields(value) {
		if field.omitEmpty && fieldValue.IsZero() {
			continue
		}
		child := e.encode(fieldValue)
		if field.flow && child.Kind != yaml.ScalarNode {
			child.Style = yaml.FlowStyle
		}
		content = append(content, &yaml.Node{Kind: yaml.ScalarNode, Value: field.Name}, child)
	}
	return content
}
