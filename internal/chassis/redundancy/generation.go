package redundancy

import (
	"crypto/rand"
	"errors"
	"os"
	"path/filepath"
	"strings"
)

// generationPrefix and a random text name an empty file, which a processor renames at each start and
// whenever it stores a snapshot. A backup that is copied into the directory adds a second one. That tells it from
// the processor's own vote, which can name a version that was never committed.
const generationPrefix = "generation-"

func listGenerationMarkers(directory string) (paths []string) {
	files, _ := os.ReadDir(directory) // The vote file's checks report an unreadable directory.
	for _, file := range files {
		if strings.HasPrefix(file.Name(), generationPrefix) {
			paths = append(paths, filepath.Join(directory, file.Name()))
		}
	}
	return paths
}

// hasBackup reports whether a backup has been copied into directory since its processor last ran.
func hasBackup(directory string) bool { return len(listGenerationMarkers(directory)) > 1 }

// renewGenerationMarker leaves one marker with a new name, and never adds a second.
func renewGenerationMarker(directory string) (err error) {
	paths, newPath := listGenerationMarkers(directory), filepath.Join(directory, generationPrefix+rand.Text())
	if len(paths) == 0 {
		return os.WriteFile(newPath, nil, 0o600)
	}
	for _, path := range paths {
		err = errors.Join(err, os.Rename(path, newPath))
	}
	return err
}

// renewGeneration ignores errors, because the probe of the vote reports a failing disk. A commit calls
// it before its acknowledgment, so that no file changes during a backup that follows.
func (n *Node) renewGeneration() {
	n.generationMutex.Lock()
	defer n.generationMutex.Unlock()
	_ = renewGenerationMarker(n.found.directory)
}
