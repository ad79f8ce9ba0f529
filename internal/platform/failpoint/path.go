// Package failpoint lets fault scenarios crash or break a process at a named
// point in the code. It has an effect only in a binary built with the tag
// "failpoints"; in a release build every call compiles to nothing.
package failpoint

import "path/filepath"

// GetPath returns the file whose presence enables the failpoint name in the
// process that owns stateDirectory.
func GetPath(stateDirectory, name string) string {
	return filepath.Join(stateDirectory, "failpoint-"+name)
}
