package cli

import (
	"cmp"
	"fmt"
	"io"
	"os"
	"path/filepath"
)

// replaceOutputFile replaces the file at path only once write has succeeded. Only its owner can read the new file.
func replaceOutputFile(path string, write func(io.Writer) error) error {
	if existing, err := os.Lstat(path); err == nil && !existing.Mode().IsRegular() {
		return fmt.Errorf(`%s is not a regular file ("-" writes to standard output)`, path)
	}
	file, err := os.CreateTemp(filepath.Dir(path), filepath.Base(path)+".*.partial")
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	if err := cmp.Or(write(file), file.Close()); err != nil {
		return fmt.Errorf("%s was not written: %w", path, err)
	}
	return os.Rename(file.Name(), path)
}
