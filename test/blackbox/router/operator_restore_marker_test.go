//go:build blackbox

package router

import (
	"syscall"
	"testing"
)

// runRestoreBeforeFirstVote loses the whole state directory and follows the restore runbook.
// Without waitsForVote, it does so as soon as the pid file exists, as a script would.
func runRestoreBeforeFirstVote(t *testing.T, waitsForVote bool) {
	r := newRouter(t)
	s := startEightCardRouter(r, 0)
	backupPath := r.copyDisk("processor-1")
	r.stopSupervisor(syscall.SIGTERM)
	r.runShell("", "rm -r *")
	r.setOriginatedPrefix(firstPrefix)
	r.startSupervisor()
	if waitsForVote {
		r.waitUntilReady()
	}
	r.runShell("", `timeout 10 sh -c 'until [ -s processor-0/pid ]; do sleep 0.005; done'`)
	r.restoreBackup(backupPath)
	assertRunningConfig(r, s, secondPrefix)
}

func TestRestoreBeforeFirstVote(t *testing.T)        { runRestoreBeforeFirstVote(t, false) }
func TestRestoreBeforeFirstVoteControl(t *testing.T) { runRestoreBeforeFirstVote(t, true) }

// The files of an archive are hard links to those of the directory into which the runbook copies them.
func TestRestoreFromArchive(t *testing.T) {
	r := newRouter(t)
	s := startEightCardRouter(r, 0)
	diskPath := r.copyDisk("processor-0")
	r.setOriginatedPrefix(firstPrefix)
	r.startNewHistory()
	r.waitUntilReady()
	r.replaceDisk("processor-0", diskPath)
	r.waitUntilReady()
	r.runShell("", `set -e; touch hold-processor-0; kill $(cat processor-0/pid); flock processor-0/pid true
		cp -a --remove-destination processor-0/redundancy-*/. processor-0/redundancy; rm hold-processor-0`)
	assertRunningConfig(r, s, secondPrefix)
}
