//go:build !failpoints

package failpoint

// Available reports whether this binary contains failpoints.
const Available = false

// SetDirectory has no effect in a release build.
func SetDirectory(string) {}

// IsEnabled always reports false in a release build.
func IsEnabled(string) bool { return false }

// CrashIfEnabled has no effect in a release build.
func CrashIfEnabled(string) {}

// BlockWhileEnabled has no effect in a release build.
func BlockWhileEnabled(string) {}
