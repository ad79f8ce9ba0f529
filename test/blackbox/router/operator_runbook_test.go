//go:build blackbox

package router

import (
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"
)

var (
	firstPrefix  = netip.MustParsePrefix("198.51.100.0/26")
	secondPrefix = netip.MustParsePrefix("198.51.100.64/26")
	thirdPrefix  = netip.MustParsePrefix("198.51.100.128/26")
)

// shellFunctions defines remove_live, which is rm -r for a running router. It requires that its arguments exist.
// One rm can fail, because a process can add a file to a directory that rm has emptied.
const shellFunctions = `remove_live() { ls -d "$@" && { rm -r "$@" || rm -rf "$@" || rm -rf "$@"; }; }; `

// runShell runs script in the state directory, as the runbooks of docs/operations.md do. $BACKUP is backupPath.
func (r *router) runShell(backupPath, script string) {
	r.t.Helper()
	command := exec.Command("sh", "-e", "-c", shellFunctions+script)
	command.Dir, command.Env = r.getStatePath(), append(os.Environ(), "BACKUP="+backupPath)
	if output, err := command.CombinedOutput(); err != nil {
		r.t.Fatalf("%s: %v: %s", script, err, output)
	}
}

// setOriginatedPrefix makes prefix the only originated prefix. It identifies the revision that the router runs.
func (r *router) setOriginatedPrefix(prefix netip.Prefix) {
	r.config["routes"] = []fields{{"prefix": prefix, "discard": true, "originate": true}}
}

func (r *router) commitOriginatedPrefix(prefix netip.Prefix) {
	r.t.Helper()
	r.setOriginatedPrefix(prefix)
	r.waitUntilReady()
	r.commitConfig()
}

// startEightCardRouter starts r with firstPrefix, commits secondPrefix, and switches over switchoverCount times.
func startEightCardRouter(r *router, switchoverCount int) *speaker {
	return startRouterWithHistory(r, 8, switchoverCount)
}

func startRouterWithHistory(r *router, cardCount, switchoverCount int) *speaker {
	r.config["chassis"].(fields)["card_count"] = cardCount
	s := r.addSpeaker(64501, speakerOptions{})
	r.setOriginatedPrefix(firstPrefix)
	r.startRouter()
	r.commitOriginatedPrefix(secondPrefix)
	for range switchoverCount {
		r.waitUntilReady()
		r.runCommand("switchover", "--wait")
	}
	return s
}

// copyDisk returns the path of a copy of the directory of a process such as "card-7".
func (r *router) copyDisk(processName string) string {
	time.Sleep(500 * time.Millisecond) // A card outside the majority stores its vote after the acknowledgment.
	path := filepath.Join(r.t.TempDir(), "backup")
	r.runShell(path, "cp -a "+processName+` "$BACKUP"`)
	return path
}

// replaceDisk follows "A disk is lost, corrupt or full". An empty diskPath stands for an empty disk.
func (r *router) replaceDisk(processName, diskPath string) {
	r.runShell(diskPath, fmt.Sprintf(`touch hold-%[1]s; kill $(cat %[1]s/pid); sleep 1; remove_live %[1]s
		if [ -n "$BACKUP" ]; then cp -a "$BACKUP" %[1]s; fi; rm hold-%[1]s`, processName))
}

// restoreBackup follows the first half of "Both processors have lost their disks".
func (r *router) restoreBackup(backupPath string) {
	r.runShell(backupPath, `touch hold-processor-0; kill $(cat processor-0/pid); sleep 1
		cp -a "$BACKUP"/redundancy/. processor-0/redundancy; rm hold-processor-0`)
}

// startNewHistory follows the second half of "Both processors have lost their disks".
func (r *router) startNewHistory() {
	r.stopSupervisor(syscall.SIGTERM)
	r.runShell("", "rm -r */redundancy startup-config.yaml")
	r.startSupervisor()
}

// assertRunningConfig requires that `config show` and the neighbor both have expected.
func assertRunningConfig(r *router, s *speaker, expected netip.Prefix) {
	r.t.Helper()
	time.Sleep(5 * time.Second)
	if !pollCondition(defaultTimeout, func() bool {
		return strings.Contains(r.describeCommand("config", "show"), expected.String()) && s.isEstablished() && s.getRoute(expected) != nil
	}) {
		received := readState(s, func(state *speakerState) (prefixes []netip.Prefix) {
			for prefix := range state.Routes {
				prefixes = append(prefixes, prefix)
			}
			return prefixes
		})
		status, _, _ := strings.Cut(r.describeCommand("show", "redundancy"), "\n\n")
		identity, _, _ := strings.Cut(r.describeCommand("show", "bgp", "summary"), "\n")
		r.t.Fatalf("the router does not run the revision with %v; neighbor: established %v, routes %v\n%s\n%s\n%s",
			expected, s.isEstablished(), received, identity, status, r.describeCommand("config", "history"))
	}
}

