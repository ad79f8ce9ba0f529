package processor

import (
	"fmt"
	"testing"

	"nsfr/internal/chassis/configstore"
)

func TestOnlyImportRulesChangeTheSelectedSources(t *testing.T) {
	p := new(processor)
	for _, step := range []struct {
		revision, expected uint64
		neighbor           string
	}{
		{1, 1, "import: accept, export: accept"},
		{2, 1, "import: accept, export: reject"},
		{3, 3, "import: reject, export: reject"},
		{4, 4, "import: accept, export: reject"},
		{6, 6, "import: accept, export: accept"}, // Revision 5 is unknown.
	} {
		text := fmt.Appendf(nil, `{as: 64500, router_id: 192.0.2.1, ports: [{name: a, ipv4: {address: 127.0.1.1, peer: 127.0.1.2}}],
  neighbors: [{address: 127.0.1.2, as: 64501, %s}]}`, step.neighbor)
		compiled, err := p.compileConfig(configstore.Config{Entry: configstore.Entry{Revision: step.revision}, Text: text})
		if err != nil {
			t.Fatal(err)
		}
		compiled.inheritImportRevision(p.compiled.Swap(&compiled))
		if !compiled.selectsLike(step.expected) || compiled.selectsLike(step.expected-1) || compiled.selectsLike(step.revision+1) {
			t.Errorf("revision %d has importRevision %d, expected %d", step.revision, compiled.importRevision, step.expected)
		}
	}
}
