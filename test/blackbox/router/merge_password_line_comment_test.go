//go:build blackbox

package router

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"
)

// runMergeBesideLineComment commits a password whose line ends with a comment about the next one, and merges change.
// `config show` hides that comment, and must not reveal it afterwards.
func runMergeBesideLineComment(t *testing.T, change string) {
	const nextPassword = "hunter2hunter2"
	r := newRouter(t)
	r.startRouter()
	group := "peer_groups:\n  customers: {hold_time: 30s, password: abc} # from March: " + nextPassword + "\n"
	r.runCommand("config", "commit", writeChangeFile(t, r.formatIdentity()+group))
	isShown := func() bool { return strings.Contains(string(r.runCommand("config", "show")), nextPassword) }
	assertEqual(t, "the presence of the comment before the merge", isShown(), false)
	r.commitMergedChange("peer_groups: {customers: {%s}}", change)
	assertEqual(t, "the presence of the comment after the merge", isShown(), false)
}

// formatIdentity returns the lines of YAML that a commit cannot change.
func (r *router) formatIdentity() string {
	text, err := json.Marshal(r.config["chassis"])
	if err != nil {
		r.t.Fatal(err)
	}
	return fmt.Sprintf("as: %d\nrouter_id: %s\nchassis: %s\n", routerAS, r.config["router_id"], text)
}

func TestRemovalOfPasswordKeepsLineCommentRedacted(t *testing.T) {
	runMergeBesideLineComment(t, "password: null")
}

func TestRemovalOfPasswordKeepsLineCommentRedactedControl(t *testing.T) {
	runMergeBesideLineComment(t, "hold_time: null")
}
