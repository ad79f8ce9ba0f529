package testutil

import (
	"os"
	"path/filepath"
	"testing"
)

// GetDatasetDirectory returns the path of ../shared/data, relative to the
// module that contains the working directory.
func GetDatasetDirectory() string {
	root, _ := os.Getwd()
	for root != filepath.Dir(root) {
		if _, err := os.Stat(filepath.Join(root, "go.mod")); err == nil {
			break
		}
		root = filepath.Dir(root)
	}
	return filepath.Join(root, "..", "shared", "data")
}

// FindDataset returns the path of the public data file name, and skips the test if it is absent.
func FindDataset(t testing.TB, name string) string {
	t.Helper()
	path := filepath.Join(GetDatasetDirectory(), name)
	if _, err := os.Stat(path); err != nil {
		t.Skipf("public data is absent: %v", err)
	}
	return path
}
