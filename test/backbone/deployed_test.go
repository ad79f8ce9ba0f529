//go:build interop

package backbone

import (
	"bufio"
	"bytes"
	"encoding/json"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"nsfr/internal/chassis/fabric"
	"nsfr/internal/supervisor"
	"nsfr/test/testbed"
)

// The death of a card is visible in every way but a wrong table, so this shows that the benchmark can fail.
func TestDeployedBenchmarkSeesTheLossOfCards(t *testing.T) {
	const backboneCard, neighborCard = 0, 5 // That neighbor lacks graceful restart.
	const outage = 4 * time.Second          // The routes of a card that returns at once may never be withdrawn.
	directory := t.TempDir()
	command := exec.Command(testbed.BinaryPath, "bench", "switchover", "--deployed", "--json", "--kills=2", "--directory", directory,
		"--neighbors=4", "--prefixes=3000", "--churn=500", "--flows=20", "--timeout=2m")
	var output bytes.Buffer
	command.Stdout = &output
	progress, err := command.StderrPipe()
	testbed.RequireNoError(t, err)
	testbed.RequireNoError(t, command.Start())
	for lines := bufio.NewScanner(progress); lines.Scan(); {
		if t.Log(lines.Text()); !strings.HasPrefix(lines.Text(), "run 1:") {
			continue
		}
		for _, slot := range []int{backboneCard, neighborCard} {
			cardDirectory := supervisor.GetProcessDirectory(filepath.Join(directory, "routers/edge/state"), fabric.CardMember(slot))
			pid, isRunning := supervisor.FindProcess(cardDirectory)
			if !isRunning || syscall.Kill(pid, syscall.SIGSTOP) != nil {
				t.Errorf("card %d is not running", slot)
				continue
			}
			time.AfterFunc(outage, func() { _ = syscall.Kill(pid, syscall.SIGKILL) }) // The supervisor may have been first.
		}
	}
	if command.Wait() == nil {
		t.Error("the benchmark succeeded")
	}
	var figures map[string]any
	testbed.RequireNoError(t, json.Unmarshal(output.Bytes(), &figures))
	for name, isExpected := range map[string]bool{
		"visible_failure_count": true, "connection_reset_count": true, "bfd_failure_count": true, "adjacency_reset_count": true,
		"withdrawal_count": true, "traffic_loss_count": true, "wrong_table_count": false,
	} {
		if count, isNumber := figures[name].(float64); !isNumber || (count > 0) != isExpected {
			t.Errorf("%s is %v, and is expected to be above 0: %t\n%s", name, figures[name], isExpected, &output)
		}
	}
}
