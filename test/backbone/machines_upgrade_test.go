//go:build interop

package backbone

import (
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"

	"nsfr/internal/chassis/fabric"
	"nsfr/internal/platform/crashreport"
	"nsfr/test/testbed"
)

// writeExecutable returns a copy of the router's executable with a digest of its own.
func writeExecutable(m *machine, name string) (path string) {
	content, err := os.ReadFile(testbed.BinaryPath)
	testbed.RequireNoError(m.T, err)
	testbed.RequireNoError(m.T, os.WriteFile(m.GetPath(name), append(content, name...), 0o700))
	return m.GetPath(name)
}

// requireExecutable checks every process of the three machines.
func (n *machineNetwork) requireExecutable(path string) {
	n.t.Helper()
	for _, m := range n.machines {
		members := []fabric.Member{m.id.GetFirstMember()}
		if m == n.cards {
			members = listMembers(4)[fabric.ProcessorCount:]
		}
		requireExecutable(m.Router, path, members)
	}
}

// upgradeWithFault calls fault as soon as the command has reported step.
func (n *machineNetwork) upgradeWithFault(path, step string, fault func(command *os.Process)) error {
	output, err := runUpgrade(n.cards.Router, path, func(line string, command *os.Process) {
		if fault != nil && strings.Contains(line, step) {
			fault(command)
			fault = nil
		}
	})
	if err != nil || fault != nil {
		return fmt.Errorf("upgrade with a fault at %q: %w\n%s", step, err, output)
	}
	return nil
}

func TestUpgradeOfThreeMachinesLosesNoPacket(t *testing.T) {
	n := startMachines(t)
	finishChurn := n.startChurn(1000)
	n.router.WaitUntilReady()
	requireUndisturbed := n.watchTraffic()

	first := buildExecutable(t, nextVersions)
	if n.upgradeWithFault(first, "restarting the standby", func(command *os.Process) { _ = command.Kill() }) == nil {
		t.Fatal("the upgrade has succeeded although its command was killed")
	}
	n.router.WaitUntilReady()
	testbed.RequireNoError(t, n.upgradeWithFault(first, "", func(*os.Process) {}))
	n.requireExecutable(first)

	second := writeExecutable(n.cards, "second")
	n.router.WaitUntilReady()
	var killed fabric.Epoch
	killActive := func(*os.Process) {
		killed = n.router.WaitUntilReady().Epoch
		n.machines[killed.Holder()].SignalProcessor(killed.Holder().Slot(), syscall.SIGKILL)
	}
	testbed.RequireNoError(t, n.upgradeWithFault(second, "replacing the supervisor", killActive))
	n.router.WaitForTakeover(killed)
	n.router.WaitUntilReady()
	n.requireExecutable(second)
	requireUndisturbed()
	finishChurn()
}

func TestManagementOfThreeMachines(t *testing.T) {
	n := startMachines(t)
	processor := n.machines[0]
	commitListen := func(address string) error {
		_, err := processor.RunCLI("config", "commit", "--merge", processor.WriteFile("change.yaml", "management: {listen: '"+address+"'}"))
		return err
	}
	if err := commitListen("10.7.0.10:17700"); err == nil || !strings.Contains(err.Error(), "cannot assign requested address") {
		t.Errorf("commit of a processor's address = %v, expected a refusal by the cards' machine", err)
	}
	testbed.RequireNoError(t, commitListen("10.7.0.12:17700"))

	killed := n.router.WaitUntilReady().Epoch.Holder()
	n.machines[killed].crashProcessor()
	testbed.WaitUntil(t, "the endpoint has the report of another machine", func() bool {
		output := processor.Run(testbed.BinaryPath, "show", "crashes", "--json", "--host", "10.7.0.12:17700",
			"--token-file", processor.GetPath("state/token"), "--ca-file", processor.GetPath("state/certificate.pem"))
		var reports []crashreport.Report
		testbed.RequireNoError(t, json.Unmarshal([]byte(output), &reports))
		return slices.ContainsFunc(reports, func(report crashreport.Report) bool {
			return report.Process == killed.String() && report.Effect != nil && len(report.Effect.ContinuedSessions) > 0
		})
	})
}
