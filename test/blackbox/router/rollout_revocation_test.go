//go:build blackbox

package router

import (
	"crypto/sha256"
	"fmt"
	"strings"
	"testing"
)

// checkRolloutAfterRollback rolls back a rollout that, with revokesToken, also deletes a token. The token must stay
// deleted, and the rollback has then done all that it can, so it must not block the next rollout.
func checkRolloutAfterRollback(t *testing.T, revokesToken bool) {
	b := startRolloutBed(t, 1)
	r, change := b.routers[0], rolloutNameChange
	addition := fmt.Sprintf("management: {tokens: [{name: alice, role: admin, sha256: %x}]}\n", sha256.Sum256([]byte("secret")))
	r.runCommand("config", "commit", "--merge", b.writeFile("addition.yaml", addition))
	if revokesToken {
		change += "management: {tokens: [{name: alice, delete: true}]}\n"
	}
	b.runFleet("commit", "--merge", b.writeFile("change.yaml", change), "--wait", "0s").requireSuccess()
	t.Log(b.runFleet("rollback").getOutput())
	text := string(r.runCommand("config", "show"))
	assertEqual(t, "whether the config has the name of the rollout", strings.Contains(text, "renamed"), false)
	assertEqual(t, "whether the config has the token", strings.Contains(text, "alice"), !revokesToken)
	b.runFleet("commit", "--merge", b.writeFile("next.yaml", "name: next\n"), "--wait", "0s").requireSuccess()
}

func TestRolloutAfterRollbackOfRevocation(t *testing.T)        { checkRolloutAfterRollback(t, true) }
func TestRolloutAfterRollbackOfRevocationControl(t *testing.T) { checkRolloutAfterRollback(t, false) }
