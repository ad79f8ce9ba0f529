package processor

import (
	"fmt"
	"net/netip"
	"testing"

	"nsfr/internal/chassis/configstore"
	"nsfr/internal/processor/policy"
)

func TestHistoryKeepsExportPoliciesOfAnUnchangedSession(t *testing.T) {
	p, receiver := new(processor), netip.MustParseAddr("127.0.1.2")
	var history *exportHistory
	for _, step := range []struct {
		revision, selectedRevision uint64
		neighbor, expected         string
	}{
		{1, 1, "export: accept", "1 policies, changes selection: false"},
		{2, 1, "export: reject", "2 policies, changes selection: false"},
		{3, 1, "export: tag, import: tag", "3 policies, changes selection: true"},
		{4, 1, "export: accept", "3 policies, changes selection: true"},
		{5, 1, "export: accept, password: example-key", "0 policies, changes selection: true"},
		{6, 1, "export: reject, password: example-key", "0 policies, changes selection: true"},
		{7, 7, "export: reject, password: example-key", "1 policies, changes selection: false"},
		{9, 7, "export: reject, password: example-key", "unknown"},
	} {
		text := fmt.Appendf(nil, `{as: 64500, router_id: 192.0.2.1, ports: [{name: a, ipv4: {address: 127.0.1.1, peer: 127.0.1.2}}],
  policies: {tag: [{set: {med: 1}, action: accept}]}, neighbors: [{address: 127.0.1.2, as: 64501, %s}]}`, step.neighbor)
		compiled, err := p.compileConfig(configstore.Config{Entry: configstore.Entry{Revision: step.revision}, Text: text})
		if err != nil {
			t.Fatal(err)
		}
		history = history.appendRevision(compiled, step.selectedRevision)
		actual := "unknown"
		if history != nil {
			actual = fmt.Sprintf("%d policies, changes selection: %t", len(history.policies[receiver]), history.changesSelection)
		}
		if actual != step.expected {
			t.Errorf("the history up to revision %d is %q, expected %q", step.revision, actual, step.expected)
		}
		if (history == nil || history.policies[receiver] == nil) && history.getPolicies(receiver)[0] != policy.RejectAll {
			t.Errorf("revision %d lets restricted routes pass, although the neighbor's earlier policies are unknown", step.revision)
		}
	}
}
