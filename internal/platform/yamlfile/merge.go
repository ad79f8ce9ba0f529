package yamlfile

import (
	"errors"
	"fmt"
	"net/netip"
	"reflect"
	"slices"
	"strings"

	"go.yaml.in/yaml/v4"
)

// deleteKey, with the value true, removes the item of a keyed list.
const deleteKey = "delete"

// MergeResult is the result of Merge.
type MergeResult struct {
	Text []byte
	// Warnings names each item or map entry that the change removes, but that base does not have.
	Warnings []string

	merged, change *Document
	// changeIndexes has the index in the change of each item of a keyed list that the change has added or modified.
	changeIndexes map[*yaml.Node]int
}

// Merge returns the text base with the values of the text change. Both describe a value of schema.
//
// Mappings are merged entry by entry, and an explicit null removes an entry. The items of a list whose element
// type is in itemKeys are matched by the named field, and "delete: true" removes one. Any other value is replaced.
// Aliases and the shorthands of a Union are expanded first, so that a change affects only the fields that it names.
// Errors call the change name.
func Merge(base []byte, name string, change []byte, schema reflect.Type, itemKeys map[reflect.Type]string) (*MergeResult, error) {
	if err := CheckEntryCount(name, change); err != nil {
		return nil, err
	}
	changeDocument, err := parseExpanded(name, change, schema)
	if err != nil {
		return nil, err
	}
	if len(changeDocument.Ambiguities) > 0 {
		return nil, changeDocument.Locate(changeDocument.Ambiguities[0])
	}
	document, err := parseExpanded("the committed file", base, schema)
	if err != nil {
		return nil, err
	}
	root := resolve(changeDocument.Root)
	if root.Kind != yaml.MappingNode {
		return nil, changeDocument.Locate(newMergeError(root, nil, "expected a mapping of the fields to change"))
	}
	result := &MergeResult{merged: document, change: changeDocument, changeIndexes: map[*yaml.Node]int{}}
	if _, err := (merger{itemKeys, result}).mergeValues(nil, resolve(document.Root), root, schema); err != nil {
		return nil, changeDocument.Locate(err)
	}
	result.Text, err = document.Rewrite()
	return result, err
}

func newMergeError(node *yaml.Node, path Path, format string, arguments ...any) error {
	return &Error{Line: node.Line, Path: path, Cause: fmt.Errorf(format, arguments...)}
}

// parseExpanded is Parse for a tree without aliases and merge keys. Its Ambiguities are the repeated merge keys.
func parseExpanded(name string, text []byte, schema reflect.Type) (*Document, error) {
	document, err := Parse(name, text)
	if err != nil {
		return nil, err
	}
	e := expander{targets: FindAliasTargets(document.Root), remainingNodeCount: len(text) + maximumAliasedNodeCount}
	if document.Root, err = e.expandNode(document.Root, 0); err == nil {
		document.inlineMergeSources(resolve(document.Root), schema)
	}
	return document, document.Locate(err)
}

type expander struct {
	targets            map[*yaml.Node]bool
	remainingNodeCount int
}

var errAliasLimit = errors.New("the aliases are recursive, or expand to too many values")

// expandNode returns a deep copy of node.
func (e *expander) expandNode(node *yaml.Node, depth int) (*yaml.Node, error) {
	const maximumDepth = 64
	if node.Kind == yaml.AliasNode {
		node = node.Alias
	}
	e.remainingNodeCount--
	if e.remainingNodeCount < 0 || depth > maximumDepth {
		return nil, &Error{Line: node.Line, Cause: errAliasLimit}
	}
	copied := *node
	if e.targets[node] { // An unused anchor stays, because the decoder reports it as the lost start of a value.
		copied.Anchor = ""
	}
	copied.Content = make([]*yaml.Node, len(node.Content))
	for index, child := range node.Content {
		var err error
		if copied.Content[index], err = e.expandNode(child, depth+1); err != nil {
			return nil, err
		}
	}
	return &copied, nil
}

