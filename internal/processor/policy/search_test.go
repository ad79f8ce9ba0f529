package policy

import (
	"testing"

	"nsfr/internal/config"
)

func TestOnlyAdditionsCanCreateAMatch(t *testing.T) {
	community, pattern := config.Match{Communities: []config.Community{1<<16 | 2}}, config.Match{ASPath: "^1_1_"}
	for _, test := range []struct {
		set        string
		match      config.Match
		isExpected bool
	}{
		{`add_communities: ["1:2"]`, community, true},
		{`add_communities: ["1:3"], remove_communities: ["1:2"], prepend: 1`, community, false},
		{`add_large_communities: ["1:2:3"]`, config.Match{LargeCommunities: []config.LargeCommunity{{1, 2, 0, 0, 0, 9}}}, true},
		{`prepend: 1`, pattern, true},
		{`add_communities: ["1:2"]`, pattern, false},
	} {
		match, err := CompileMatch(test.match)
		if err != nil {
			t.Fatal(err)
		}
		imported := compileText(t, "policies: {p: [{action: accept, set: {"+test.set+"}}]}").GetPolicy("p")
		if imported.CanCreateMatch(match) != test.isExpected {
			t.Errorf("CanCreateMatch of {%s} for %+v is not %t", test.set, test.match, test.isExpected)
		}
	}
}
