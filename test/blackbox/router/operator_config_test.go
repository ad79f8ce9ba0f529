//go:build blackbox

package router

import (
	"bytes"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"
)

const testPassword = "Zq9Secret"

// editConfigFile writes the config with the first match of original replaced, and returns its path.
func (r *router) editConfigFile(original, replacement string) string {
	path := r.writeConfig()
	text, _ := os.ReadFile(path)
	if !bytes.Contains(text, []byte(original)) {
		r.t.Fatalf("the config does not contain %q", original)
	}
	os.WriteFile(path, bytes.Replace(text, []byte(original), []byte(replacement), 1), 0o600)
	return path
}

func runRedactedCommit(t *testing.T, spelling string) {
	r := newRouter(t)
	s := r.addSpeaker(64501, speakerOptions{password: testPassword})
	s.neighbor["password"] = testPassword
	r.startRouter()
	s.neighbor["description"] = "transit"
	t.Logf("%s", r.runCommand("config", "commit", r.editConfigFile(testPassword, spelling)))
	time.Sleep(5 * time.Second)
	assertEqual(t, "the session state", r.getNeighbor(s).State, "Established")
	s.requireFirstSession()
}

// Go's encoding/json writes "<" and ">" as escapes. The decoded value is still "<redacted>".
func TestEscapedRedactedPassword(t *testing.T)        { runRedactedCommit(t, `\u003credacted\u003e`) }
func TestEscapedRedactedPasswordControl(t *testing.T) { runRedactedCommit(t, `<redacted>`) }

func runPasswordOutput(t *testing.T, replacement string) {
	r := newRouter(t)
	r.startRouter()
	r.config["name"] = "edge-1"
	path := r.editConfigFile(`"name": "edge-1",`, `"name": "edge-1", `+replacement+",")
	for _, arguments := range [][]string{{"config", "commit", path}, {"config", "show"}} {
		for line := range strings.Lines(r.describeCommand(arguments...)) {
			if strings.Contains(line, testPassword) {
				t.Errorf("`nsfr config %s` prints the password: %s", arguments[1], line)
			}
		}
	}
}

func TestPasswordCommentAfterBrace(t *testing.T) {
	runPasswordOutput(t, "peer_groups: {transit: { # password: "+testPassword+"\n as: 64501}}")
}

func TestPasswordCommentAfterBraceControl(t *testing.T) {
	runPasswordOutput(t, "peer_groups: {transit: {\n # password: "+testPassword+"\n as: 64501}}")
}

func TestPasswordInError(t *testing.T) {
	runPasswordOutput(t, "peer_groups: {transit: {as: 64501 password:"+testPassword+"}}")
}

func TestPasswordInErrorControl(t *testing.T) {
	runPasswordOutput(t, "peer_groups: {transit: {as: 64501, password:"+testPassword+"}}")
}

func runCorrectionAfterUpgrade(t *testing.T, changesAnotherSetting bool) {
	r := newRouter(t)
	newBinary := r.binary
	if r.binary = os.Getenv("NSFR_OLD_BINARY"); r.binary == "" {
		t.Skip("the environment variable NSFR_OLD_BINARY must name the executable of release 0.3.0")
	}
	s := r.addSpeaker(64501, speakerOptions{})
	s.neighbor["maximum_prefixes"] = 0
	r.startRouter()
	r.stopSupervisor(syscall.SIGTERM)
	r.binary = newBinary
	r.startSupervisor()
	r.waitUntilReady()
	listWarnings := func() []string { return queryJSON[struct{ Warnings []string }](r, "config", "show")[0].Warnings }
	assertEqual(t, "the warning count after the upgrade", len(listWarnings()), 1)
	if delete(s.neighbor, "maximum_prefixes"); changesAnotherSetting {
		s.neighbor["description"] = "transit"
	}
	t.Logf("%s", r.runCommand("config", "commit", r.writeConfig()))
	if warnings := listWarnings(); len(warnings) > 0 {
		t.Errorf("warnings after the commit of the correction: %q", warnings)
	}
}

func TestCorrectionAfterUpgrade(t *testing.T)        { runCorrectionAfterUpgrade(t, false) }
func TestCorrectionAfterUpgradeControl(t *testing.T) { runCorrectionAfterUpgrade(t, true) }