// inlineMergeSources replaces the merge keys below node, which has no aliases and describes a value of schema.
func (d *Document) inlineMergeSources(node *yaml.Node, schema reflect.Type) {
	for schema.Kind() == reflect.Pointer {
		schema = schema.Elem()
	}
	if schema.Kind() == reflect.Slice && node.Kind == yaml.SequenceNode {
		for _, item := range node.Content {
			d.inlineMergeSources(item, schema.Elem())
		}
	}
	if schema.Kind() != reflect.Struct && schema.Kind() != reflect.Map {
		return
	}
	normalize, sources := selectKeyNormalizer(schema), listMergeSources(node)
	var laterMergeKey *yaml.Node
	for index := len(node.Content) - 2; index >= 0 && node.Kind == yaml.MappingNode; index -= 2 {
		if key := node.Content[index]; isMergeKey(key) {
			if laterMergeKey != nil {
				d.Ambiguities = append(d.Ambiguities, &Error{Line: laterMergeKey.Line, Cause: errRepeatedMergeKey})
			}
			laterMergeKey, node.Content = key, slices.Delete(node.Content, index, index+2)
		} else if value := node.Content[index+1]; len(value.Content) > 0 {
			if valueType, err := findValueType(schema, normalize(key.Value)); err == nil {
				d.inlineMergeSources(value, valueType)
			}
		}
	}
	for _, source := range sources {
		d.inlineMergeSources(source, schema)
		for key, value := range IterateEntries(source) {
			if findEntry(node, normalize(key.Value), normalize) < 0 {
				node.Content = append(node.Content, key, value)
			}
		}
	}
}

// selectKeyNormalizer returns the function whose results are equal for equivalent keys in a mapping of schema.
func selectKeyNormalizer(schema reflect.Type) func(string) string {
	if schema.Kind() == reflect.Struct {
		return normalizeFieldName
	}
	return func(key string) string { return key }
}

// findEntry returns the index in mapping.Content of the key whose normalized form is name, or -1.
func findEntry(mapping *yaml.Node, name string, normalize func(string) string) int {
	for index := 0; index < len(mapping.Content) && mapping.Kind == yaml.MappingNode; index += 2 {
		if normalize(mapping.Content[index].Value) == name {
			return index
		}
	}
	return -1
}

type merger struct {
	itemKeys map[reflect.Type]string
	result   *MergeResult
}

func (m merger) addWarning(path Path, format string, arguments ...any) {
	m.result.Warnings = append(m.result.Warnings, Errorf(path, format, arguments...).Error())
}

// mergeValues returns the merged value. It modifies base, which is nil for an absent value.
func (m merger) mergeValues(path Path, base, change *yaml.Node, schema reflect.Type) (*yaml.Node, error) {
	for schema.Kind() == reflect.Pointer {
		schema = schema.Elem()
	}
	if base != nil && base.Kind != change.Kind && (base.Kind == yaml.MappingNode || change.Kind == yaml.MappingNode) {
		base, change = expandShorthand(base, schema), expandShorthand(change, schema)
	}
	if base == nil || base.Kind != change.Kind {
		base = &yaml.Node{Kind: change.Kind, Style: change.Style}
	}
	switch kind := schema.Kind(); {
	case IsScalarType(schema):
	case change.Kind == yaml.MappingNode && (kind == reflect.Struct || kind == reflect.Map):
		return base, m.mergeMappings(path, base, change, schema)
	case change.Kind == yaml.SequenceNode && kind == reflect.Slice && m.itemKeys[schema.Elem()] != "":
		return base, m.mergeLists(path, base, change, schema.Elem())
	}
	return change, nil
}

