//go:build blackbox

package router

import (
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
)

// createToken commits an admin token, and returns the flags of a command that uses it at endpoint.
func (r *router) createToken(name string, endpoint netip.AddrPort) []string {
	path := filepath.Join(r.t.TempDir(), "token")
	r.commitMergedChange("%s", r.runCommand("token", "create", name, "--role", "admin", "--token-file", path))
	return []string{"--host", endpoint.String(), "--token-file", path, "--ca-file", r.getStatePath("certificate.pem")}
}

func (r *router) isTokenAccepted(flags []string) bool {
	_, err := r.tryCommand(append([]string{"show", "cards"}, flags...)...)
	return err == nil
}

func startRouterWithEndpoint(t *testing.T) (*router, netip.AddrPort) {
	r := newRouter(t)
	endpoint := netip.AddrPortFrom(r.getHost(0, 1), 17700)
	r.config["management"] = fields{"listen": endpoint}
	r.startRouter()
	return r, endpoint
}

func TestRollbackRestoresNoRevokedToken(t *testing.T) {
	r, endpoint := startRouterWithEndpoint(t)
	alice, formerBob := r.createToken("alice", endpoint), r.createToken("bob", endpoint)
	r.createToken("carol", endpoint) // Revision 4.
	bob := r.createToken("bob", endpoint)
	r.commitMergedChange("{name: changed, management: {tokens: [{name: alice, delete: true}, {name: carol, role: read}]}}")
	if output := string(r.runCommand("config", "rollback", "4")); !strings.Contains(output, "name: changed") {
		t.Errorf("the rollback has not undone the change of the name: %s", output)
	}
	assertEqual(t, "whether the revoked token is accepted", r.isTokenAccepted(alice), false)
	assertEqual(t, "whether the replaced token is accepted", r.isTokenAccepted(formerBob), false)
	assertEqual(t, "whether its replacement is accepted", r.isTokenAccepted(bob), true)
	assertEqual(t, "the number of admins", strings.Count(string(r.runCommand("show", "management")), "admin"), 1)
}

// The supervisor's saved settings have a token that is revoked while it is dead, and it returns without processors.
func TestSavedSettingsAdmitNoRevokedToken(t *testing.T) {
	r, endpoint := startRouterWithEndpoint(t)
	alice := r.createToken("alice", endpoint)
	waitUntil(t, defaultTimeout, "the saved token", func() bool {
		saved, _ := os.ReadFile(r.getStatePath("management.json"))
		return strings.Contains(string(saved), "alice")
	})
	r.stopSupervisor(syscall.SIGKILL)
	r.runCommand("config", "commit", "--merge", writeChangeFile(t, "management: {tokens: [{name: alice, delete: true}]}"))
	r.setHeld(true, processorNames[:]...)
	r.killBothProcessors()
	r.startSupervisor()
	own := []string{"--host", endpoint.String(), "--token-file", r.getStatePath("token"), "--ca-file", r.getStatePath("certificate.pem")}
	waitUntil(t, defaultTimeout, "the endpoint", func() bool { return r.isTokenAccepted(own) })
	assertEqual(t, "whether the revoked token is accepted", r.isTokenAccepted(alice), false)
}
