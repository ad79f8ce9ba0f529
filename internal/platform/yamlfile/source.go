package yamlfile

import (
	"errors"

	"go.yaml.in/yaml/v4"
)

// This file traces an error in a generated text back to the file that the user wrote.

// Locate gives each located error about r.Text the name, line and path of its field in the change. An error about
// a field that only the base has stays as it is. err may be nil, or the result of errors.Join.
func (r *MergeResult) Locate(err error) error {
	if joined, ok := err.(interface{ Unwrap() []error }); ok {
		var located []error
		for _, member := range joined.Unwrap() {
			located = append(located, r.Locate(member))
		}
		return errors.Join(located...)
	}
	if fieldError, ok := errors.AsType[*Error](err); ok && fieldError.File != "" {
		if path, line := r.findInChange(fieldError.Path); line != 0 {
			return &Error{File: r.change.Name, Line: line, Path: path, Cause: fieldError.Cause}
		}
	}
	return err
}

// findInChange returns the line 0 unless the change has the field at mergedPath or, if that field is missing, its parent.
func (r *MergeResult) findInChange(mergedPath Path) (path Path, line int) {
	merged, change := resolve(r.merged.Root), resolve(r.change.Root)
	for depth, element := range mergedPath {
		_, mergedChild := findChild(merged, element, map[*yaml.Node]bool{})
		if mergedChild == nil {
			return path.With(mergedPath[depth:]...), line
		}
		if index, isChanged := r.changeIndexes[mergedChild]; isChanged {
			element = index
		} else if merged.Kind == yaml.SequenceNode && merged != change {
			return nil, 0
		}
		start, changeChild := findChild(change, element, map[*yaml.Node]bool{})
		if changeChild == nil {
			return nil, 0
		}
		merged, change, path, line = mergedChild, changeChild, append(path, element), start.Line
	}
	return path, line
}

// FindSourceLine returns the line in source of the value on line of rewritten, which is source in another
// layout and with some values replaced. It returns 0 if source has no such value.
func FindSourceLine(source, rewritten *yaml.Node, line int) int {
	if rewritten.Line == line && len(rewritten.Content) == 0 {
		return source.Line
	}
	if source.Kind != rewritten.Kind || len(source.Content) != len(rewritten.Content) {
		return 0
	}
	for index, child := range rewritten.Content {
		if sourceLine := FindSourceLine(source.Content[index], child, line); sourceLine != 0 {
			return sourceLine
		}
	}
	return 0
}