func (m merger) mergeMappings(path Path, base, change *yaml.Node, schema reflect.Type) error {
	normalize, lineByName := selectKeyNormalizer(schema), map[string]int{}
	for key, value := range IterateEntries(change) {
		name := normalize(key.Value)
		if line, isRepeated := lineByName[name]; isRepeated {
			return newMergeError(key, path, "key %q is already set on line %d", key.Value, line)
		}
		lineByName[name] = key.Line
		valueType, err := findValueType(schema, name)
		if err != nil && mayEndPassword(change, value) {
			return newMergeError(key, path, "%w", errKeyWithoutValue)
		} else if err != nil {
			return newMergeError(key, path, "%w", err)
		}
		if isNull(value) && value.Value == "" {
			return newMergeError(key, path.With(name), "the value is missing: write null to remove the field")
		}
		index := findEntry(base, name, normalize)
		isNew := index < 0
		if isNew {
			if isNull(value) && schema.Kind() == reflect.Map {
				m.addWarning(path, "no entry has the name %q, so null removes nothing", name)
			}
			index, base.Content = len(base.Content), append(base.Content, key, nil)
		}
		merged, err := m.mergeValues(path.With(name), base.Content[index+1], value, valueType)
		if err != nil {
			return err
		}
		base.Content[index+1] = merged
		// The presence of a map's entry, or of an optional value, is a setting itself, which the removal of its fields must not change.
		hasPresence := !isNew && (schema.Kind() == reflect.Map || valueType.Kind() == reflect.Pointer)
		if isNull(value) || len(value.Content) > 0 && len(merged.Content) == 0 && !hasPresence {
			base.Content = slices.Delete(base.Content, index, index+2)
		}
	}
	return nil
}

func findValueType(schema reflect.Type, name string) (reflect.Type, error) {
	if schema.Kind() == reflect.Map {
		return schema.Elem(), nil
	}
	var names []string
	for field, value := range IterateFields(reflect.New(schema).Elem()) {
		if field.Name == name {
			return value.Type(), nil
		}
		names = append(names, field.Name)
	}
	return nil, fmt.Errorf("unknown field %q (valid fields: %s)", name, strings.Join(names, ", "))
}

func (m merger) mergeLists(path Path, base, change *yaml.Node, itemType reflect.Type) error {
	keyName := m.itemKeys[itemType]
	if len(change.Content) == 0 {
		return newMergeError(change, path, "an empty list changes nothing: write null to remove all items")
	}
	indexByKey, lineByKey := map[string]int{}, map[string]int{}
	for index, item := range base.Content {
		indexByKey[getItemKey(item, keyName)] = index
	}
	for position, item := range change.Content {
		key, listPath, path := getItemKey(item, keyName), path, path.With(position)
		if key == "" {
			return newMergeError(item, path, "the field %q is required, because it identifies the item", keyName)
		} else if line, isRepeated := lineByKey[key]; isRepeated {
			return newMergeError(item, path, "the item with %s %s is already on line %d", keyName, key, line)
		}
		lineByKey[key] = item.Line
		index, exists := indexByKey[key]
		if !exists {
			index, base.Content = len(base.Content), append(base.Content, nil)
		}
		if deleteIndex := findEntry(item, deleteKey, normalizeFieldName); deleteIndex >= 0 {
			if !strings.EqualFold(item.Content[deleteIndex+1].Value, "true") || len(item.Content) != 4 {
				return newMergeError(item, path, "expected only %q and \"%s: true\"", keyName, deleteKey)
			}
			if !exists {
				m.addWarning(listPath, "no item has the %s %s, so %q removes nothing", keyName, key, deleteKey)
			}
			base.Content[index] = nil
			continue
		}
		if exists { // The item keeps the spelling of its key, which may have a zone.
			existing := base.Content[index]
			key := existing.Content[findEntry(existing, keyName, normalizeFieldName)+1]
			item.Content[findEntry(item, keyName, normalizeFieldName)+1] = key
		}
		var err error
		if base.Content[index], err = m.mergeValues(path, base.Content[index], item, itemType); err != nil {
			return err
		}
		m.result.changeIndexes[base.Content[index]] = position
	}
	base.Content = slices.DeleteFunc(base.Content, func(item *yaml.Node) bool { return item == nil })
	return nil
}

// getItemKey returns the value of the field keyName, or "". An address or a prefix is in its canonical form.
func getItemKey(item *yaml.Node, keyName string) string {
	index := findEntry(item, keyName, normalizeFieldName)
	if index < 0 || isNull(item.Content[index+1]) {
		return ""
	}
	text := item.Content[index+1].Value
	if address, err := netip.ParseAddr(text); err == nil {
		return address.WithZone("").String()
	} else if prefix, err := netip.ParsePrefix(text); err == nil {
		return prefix.String()
	} else if endpoint, err := netip.ParseAddrPort(text); err == nil {
		return endpoint.String()
	}
	return text
}
