//go:build interop

package backbone

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"nsfr/internal/api"
	"nsfr/internal/chassis/fabric"
	"nsfr/internal/platform/statefile"
	"nsfr/test/testbed"
)

// testbed.BinaryPath is a release build, so it has no code for the next version's frames.
func TestUpgradeAndRollbackAcrossProtocolVersionsLoseNothing(t *testing.T) {
	n := startUpgradeNetwork(t, 1000)
	next, before := buildExecutable(t, nextVersions), n.observeAll()
	n.router.WaitUntilReady()
	runCLI(n.router, "upgrade "+next, "Upgraded the router")
	n.requireUpgraded(next, fabric.TestVersion)
	runCLI(n.router, "upgrade "+testbed.BinaryPath, "Upgraded the router")
	n.requireUpgraded(testbed.BinaryPath, fabric.ProtocolVersion)
	n.finishLoad()
	requireEqual(t, before, n.observeAll())
}

// requireRefusal fails the test unless the command fails with expected.
func requireRefusal(router *testbed.Router, command, expected string) {
	router.T.Helper()
	router.WaitUntilReady()
	if _, err := router.RunCLI(strings.Fields(command)...); err == nil || !strings.Contains(err.Error(), expected) {
		router.T.Fatalf("nsfr %s gives %v, expected %q", command, err, expected)
	}
}

func TestUpgradesAndCommitsThatAProcessCouldNotFollowAreRefused(t *testing.T) {
	t.Parallel()
	const config, cardCount = "as: 64500\nrouter_id: 192.0.2.1\nchassis: {card_count: 8}\n", 8
	next, distant := buildExecutable(t, nextVersions), buildExecutable(t, distantVersions)
	router := testbed.StartRouter(testbed.NewNamespace(t, "router"), config)
	requireRefusal(router, "upgrade "+distant, "speaks fabric protocol "+distantVersions.String())

	laterState := filepath.Join(router.GetProcessDirectory(fabric.CardMember(1)), "later-state")
	testbed.RequireNoError(t, os.WriteFile(laterState, statefile.Encode(statefile.FormatVersion+1, nil), 0o600))
	requireRefusal(router, "upgrade check "+next, "card-1/later-state has format")
	testbed.RequireNoError(t, os.Remove(laterState))

	runCLI(router, "config commit --confirmed 10m "+router.WriteFile("change.yaml", config+"name: renamed\n"), "Committed")
	requireRefusal(router, "upgrade "+next, "revision 2 is unconfirmed")
	runCLI(router, "config confirm", "")
	requireExecutable(router, testbed.BinaryPath, listMembers(cardCount))

	// The last cards keep the earlier version, because the command ends before them. The first one checks an upload.
	if output, err := runUpgrade(router, next, func(line string, command *os.Process) {
		if strings.Contains(line, "handing over card-1") {
			testbed.RequireNoError(t, command.Kill())
		}
	}); err == nil {
		t.Fatalf("the upgrade has succeeded although its command was killed:\n%s", output)
	}
	commitNewSetting := "config commit " + router.WriteFile("change.yaml", config+"name: needs-next-protocol\n")
	requireRefusal(router, commitNewSetting, "the upgrade of all processes must finish first")
	requireRefusal(router, "upgrade check "+distant, "and card-")

	runCLI(router, "upgrade "+next, "Upgraded the router")
	testbed.WaitForResult(router, "the router speaks the next version", func(status api.Redundancy) bool {
		return status.Ready && status.FabricProtocol == fabric.TestVersion
	}, "show", "redundancy")
	runCLI(router, commitNewSetting, "Committed")
	requireRefusal(router, "upgrade "+testbed.BinaryPath, "cannot run the committed config")
	requireExecutable(router, next, listMembers(cardCount))
	runCLI(router, "upgrade check "+distant, "can be upgraded")
}
