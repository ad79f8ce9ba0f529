package statefile

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
)

// FindNewest returns the intact envelope with the highest format version below directory, or version 0.
// It skips a file that it cannot read, which no process could use either.
func FindNewest(directory string) (path string, version uint32) {
	// The separator makes the walk follow a directory that is a symbolic link.
	_ = filepath.WalkDir(directory+"/", func(candidate string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			if found := readVersion(candidate); found > version {
				path, version = candidate, found
			}
		}
		return nil
	})
	return path, version
}

// readVersion returns 0 unless the file at path starts with an intact envelope.
func readVersion(path string) uint32 {
	// A process loses its lock on a pid file if it closes any descriptor of it, and those files are smaller.
	if info, err := os.Stat(path); err != nil || info.Size() <= headerSize {
		return 0
	}
	file, err := os.Open(path)
	if err != nil {
		return 0
	}
	defer file.Close()
	start := make([]byte, len(magic))
	if _, err := io.ReadFull(file, start); err != nil || string(start) != magic {
		return 0
	}
	rest, _ := io.ReadAll(file) // A partial content is corrupt.
	content := append(start, rest...)
	if _, err := Decode(content); errors.Is(err, ErrCorrupt) {
		return 0
	}
	return GetVersion(content)
}
