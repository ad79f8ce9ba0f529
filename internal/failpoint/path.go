package failpoint

import "path/filepath"

// GetPath returns the file whose presence enables the failpoint name in the
// process that owns stateDirectory.
func GetPath(stateDirectory, name string) string {
	return filepath.Join(stateDirectory, "failpoint-"+name)
}
