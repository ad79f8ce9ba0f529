package yamlfile

import (
	"reflect"

	"go.yaml.in/yaml/v4"
)

// Union is a type that a file can write in several forms, such as one number or a mapping.
type Union interface {
	// SelectForm returns a pointer into which a node of kind is decoded, and a function that then
	// stores the result in the receiver. With a nil form, the node is decoded into the receiver itself.
	SelectForm(kind yaml.Kind) (form any, store func() error)
}

// decodeUnion reports false if target is decoded as usual.
func (d *decoder) decodeUnion(node *yaml.Node, target reflect.Value) (isDecoded bool, err error) {
	union, isUnion := target.Addr().Interface().(Union)
	if !isUnion {
		return false, nil
	}
	form, store := union.SelectForm(node.Kind)
	if form == nil {
		return false, nil
	}
	if err := d.decode(node, reflect.ValueOf(form).Elem()); err != nil {
		return true, err
	}
	if err := store(); err != nil {
		return true, d.errorf(node, "%w", err)
	}
	return true, nil
}

// expandShorthand returns the mapping for which node stands, if it is another form of a Union that is a
// struct. It returns any other node itself, and also an invalid or empty one, which the decoder then reports.
func expandShorthand(node *yaml.Node, schema reflect.Type) *yaml.Node {
	value := reflect.New(schema)
	if _, isUnion := value.Interface().(Union); !isUnion || schema.Kind() != reflect.Struct || node.Kind == yaml.MappingNode {
		return node
	}
	document := Document{Root: node}
	if document.DecodeNode(node, nil, value.Interface()) != nil || value.Elem().IsZero() {
		return node
	}
	var e encoder
	mapping := &yaml.Node{Kind: yaml.MappingNode, Style: yaml.FlowStyle, Line: node.Line, LineComment: node.LineComment}
	if mapping.Content = e.encodeFields(value.Elem()); e.err != nil || e.fillScalarNodes() != nil {
		return node
	}
	return mapping
}
