package supervisor

import (
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"nsfr/internal/chassis/fabric"
)

func TestProcessorReturnsToTheReleaseThatRunsItsConfig(t *testing.T) {
	path := filepath.Join(t.TempDir(), "nsfr")
	options := Options{Executable: path, StateDirectory: t.TempDir(), Logger: slog.New(slog.DiscardHandler)}
	child := newChild(options, StartupFiles{StartupConfig: []byte("common")}, fabric.ProcessorMember(0))
	// installRelease installs an executable that accepts the configs that match pattern.
	installRelease := func(name, pattern string) {
		script := "#!/bin/sh\n# " + name + "\n[ $1 = config ] && exec grep -q " + pattern + "\necho '{\"fabric_protocol\": 4}'"
		os.Remove(path)
		forkMutex.Lock()
		defer forkMutex.Unlock()
		if err := os.WriteFile(path, []byte(script), 0o700); err != nil {
			t.Fatal(err)
		}
	}
	expectRelease := func(name string) {
		t.Helper()
		selectedPath, err := child.selectExecutable()
		if content, _ := os.ReadFile(selectedPath); err != nil || !strings.Contains(string(content), name) {
			t.Fatalf("the selected executable is %q with error %v, expected the %s one", content, err, name)
		}
	}
	installRelease("later", ".")
	expectRelease("later")
	installRelease("earlier", "common")
	expectRelease("earlier")
	child.restorePreviousExecutable()
	expectRelease("earlier")

	child.files.StartupConfig = []byte("new setting")
	child.restorePreviousExecutable()
	expectRelease("later")
}
