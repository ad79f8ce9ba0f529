//go:build interop

package backbone

import (
	"bytes"
	"os/exec"
	"strings"
	"testing"

	"nsfr/test/testbed"
)

// The benchmark fails by itself if the router computes a wrong cost.
func TestISISBenchmarkRuns(t *testing.T) {
	t.Parallel()
	command := exec.Command(testbed.BinaryPath, "bench", "isis", "--routers=100", "--rounds=1")
	var progress bytes.Buffer
	command.Stderr = &progress
	output, err := command.Output()
	if err != nil || !strings.Contains(string(output), " ms") {
		t.Fatalf("the benchmark ended with %v:\n%s%s", err, &progress, output)
	}
}
