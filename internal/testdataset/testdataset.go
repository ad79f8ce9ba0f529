// Package testdataset locates public routing data, which is not in the repository.
package testdataset

import (
	"os"
	"path/filepath"
	"testing"
)

// Directory is ../shared/data, as seen from a package two levels below the repository root.
const Directory = "../../../shared/data"

// FindFile returns the path of the file name in Directory, and skips the test if it is absent.
func FindFile(t testing.TB, name string) string {
	t.Helper()
	path := filepath.Join(Directory, name)
	if _, err := os.Stat(path); err != nil {
		t.Skipf("public data is absent: %v", err)
	}
	return path
}