// checkDiskReplacement commits thirdPrefix and replaces the disk of processName with diskPath.
// The current revision, and the session and the routes of s, must not change.
func checkDiskReplacement(r *router, s *speaker, processName, diskPath string) {
	r.commitOriginatedPrefix(thirdPrefix)
	waitUntil(r.t, time.Minute, "a session with only "+thirdPrefix.String(), func() bool {
		return s.isEstablished() && s.getRoute(thirdPrefix) != nil && s.countRoutes() == 1
	})
	revision, configText := r.getRedundancy().ConfigRevision, string(r.runCommand("config", "show"))
	disconnectCount, deletionCount := s.countDisconnects(), s.countDeletions()
	r.replaceDisk(processName, diskPath)
	defer func() { // also runs after a fatal error of assertRunningConfig
		assertEqual(r.t, "the number of closed sessions", s.countDisconnects()-disconnectCount, 0)
		assertEqual(r.t, "the number of routes that the neighbor deleted", s.countDeletions()-deletionCount, 0)
	}()
	assertRunningConfig(r, s, thirdPrefix)
	assertEqual(r.t, "the config revision", r.getRedundancy().ConfigRevision, revision)
	assertEqual(r.t, "the output of config show", r.describeCommand("config", "show"), configText)
}

func runDiskFromAnotherRouter(t *testing.T, processName string, isWiped bool) {
	r, other := newRouter(t), newSerialRouter(t)
	other.config["router_id"] = "192.0.2.99"
	startEightCardRouter(other, 2)
	diskPath := other.copyDisk(processName)
	other.stopSupervisor(syscall.SIGTERM)
	if isWiped {
		diskPath = ""
	}
	s := startEightCardRouter(r, 0)
	checkDiskReplacement(r, s, processName, diskPath)
}

// Card 7 has no port. Its replacement disk has been used in another router, which had two switchovers.
func TestUsedCardDisk(t *testing.T)        { runDiskFromAnotherRouter(t, "card-7", false) }
func TestUsedCardDiskControl(t *testing.T) { runDiskFromAnotherRouter(t, "card-7", true) }

func TestUsedStandbyDisk(t *testing.T)        { runDiskFromAnotherRouter(t, "processor-1", false) }
func TestUsedStandbyDiskControl(t *testing.T) { runDiskFromAnotherRouter(t, "processor-1", true) }

func runOldStandbyDisk(t *testing.T, startsNewHistory bool) {
	r := newRouter(t)
	s := startEightCardRouter(r, 2)
	diskPath := r.copyDisk("processor-1")
	if startsNewHistory {
		r.startNewHistory()
	}
	r.waitUntilReady()
	checkDiskReplacement(r, s, processorNames[1-r.getRedundancy().Slot], diskPath)
}

// The standby returns with the router's own disk from before the start of a new config history.
func TestOldStandbyDisk(t *testing.T)        { runOldStandbyDisk(t, true) }
func TestOldStandbyDiskControl(t *testing.T) { runOldStandbyDisk(t, false) }

func runRestore(t *testing.T, switchoverCount int, lostPaths string) {
	r := newRouter(t)
	s := startEightCardRouter(r, switchoverCount)
	r.commitOriginatedPrefix(thirdPrefix)
	backupPath := r.copyDisk("processor-1")
	r.stopSupervisor(syscall.SIGTERM)
	r.runShell("", "rm -r "+lostPaths)
	r.setOriginatedPrefix(firstPrefix)
	r.startSupervisor()
	waitUntil(t, defaultTimeout, "the processes", func() bool { _, err := r.tryCommand("show", "redundancy"); return err == nil })
	time.Sleep(2 * time.Second)
	r.restoreBackup(backupPath)
	assertRunningConfig(r, s, thirdPrefix)
}

// With the package's layout, all process directories are on one disk and are lost together.
func TestRestoreAfterDiskLoss(t *testing.T)        { runRestore(t, 0, "*") }
func TestRestoreAfterDiskLossControl(t *testing.T) { runRestore(t, 0, "processor-*") }
func TestRestoreOfSecondEpoch(t *testing.T)        { runRestore(t, 1, "*") }
func TestRestoreOfSecondEpochControl(t *testing.T) { runRestore(t, 1, "processor-*") }

func runNewHistory(t *testing.T, isFileInvalid bool) {
	r := newRouter(t)
	s := startEightCardRouter(r, 0)
	s.waitForWithdrawal(firstPrefix)
	if isFileInvalid {
		s.neighbor["hold_time"] = 30 // The unit is missing.
	}
	r.startNewHistory()
	if pollCondition(5*time.Second, func() bool { return s.getRoute(firstPrefix) != nil }) {
		t.Errorf("the router announces %v, which only the deleted startup-config.yaml originates", firstPrefix)
	}
	delete(s.neighbor, "hold_time")
	r.stopSupervisor(syscall.SIGTERM)
	r.startSupervisor()
	assertRunningConfig(r, s, secondPrefix)
}

func TestNewHistoryWithInvalidFile(t *testing.T)        { runNewHistory(t, true) }
func TestNewHistoryWithInvalidFileControl(t *testing.T) { runNewHistory(t, false) }
