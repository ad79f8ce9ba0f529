//go:build blackbox

package router

import "testing"

// runRollbackOverTokenRotation replaces the only admin token by one with newName, and rolls back to the revision before that.
// The rollback may be refused, but it must leave a token that can still reach the router.
func runRollbackOverTokenRotation(t *testing.T, newName string) {
	r, endpoint := startRouterWithEndpoint(t)
	previous := r.createToken("automation-2026", endpoint) // Revision 2.
	current := r.createToken(newName, endpoint)
	if newName != "automation-2026" {
		r.commitMergedChange("management: {tokens: [{name: automation-2026, delete: true}]}")
	}
	r.commitMergedChange("name: changed")
	output, err := r.tryCommand(append([]string{"config", "rollback", "2"}, current...)...)
	if !r.isTokenAccepted(previous) && !r.isTokenAccepted(current) {
		t.Errorf("no token is accepted, expected one. The rollback has the error %v and the output:\n%s", err, output)
	}
}

// TestRollbackLeavesAnAdminToken checks that a rollback between two revisions with an admin token does not end remote access.
func TestRollbackLeavesAnAdminToken(t *testing.T) { runRollbackOverTokenRotation(t, "automation-2027") }

// TestRollbackLeavesAnAdminTokenControl keeps the token's name.
func TestRollbackLeavesAnAdminTokenControl(t *testing.T) {
	runRollbackOverTokenRotation(t, "automation-2026")
}
