//go:build blackbox

package router

import (
	"testing"
	"time"
)

// checkLimitAfterSecondCrash commits limit, after a second loss of both processors, for a peer with 5 routes and a limit of 10.
func checkLimitAfterSecondCrash(t *testing.T, limit int) {
	checkLimitOfBackupPortNeighbor(t, func(r *router) {
		r.killBothProcessors()
		waitUntil(t, defaultTimeout, "a standby", func() bool { return r.findActive().StandbySynchronized })
		time.Sleep(time.Second)
		r.speakers[2].neighbor["maximum_prefixes"] = limit
		r.commitConfig()
	})
}

// A neighbor below its limit keeps its session.
func TestReloadedBackupEntriesExceedNoLowerPrefixLimit(t *testing.T) {
	checkLimitAfterSecondCrash(t, 9)
}
func TestReloadedBackupEntriesExceedNoLowerPrefixLimitControl(t *testing.T) {
	checkLimitAfterSecondCrash(t, 11)
}
