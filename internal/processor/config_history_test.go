package processor

import (
	"fmt"
	"net/netip"
	"testing"

	"nsfr/internal/chassis/configstore"
)

func TestHistoryKeepsEarlierPoliciesOfAnUnchangedSession(t *testing.T) {
	p, receiver := new(processor), netip.MustParseAddr("127.0.1.2")
	var history configHistory
	for index, step := range []struct {
		neighbor      string
		expectedCount int
	}{
		{"export: accept", 0},
		{"export: reject", 1},
		{"export: tag", 2},
		{"export: accept", 2},
		{"export: accept, password: example-key", 0},
		{"export: reject, password: example-key", 0},
	} {
		text := fmt.Appendf(nil, `{as: 64500, router_id: 192.0.2.1, ports: [{name: a, ipv4: {address: 127.0.1.1, peer: 127.0.1.2}}],
  policies: {tag: [{set: {med: 1}, action: accept}]}, neighbors: [{address: 127.0.1.2, as: 64501, %s}]}`, step.neighbor)
		compiled, err := p.compileConfig(configstore.Config{Entry: configstore.Entry{Revision: uint64(index + 1)}, Text: text})
		if err != nil {
			t.Fatal(err)
		}
		history.appendRevision(compiled)
		if count := len(history.getEarlierPolicies()[receiver]); count != step.expectedCount || !history.latest.importsLike(1, receiver) {
			t.Errorf("revision %d has %d earlier policies and sourceRevisions %v, expected %d and revision 1", index+1, count, history.latest.sourceRevisions, step.expectedCount)
		}
	}
}
