//go:build blackbox

package router

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// tryMerge commits text with --merge.
func (r *router) tryMerge(text string) ([]byte, error) {
	path := filepath.Join(r.directory, "change.yaml")
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		r.t.Fatal(err)
	}
	return r.tryCommand("config", "commit", "--merge", path)
}

// checkMergeOfTwoRoutes merges an existing route and a new one, whose line starts with secondItemStart. Without
// the dash the item repeats its key, which must be refused. In no case may the existing route be withdrawn.
func checkMergeOfTwoRoutes(t *testing.T, secondItemStart string) {
	r := newRouter(t)
	neighbor, prefixes := r.addSpeaker(64501, speakerOptions{}), generatePrefixes(0, 2)
	r.config["routes"] = []fields{{"prefix": prefixes[0], "discard": true, "originate": true}}
	r.startRouter()
	neighbor.waitForRoute(prefixes[0])
	output, err := r.tryMerge(fmt.Sprintf("routes:\n  - prefix: %s\n  %s prefix: %s\n    discard: true\n    originate: true\n",
		prefixes[0], secondItemStart, prefixes[1]))
	if err != nil {
		assertEqual(t, "the presence of the cause in "+err.Error(), strings.Contains(err.Error(), "already set"), true)
		return
	}
	neighbor.waitForRoute(prefixes[1])
	r.waitUntilIdle(neighbor)
	if neighbor.getRoute(prefixes[0]) == nil {
		t.Errorf("the merge has withdrawn %s, although it deletes nothing:\n%s", prefixes[0], output)
	}
}

func TestMergeRefusesRepeatedItemKey(t *testing.T)        { checkMergeOfTwoRoutes(t, " ") }
func TestMergeRefusesRepeatedItemKeyControl(t *testing.T) { checkMergeOfTwoRoutes(t, "-") }

// checkRepeatedMergeKey commits a mapping with two "<<" keys, which is an error.
func checkRepeatedMergeKey(t *testing.T, flags ...string) {
	r := newRouter(t)
	r.addSpeaker(64501, speakerOptions{isOffline: true})
	r.startRouter()
	const groups = `peer_groups: {strict: &strict {import: reject}, open: &open {import: accept}, both: {<<: *strict, <<: *open}},`
	output, err := r.tryCommand(append([]string{"config", "commit", r.editConfigFile("{", "{"+groups)}, flags...)...)
	if err == nil || !strings.Contains(err.Error(), "is repeated") {
		t.Errorf("the commit has the result %v, expected an error for the repeated key:\n%s", err, output)
	}
}

func TestMergeRefusesRepeatedMergeKey(t *testing.T)        { checkRepeatedMergeKey(t, "--merge") }
func TestMergeRefusesRepeatedMergeKeyControl(t *testing.T) { checkRepeatedMergeKey(t) }
