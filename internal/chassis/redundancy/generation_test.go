package redundancy_test

import (
	"path/filepath"
	"slices"
	"testing"

	"nsfr/internal/chassis/configstore"
	"nsfr/internal/chassis/redundancy"
)

func TestCommitRenamesTheOnlyGenerationMarker(t *testing.T) {
	listMarkers := func(directory string) []string {
		paths, _ := filepath.Glob(filepath.Join(directory, "generation-*")) // The pattern is valid.
		return paths
	}
	router := startAdjustedRouter(t, 2, func(*redundancy.Options) {})
	directory := filepath.Join(router.directories[1], redundancy.DirectoryName)
	router.commit(0, configstore.Request{Text: []byte("first")})
	before := listMarkers(directory)
	router.commit(0, configstore.Request{Text: []byte("second")})
	if after := listMarkers(directory); len(after) != 1 || slices.Equal(before, after) {
		t.Errorf("the standby has the markers %v, expected one other than %v", after, before)
	}
	if paths := listMarkers("."); len(paths) > 0 {
		t.Errorf("the working directory has the markers %v", paths)
	}
}
