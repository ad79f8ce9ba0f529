//go:build blackbox

package router

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"
)

// runUpgradeWithStateDirectoryVariable runs the previous release with NSFR_STATE_DIRECTORY, as the systemd unit
// does, and replaces its supervisor. directoryName, unless empty, is the file's chassis.state_directory.
func runUpgradeWithStateDirectoryVariable(t *testing.T, directoryName string, signal syscall.Signal) {
	r := newRouter(t)
	serviceDirectory := t.TempDir()
	writeWrapper := func(name, binary string) string {
		path := filepath.Join(r.directory, name)
		script := fmt.Sprintf("#!/bin/sh\nNSFR_STATE_DIRECTORY=%q exec %q \"$@\"\n", serviceDirectory, binary)
		if err := os.WriteFile(path, []byte(script), 0o700); err != nil || binary == "" {
			t.Fatalf("cannot wrap the executable %q: %v", binary, err)
		}
		return path
	}
	previousBinary, newBinary := writeWrapper("previous", os.Getenv("NSFR_PREVIOUS_BINARY")), writeWrapper("new", r.binary)
	if directoryName != "" {
		r.config["chassis"].(fields)["state_directory"] = directoryName
	}
	r.binary = previousBinary
	s := startRouterWithHistory(r, 2, 0)
	r.setOriginatedPrefix(firstPrefix) // The revision was committed from another file.
	r.stopSupervisor(signal)
	r.binary = newBinary
	r.startSupervisor()
	defer func() {
		if t.Failed() {
			t.Log(r.describeCommand("config", "history", "--config", r.writeConfig()))
		}
	}()
	assertRunningConfig(r, s, secondPrefix)
	assertEqual(t, "whether the supervisor has exited", r.getSupervisor().hasExited(), false)
}

func TestUpgradeWithDefaultStateDirectoryName(t *testing.T) {
	runUpgradeWithStateDirectoryVariable(t, "state", syscall.SIGTERM)
}

func TestUpgradeWithDefaultStateDirectoryNameControl(t *testing.T) {
	runUpgradeWithStateDirectoryVariable(t, "", syscall.SIGTERM)
}

// runRetryWithoutCardDisks repeats a rollback that was published while five of the eight cards could not write a vote.
// The retry may succeed only if repairsDisks is set, because only then can a majority store the revision.
func runRetryWithoutCardDisks(t *testing.T, repairsDisks bool) {
	r := newFullRouter(t)
	r.startRouter()
	r.addDiscardRoute()
	r.runCommand("config", "commit", r.writeConfig(), "--confirmed", "6s")
	deadline := time.Now().Add(6 * time.Second)
	request := []string{"config", "rollback", "1", "--request-id", "manual", "--timeout", "1s"}
	for isPublished := false; !isPublished; {
		r.waitUntilReady()
		if time.Now().After(deadline) {
			t.Fatal("the cards reported their failed disks before every attempt")
		}
		var repairs []func()
		for index := range 5 {
			repairs = append(repairs, makeReadOnly(t, r.getStatePath(fmt.Sprint("card-", index))))
		}
		isPublished = strings.Contains(r.describeCommand(request...), "outcome unknown")
		if repairsDisks || !isPublished {
			for _, repair := range repairs {
				repair()
			}
		}
	}
	time.Sleep(time.Until(deadline) + time.Second)
	if output, err := r.tryCommand(request...); err == nil && !repairsDisks {
		status, _, _ := strings.Cut(r.describeCommand("show", "redundancy"), "\n\n")
		t.Errorf("the request is acknowledged, although at most 5 of 10 disks hold it: %s\n%s", output, status)
	}
}

func TestRetryIsAcknowledgedOnlyByMajority(t *testing.T)        { runRetryWithoutCardDisks(t, false) }
func TestRetryIsAcknowledgedOnlyByMajorityControl(t *testing.T) { runRetryWithoutCardDisks(t, true) }

