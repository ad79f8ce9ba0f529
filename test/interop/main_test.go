//go:build interop

package interop

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
)

// nsfrPath is the binary under test.
var nsfrPath string

func TestMain(m *testing.M) {
	if err := buildAndRun(m); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func buildAndRun(m *testing.M) error {
	if userID := os.Geteuid(); userID != 0 {
		return fmt.Errorf("network namespaces need root, but the user ID is %d", userID)
	}
	directory, err := os.MkdirTemp("", "nsfr-interop-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	nsfrPath = filepath.Join(directory, "nsfr")
	if output, err := exec.Command("go", "build", "-o", nsfrPath, "nsfr/cmd/nsfr").CombinedOutput(); err != nil {
		return fmt.Errorf("build nsfr: %w\n%s", err, output)
	}
	m.Run()
	return nil
}
