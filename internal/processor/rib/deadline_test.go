package rib

import (
	"fmt"
	"testing"
	"time"

	"nsfr/internal/config"
	"nsfr/internal/testutil"
	"nsfr/internal/wire/route"
)

// The routes fit one batch, but the slow engine needs many times maxEncodeTime for them.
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
	testutil.WaitUntil(t, "a second batch has begun", func() bool { return r.exporter.batchCount.Load() > 1 })
}

func TestWorkDeadlineCountsOnlyCPUTime(t *testing.T) {
	deadline := workDeadline{timeout: 20 * time.Millisecond}
	defer deadline.stop()
	for step := range 4 * stepsPerReading {
		if step%stepsPerReading == 0 {
			time.Sleep(deadline.timeout)
		}
		if deadline.hasPassed() {
			t.Fatalf("the deadline has passed at step %d, without any work", step)
		}
	}
	for start := getThreadCPUTime(); !deadline.hasPassed(); {
		if used := getThreadCPUTime() - start; used > time.Minute {
			t.Fatalf("the deadline has not passed after %v of CPU time, expected %v", used, deadline.timeout)
		}
	}
}
