package rib

import (
	"fmt"
	"testing"

	"nsfr/internal/config"
	"nsfr/internal/testutil"
	"nsfr/internal/wire/route"
)

// The routes fit one batch, but the slow engine needs many times the time limit of a batch for them.
func TestExpensiveExportPolicyEndsBatchEarly(t *testing.T) {
	const routeCount = 1000
	terms := make([]config.Term, 1000)
	for index := range terms {
		terms[index] = config.Term{Match: config.Match{ASPath: fmt.Sprintf("7.{32}%d$", index)}, Action: config.Reject}
	}
	configs := makeNeighborConfigs(2)
	configs[1].Export = compilePolicy(terms...)
	r := newImportRouter(configs...)
	defer r.Close()
	path := makePath(0, 12)
	for index, prefix := range makePrefixes(0, routeCount) {
		path.communities = []uint32{uint32(index)}
		r.importUpdates(t, 0, path.appendUpdates(nil, true, []route.Prefix{prefix}))
	}
	assertEqual(t, "error of WaitSelected", r.WaitSelected(t.Context()), nil)
	session := startSession(r.streams[1], newReceiver(r.streams[1].parameters))
	defer session.close()
	testutil.WaitUntil(t, "a second batch has begun", func() bool { return r.exporter.GetBatchCount() > 1 })
}
