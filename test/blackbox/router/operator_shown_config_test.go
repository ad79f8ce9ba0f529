//go:build blackbox

package router

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// writeConfigText writes the config with more top-level entries, which are YAML in flow style.
func (r *router) writeConfigText(entries string) (path string) {
	text, err := os.ReadFile(r.writeConfig())
	path = filepath.Join(r.directory, "candidate.yaml")
	if err == nil {
		err = os.WriteFile(path, []byte(strings.Replace(string(text), "{", "{"+entries+",", 1)), 0o600)
	}
	if err != nil {
		r.t.Fatal(err)
	}
	return path
}

// runCommitOfRedactedConfig commits a config with a password and prefixLists, and then the output of `config show`.
func runCommitOfRedactedConfig(t *testing.T, prefixLists string) {
	r := newRouter(t)
	r.startRouter()
	path := r.writeConfigText("peer_groups: {customers: {password: abc}}, prefix_lists: " + prefixLists)
	r.runCommand("config", "commit", path)
	if err := os.WriteFile(path, r.runCommand("config", "show"), 0o600); err != nil {
		t.Fatal(err)
	}
	r.runCommand("config", "commit", path)
}

func TestShownConfigWithMissingValueInBraces(t *testing.T) {
	runCommitOfRedactedConfig(t, "{unused: }")
}
func TestShownConfigWithMissingValueInBracesControl(t *testing.T) {
	runCommitOfRedactedConfig(t, "{unused: []}")
}

func TestDumpIsNotSavedAsFalseBzip2(t *testing.T) {
	r := newRouter(t)
	r.startRouter()
	path := filepath.Join(t.TempDir(), "rib.mrt.bz2")
	if output := r.describeCommand("mrt", "dump", path); !strings.Contains(output, "would not be bzip2") {
		t.Errorf("mrt dump printed %q, expected a refusal", output)
	}
	if _, err := os.Stat(path); err == nil {
		t.Errorf("%s exists", path)
	}
}

func TestConfirmationNamesBothRevisions(t *testing.T) {
	r := newRouter(t)
	r.startRouter()
	r.addDiscardRoute()
	r.runCommand("config", "commit", r.writeConfig(), "--confirmed", "5m")
	assertEqual(t, "the output", string(r.runCommand("config", "confirm", "2")), "Confirmed revision 2 as revision 3\n")
}
