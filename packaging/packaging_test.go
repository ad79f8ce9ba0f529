package packaging

import (
	"errors"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
)

func TestOnlyAPurgeRemovesTheSecrets(t *testing.T) {
	for action, isRemovalExpected := range map[string]bool{"upgrade": false, "remove": false, "purge": true} {
		root := t.TempDir()
		paths := []string{filepath.Join(root, "var/lib/nsfr/card-0/token"), filepath.Join(root, "etc/nsfr/router.yaml~")}
		for _, path := range paths {
			if err := errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, []byte("secret"), 0o600)); err != nil {
				t.Fatal(err)
			}
		}
		script := exec.CommandContext(t.Context(), "sh", "postrm", action)
		script.Env = append(os.Environ(), "DPKG_ROOT="+root)
		if output, err := script.CombinedOutput(); err != nil {
			t.Fatalf("postrm %s: %v: %s", action, err, output)
		}
		for _, path := range paths {
			if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) != isRemovalExpected {
				t.Errorf("after postrm %s, stat of %s returned %v", action, path, err)
			}
		}
	}
}
