//go:build blackbox

package router

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

// runCommentedPrefixList checks a config with 610,000 list items, each of which is followed by comment.
func runCommentedPrefixList(t *testing.T, comment string) {
	r := newRouter(t)
	var text strings.Builder
	text.WriteString("as: 64500\nrouter_id: 192.0.2.1\nprefix_lists:\n  customers:\n")
	for index := range 610_000 {
		fmt.Fprintf(&text, "    - %d.%d.%d.0/24 # %s\n", 11+index>>16, index>>8&255, index&255, comment)
	}
	path := filepath.Join(r.directory, "large.yaml")
	os.WriteFile(path, []byte(text.String()), 0o600)
	r.runCommand("config", "check", path)
}

func TestCommaInCommentIsNoItem(t *testing.T)        { runCommentedPrefixList(t, "AS64501, RADB") }
func TestCommaInCommentIsNoItemControl(t *testing.T) { runCommentedPrefixList(t, "AS64501 RADB") }

// runCommandWithOtherRouterInEnvironment passes --config, whose file names directoryName as its state
// directory, while NSFR_STATE_DIRECTORY names that of another router.
func runCommandWithOtherRouterInEnvironment(t *testing.T, directoryName string) {
	r, other := newRouter(t), newSerialRouter(t)
	r.config["name"], other.config["name"] = "selected", "other"
	r.config["chassis"].(fields)["state_directory"] = directoryName
	other.startRouter()
	r.startSupervisor()
	path := filepath.Join(r.directory, "router.yaml")
	waitUntil(t, defaultTimeout, "the selected router", func() bool {
		return exec.Command(r.binary, "show", "bgp", "summary", "--config", path).Run() == nil
	})
	output := string(other.runCommand("show", "bgp", "summary", "--config", path))
	if !strings.HasPrefix(output, "Router selected") {
		t.Errorf("the command has reached another router: %s", output)
	}
}

func TestNamedStateDirectoryPrecedesEnvironment(t *testing.T) {
	runCommandWithOtherRouterInEnvironment(t, "state")
}

func TestNamedStateDirectoryPrecedesEnvironmentControl(t *testing.T) {
	runCommandWithOtherRouterInEnvironment(t, "data")
}
