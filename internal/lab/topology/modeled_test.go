package topology

import (
	"strings"
	"testing"
)

func TestExpandRefusesWhatTheCheckerDoesNotModel(t *testing.T) {
	const router = "\nrouters: [{name: a, neighbors: [{import: p}]}]"
	for _, text := range []string{
		"policies: {p: [{match: {as_path_length: {le: 3}}, action: accept}]}" + router,
		`policies: {p: [{set: {remove_communities: ["1:*"]}, action: accept}]}` + router,
		"routers: [{name: a, neighbors: [{role: peer}]}]",
	} {
		file, err := Parse("t.yaml", []byte(text))
		if err == nil {
			_, err = Expand(file, GetExamplePlacement(file))
		}
		if err == nil || !strings.Contains(err.Error(), "checker does not model") {
			t.Errorf("error for %q is %v, expected one about the checker", text, err)
		}
	}
}
