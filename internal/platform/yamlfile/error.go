package yamlfile

import (
	"errors"
	"fmt"
	"slices"
	"strings"
)

// Path names a field by mapping keys (strings) and list indexes (ints).
type Path []any

// With returns a new path that extends p.
func (p Path) With(elements ...any) Path {
	return slices.Concat(p, elements)
}

// String returns a form such as "neighbors[3].as".
func (p Path) String() string {
	var text strings.Builder
	for _, element := range p {
		if index, ok := element.(int); ok {
			fmt.Fprintf(&text, "[%d]", index)
		} else {
			fmt.Fprintf(&text, ".%v", element)
		}
	}
	return strings.TrimPrefix(text.String(), ".")
}

// Error is a problem with one field. File and Line are zero until it is located.
type Error struct {
	File  string
	Line  int
	Path  Path
	Cause error
}

// Errorf returns an *Error about the field at path.
func Errorf(path Path, format string, arguments ...any) error {
	return &Error{Path: slices.Clone(path), Cause: fmt.Errorf(format, arguments...)}
}

// Error returns "file:line: path: cause", without the parts that are unknown.
func (e *Error) Error() string {
	const keptLength = 500 // A cause may quote a value of any size.
	text := hideQuotedPasswords(e.Cause.Error())
	if len(text) > 2*keptLength {
		text = strings.ToValidUTF8(text[:keptLength]+" [...] "+text[len(text)-keptLength:], "")
	}
	if len(e.Path) > 0 {
		text = hidePassword(e.Path.String()) + ": " + text
	}
	if e.File != "" {
		text = fmt.Sprintf("%s:%d: %s", e.File, e.Line, text)
	}
	return text
}

// Unwrap returns the cause.
func (e *Error) Unwrap() error { return e.Cause }

// Locate adds the file name to err, and the line if it is from Errorf. err may
// be nil, or the result of errors.Join.
func (d *Document) Locate(err error) error {
	if err == nil {
		return nil
	}
	if joined, ok := err.(interface{ Unwrap() []error }); ok {
		var located []error
		for _, member := range joined.Unwrap() {
			located = append(located, d.Locate(member))
		}
		return errors.Join(located...)
	}
	fieldError, ok := errors.AsType[*Error](err)
	if !ok || fieldError.File != "" {
		return fmt.Errorf("%s: %w", d.Name, err)
	}
	located := *fieldError
	located.File = d.Name
	if located.Line == 0 {
		_, located.Line = d.Find(located.Path)
	}
	if d.includesPassword(located.Path) {
		located.Cause = errJoinedPassword
	}
	return &located
}
