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
