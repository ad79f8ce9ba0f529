// Package atomicfile replaces files atomically and durably.
package atomicfile

import (
	"errors"
	"os"
	"path/filepath"
)

// Write replaces the file at path with content, readable only by its owner.
// After a crash or power loss the file has either its previous content or the
// new content, and the new content if Write returned nil. One path must not be
// written concurrently.
func Write(path string, content []byte) error {
	// The fixed name lets the next Write reclaim what a crash left behind.
	temporaryPath := path + ".tmp"
	file, err := os.OpenFile(temporaryPath, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	if err = errors.Join(err, file.Sync(), file.Close()); err == nil {
		err = os.Rename(temporaryPath, path)
	}
	if err != nil {
		os.Remove(temporaryPath)
		return err
	}
	return SyncDirectory(filepath.Dir(path))
}

// SyncDirectory makes the names of the files in directory durable.
func SyncDirectory(directory string) error {
	file, err := os.Open(directory)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}
