//go:build blackbox

package router

import (
	"os"
	"testing"
)

// useFailpointsBinary precedes startRouter.
func (r *router) useFailpointsBinary() {
	if r.binary = os.Getenv("NSFR_FAILPOINTS_BINARY"); r.binary == "" {
		r.t.Fatal("the environment variable NSFR_FAILPOINTS_BINARY must name a router that was built with the tag failpoints")
	}
}

// disablePolicyIndex precedes startRouter. The router then tests every term of a policy, so that a long one is slow.
func (r *router) disablePolicyIndex() {
	r.useFailpointsBinary()
	r.environment = append(r.environment, "NSFR_FAILPOINT=scan-policy-terms")
}

// newUnindexedRouter is newSerialRouter with disablePolicyIndex.
func newUnindexedRouter(t *testing.T) *router {
	r := newSerialRouter(t)
	r.disablePolicyIndex()
	return r
}

// setPassStalled stops or continues the background pass of commits on both processors. It needs useFailpointsBinary.
func (r *router) setPassStalled(isStalled bool) {
	r.t.Helper()
	for _, name := range processorNames {
		path := r.getStatePath(name, "failpoint-stall-reselection")
		err := os.RemoveAll(path)
		if isStalled {
			err = os.WriteFile(path, nil, 0o600)
		}
		if err != nil {
			r.t.Fatal(err)
		}
	}
}

// requireUnfinishedCommit keeps a test of an event during a commit from passing without one.
func (r *router) requireUnfinishedCommit() {
	r.t.Helper()
	if !r.getSummary().HasPendingChanges {
		r.t.Fatal("the commit has been evaluated, expected has_pending_changes")
	}
}
