//go:build blackbox

package router

import (
	"bytes"
	"fmt"
	"net/netip"
	"os"
	"testing"
	"time"
)

// TestUpgradeFromReleasedProtocol upgrades a real build of 00381d8b during a burst, returns to it and upgrades again.
// No packet, session, commit or RPKI record may be lost.
func TestUpgradeFromReleasedProtocol(t *testing.T) {
	const binaryVariable = "NSFR_PROTOCOL_4_BINARY"
	r := newSerialRouter(t)
	currentBinary, releasedBinary := r.binary, os.Getenv(binaryVariable)
	if r.binary = releasedBinary; r.binary == "" {
		t.Skipf("the environment variable %s is not set", binaryVariable)
	}
	b := newHandoverBed(r, 20_000)
	invalidPrefix := netip.MustParsePrefix("198.51.100.0/24")
	cache := r.addScriptedCache()
	cache.addRecords(64999, invalidPrefix)
	b.source.neighbor["import"] = "reject-invalid"
	b.start()
	r.waitForRPKIRecordCount(1)
	b.source.announcePrefixes(invalidPrefix)
	cache.stopCache()
	stopChurn := b.startChurn(200 * time.Millisecond)
	for index, binary := range []string{currentBinary, releasedBinary, currentBinary} {
		r.waitUntilReady()
		b.source.neighbor["description"] = fmt.Sprint("before step ", index)
		r.commitConfig()
		history := r.describeCommand("config", "history")
		r.waitUntilReady()
		if output, err := r.tryCommand("upgrade", binary); err != nil {
			t.Fatalf("step %d: %v\n%s", index, err, output)
		}
		r.binary = binary
		r.requireExecutable(binary, "processor-0", "processor-1", "card-0", "card-1")
		assertEqual(t, "the config history", r.describeCommand("config", "history"), history)
		assertEqual(t, "the RPKI record count", r.countRPKIRecords(), 1)
	}
	stopChurn()
	b.requireNoEffect()
}

// requireExecutable fails unless each process runs a copy of the file at path.
func (r *router) requireExecutable(path string, processNames ...string) {
	r.t.Helper()
	expected, err := os.ReadFile(path)
	if err != nil {
		r.t.Fatal(err)
	}
	for _, name := range processNames {
		waitUntil(r.t, defaultTimeout, name+" with the executable "+path, func() bool {
			pid, _ := r.readPID(name)
			actual, _ := os.ReadFile(fmt.Sprintf("/proc/%d/exe", pid))
			return bytes.Equal(actual, expected)
		})
	}
}