func TestCommaAfterApostropheInCommentIsNoItem(t *testing.T) {
	runCommentedPrefixList(t, "O'Neil Ltd, RADB")
}

func TestCommaAfterApostropheInCommentIsNoItemControl(t *testing.T) {
	runCommentedPrefixList(t, "ONeil Ltd, RADB")
}

func TestCommaAfterAccentInCommentIsNoItem(t *testing.T) {
	runCommentedPrefixList(t, "Réseau SA, RADB")
}

// runBackupAfterCommit copies the standby's redundancy directory repeatedly, from delay after each acknowledged commit.
func runBackupAfterCommit(t *testing.T, delay time.Duration) {
	r := newRouter(t)
	r.startRouter()
	backupPath := filepath.Join(t.TempDir(), "backup")
	for _, prefix := range generatePrefixes(0, 15) {
		r.commitOriginatedPrefix(prefix)
		time.Sleep(delay)
		for endTime := time.Now().Add(time.Second); time.Now().Before(endTime); os.RemoveAll(backupPath) {
			if output, err := exec.Command("cp", "-a", r.getStatePath("processor-1", "redundancy"), backupPath).CombinedOutput(); err != nil {
				t.Fatalf("the backup after the commit of %v has failed: %v: %s", prefix, err, output)
			}
		}
	}
}

func TestBackupAfterCommit(t *testing.T)        { runBackupAfterCommit(t, 50*time.Millisecond) }
func TestBackupAfterCommitControl(t *testing.T) { runBackupAfterCommit(t, 1500*time.Millisecond) }

// runRestoreOfUnconfirmedBackup loses both processors' disks after an automatic rollback. The backup is from after the last commit.
func runRestoreOfUnconfirmedBackup(t *testing.T, backupDelay time.Duration) {
	r := newRouter(t)
	s := startRouterWithHistory(r, 3, 0)
	r.setOriginatedPrefix(thirdPrefix)
	r.runCommand("config", "commit", r.writeConfig(), "--confirmed", "3s")
	time.Sleep(backupDelay)
	backupPath := r.copyDisk("processor-1")
	waitForValue(t, "the config revision", func() int { return r.getRedundancy().ConfigRevision }, 4)
	r.runShell("", `touch hold-processor-0 hold-processor-1; kill -KILL $(cat processor-?/pid); sleep 0.3
		remove_live processor-?; rm hold-*; sleep 1.5`)
	r.restoreBackup(backupPath)
	assertRunningConfig(r, s, secondPrefix)
	if status, _, _ := strings.Cut(r.describeCommand("show", "redundancy"), "\n\n"); strings.Contains(status, "not restored") {
		t.Errorf("the backup has restored the router, but the status denies that\n%s", status)
	}
}

func TestRestoreOfUnconfirmedBackup(t *testing.T) { runRestoreOfUnconfirmedBackup(t, time.Second) }
func TestRestoreOfUnconfirmedBackupControl(t *testing.T) {
	runRestoreOfUnconfirmedBackup(t, 4*time.Second)
}

// runLossOfAllDisksAndProcesses deletes the directory of every process, and kills them all before any can write it again.
// The config file has secondPrefix, and the config of the first start had firstPrefix.
func runLossOfAllDisksAndProcesses(t *testing.T, isHeld bool) {
	r := newRouter(t)
	s := startEightCardRouter(r, 0)
	s.waitForWithdrawal(firstPrefix)
	if isHeld {
		r.runShell("", `for name in processor-? card-?; do touch hold-$name; done`)
	}
	r.runShell("", `pids=$(cat */pid); kill -STOP $pids; sleep 0.1
		remove_live processor-? card-?; kill -KILL $pids; sleep 1; rm -f hold-*`)
	assertRunningConfig(r, s, secondPrefix)
}

func TestNewHistoryWithoutHolds(t *testing.T)        { runLossOfAllDisksAndProcesses(t, false) }
func TestNewHistoryWithoutHoldsControl(t *testing.T) { runLossOfAllDisksAndProcesses(t, true) }
