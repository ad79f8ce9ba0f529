//go:build !failpoints

// Package failpoint lets fault scenarios crash or break a process at a named
// point in the code. It has an effect only in a binary built with the tag
// "failpoints"; in a release build every call compiles to nothing.
package failpoint

// Available reports whether this binary contains failpoints.
const Available = false

// SetDirectory has no effect in a release build.
func SetDirectory(string) {}

// IsEnabled always reports false in a release build.
func IsEnabled(string) bool { return false }

// CrashIfEnabled has no effect in a release build.
func CrashIfEnabled(string) {}
