//go:build interop

package backbone

import (
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"

	"nsfr/internal/api"
	"nsfr/internal/chassis/fabric"
	"nsfr/internal/supervisor"
	"nsfr/test/testbed"
)

func TestCommandsWorkOnEveryMachine(t *testing.T) {
	n := startMachines(t)
	requireUndisturbed := n.watchTraffic()
	n.text = "management: {listen: \"10.7.0.12:17700\"}\n" + n.text
	for _, m := range n.machines {
		n.commit(m)
		for _, command := range []string{
			"switchover --wait", "show bgp summary", "show bgp neighbor 192.0.2.2", "show route 10.2.0.0/24", "show fib 10.2.0.0/24",
			"show bfd", "show cards", "show management", "show crashes", "config history", "config diff " + m.GetPath("router.yaml"),
			"clear bgp 192.0.2.2 soft", "mrt dump " + m.GetPath("table.mrt"),
		} {
			_, err := m.RunCLI(strings.Fields(command)...)
			testbed.RequireNoError(t, err)
		}
		testbed.WaitForResult(m.Router, "all processes answer", func(all []api.Process) bool { return len(all) == 6 }, "show", "processes")
		m.Run(testbed.BinaryPath, "credentials", "export", "--config", m.GetPath("router.yaml"), m.GetPath("exported.pem"))
		m.Run("cmp", m.GetPath("exported.pem"), m.GetPath("credentials.pem"))
	}
	remote := n.machines[0]
	remote.Run(testbed.BinaryPath, "show", "redundancy", "--host", "10.7.0.12:17700",
		"--token-file", remote.GetPath("state/token"), "--ca-file", remote.GetPath("state/certificate.pem"))

	// A new supervisor adopts its processor without the others, and then stops it without a Cease.
	active := n.router.WaitUntilReady()
	m := n.machines[active.Slot]
	pid, _ := supervisor.FindProcess(m.GetPath("state"))
	testbed.RequireNoError(t, syscall.Kill(pid, syscall.SIGKILL))
	testbed.WaitForResult(n.router, "the supervisor is lost", func(s api.Redundancy) bool { return s.SupervisorLost }, "show", "redundancy")
	m.start()
	m.waitForLog("process adopted")
	n.router.WaitUntilReady()
	m.stop()
	n.router.WaitForTakeover(active.Epoch)
	m.start()
	n.commit(m)
	n.requireCommits()
	requireUndisturbed()

	n.cards.stop()
	testbed.WaitUntil(t, "BIRD has logged a Cease for both sessions", func() bool {
		return strings.Count(n.neighbor.Run("cat", n.neighbor.GetPath("bird.log")), "Received: Administrative shutdown") == len(families)
	})
	n.cards.start()
	n.requireCommits()
	n.waitForServer()
}

func TestNeighborsNoticeNoFailureOfAProcessorMachine(t *testing.T) {
	n := startMachines(t)
	finishChurn := n.startChurn(2000)
	requireUndisturbed := n.watchTraffic()
	oldDisks := []string{n.machines[0].saveDisk(), n.machines[1].saveDisk()}
	faults := []struct {
		name         string
		inject, heal func(*machine)
	}{
		{"cut", (*machine).cutOff, (*machine).reconnect},
		{"crash", (*machine).crashProcessor, func(*machine) {}},
		{"power loss", (*machine).powerOff, (*machine).powerOn},
		{"old disk", (*machine).powerOff, func(m *machine) {
			m.replaceDisk(oldDisks[m.id])
			m.powerOn()
		}},
		{"empty disk", (*machine).powerOff, func(m *machine) {
			m.replaceDisk("")
			m.powerOn()
		}},
	}
	for _, fault := range faults {
		n.commit(n.cards)
		before := n.router.WaitUntilReady()
		m := n.machines[before.Slot]
		fault.inject(m)
		after := n.router.WaitForTakeover(before.Epoch)
		last := after.Switchovers[len(after.Switchovers)-1]
		t.Logf("%s of %s: %s, no processor for %.3f s", fault.name, m.id, last.Cause, last.VacancySeconds)
		n.requireCommits()
		fault.heal(m)

		// The same machine now fails as the standby.
		before = n.router.WaitUntilReady()
		fault.inject(m)
		if fault.name != "crash" {
			isLost := func(s api.Redundancy) bool { return !s.StandbySynchronized }
			testbed.WaitForResult(n.router, "the standby is lost", isLost, "show", "redundancy")
			if _, err := n.cards.RunCLI("config", "commit", n.cards.WriteFile("refused.yaml", "name: refused\n"+n.text)); err == nil {
				t.Errorf("a commit was acknowledged during the %s of the standby's machine", fault.name)
			}
			fault.heal(m)
		}
		if after := n.router.WaitUntilReady(); after.Epoch != before.Epoch {
			t.Errorf("the %s of the standby's machine has ended epoch %s", fault.name, before.Epoch)
		}
	}
	n.requireCommits()
	finishChurn()
	requireUndisturbed()
}

func TestCommitsSurviveEachFailureOfTheCardMachine(t *testing.T) {
	n := startMachines(t)
	oldDisk := n.cards.saveDisk()
	n.commit(n.cards)
	flow := n.client.StartPingFlow(families[0].server)
	before := n.router.WaitUntilReady()
	n.cards.cutOff()
	testbed.WaitForResult(n.machines[0].Router, "no processor is active", func(s api.Redundancy) bool {
		return s.Role == api.RoleStandby && s.PeerRole == api.RoleStandby
	}, "show", "redundancy")
	n.cards.reconnect()
	n.router.WaitForTakeover(before.Epoch)
	n.router.WaitUntilReady()
	flow.RequireNoLoss()
	n.requireCommits()

	for _, disk := range []string{oldDisk, ""} {
		n.commit(n.cards)
		before := n.router.WaitUntilReady()
		n.cards.powerOff()
		n.cards.replaceDisk(disk)
		n.cards.powerOn()
		n.router.WaitForTakeover(before.Epoch)
		n.requireCommits()
	}
	n.waitForServer()
}

// Each case boots the router with one machine absent, and another one old or empty.
func TestBootWithAnAbsentAndABadMachine(t *testing.T) {
	const absent = 1
	for _, test := range []struct {
		bad   fabric.Machine
		isOld bool
		// reason is why the router must wait for the absent machine, or "".
		reason string
	}{
		{fabric.CardMachine, true, ""},
		{fabric.CardMachine, false, "all three must answer"},
		{0, true, "no reachable processor holds the committed config"},
		{0, false, "all three must answer"},
	} {
		t.Run(fmt.Sprintf("%s,old=%t", test.bad, test.isOld), func(t *testing.T) {
			n := startMachines(t)
			bad, disk := n.machines[test.bad], ""
			if n.commit(bad); test.isOld {
				disk = bad.saveDisk()
			}
			n.commit(bad)
			for _, m := range n.machines {
				m.powerOff()
			}
			bad.replaceDisk(disk)
			n.machines[0].powerOn()
			n.cards.powerOn()
			switch {
			case test.reason == "":
				n.requireCommits()
			case test.isOld:
				testbed.WaitForResult(n.router, test.reason, func(s api.Redundancy) bool {
					return strings.Contains(s.Reason, test.reason)
				}, "show", "redundancy")
			default:
				bad.waitForLog(test.reason)
				if _, err := os.Stat(bad.GetProcessDirectory(bad.id.GetFirstMember())); err == nil {
					t.Errorf("the empty machine has started a process")
				}
			}
			n.machines[absent].powerOn()
			n.router.WaitUntilReady()
			n.requireCommits()
		})
	}
}

// A disk from before the router continued from older copies has a higher version, which must not replace later commits.
func TestMachineWithAForkedDiskReplacesNoCommit(t *testing.T) {
	n := startMachines(t)
	n.commit(n.cards)
	var oldDisks []string
	for _, m := range n.machines {
		oldDisks = append(oldDisks, m.saveDisk())
	}
	oldText, oldRevision := n.text, n.revision
	for range 3 {
		n.commit(n.cards)
		_, err := n.cards.RunCLI("switchover", "--wait")
		testbed.RequireNoError(t, err)
	}
	forked := n.machines[1]
	forkedDisk := forked.saveDisk()
	for id, m := range n.machines {
		m.powerOff()
		m.replaceDisk(oldDisks[id])
	}
	for _, m := range n.machines {
		m.powerOn()
	}
	n.text, n.revision = "name: later\n"+oldText, oldRevision
	n.commit(n.cards)
	forked.powerOff()
	forked.replaceDisk(forkedDisk)
	forked.powerOn()
	testbed.WaitForResult(n.router, "the disk is refused", func(s api.Redundancy) bool {
		return s.Ready && strings.Contains(s.Restore, "is not restored")
	}, "show", "redundancy")
	n.requireCommits()
}

func TestBackupRestoresBothProcessorMachines(t *testing.T) {
	n := startMachines(t)
	n.commit(n.cards)
	backup, restored := n.machines[1].saveDisk(), n.machines[0]
	for _, m := range n.machines[:fabric.ProcessorCount] {
		m.powerOff()
		m.replaceDisk("")
	}
	for _, m := range n.machines[:fabric.ProcessorCount] {
		m.powerOn()
	}
	testbed.WaitForResult(n.router, "the config is lost", func(s api.Redundancy) bool {
		return strings.Contains(s.Reason, "no reachable processor holds the committed config") && s.PeerRole == api.RoleStandby
	}, "show", "redundancy")
	restored.Run("sh", "-ec", `cd "$0"; touch hold-processor-0; kill $(cat processor-0/pid); flock processor-0/pid true
		cp -a --remove-destination "$1"/processor-1/redundancy/. processor-0/redundancy; rm hold-processor-0`,
		restored.GetPath("state"), backup)
	n.router.WaitUntilReady()
	n.requireCommits()
	n.waitForServer()
}

func TestMachineExplainsAWrongSetup(t *testing.T) {
	n := connectMachines(t)
	first, second := n.machines[0], n.machines[1]
	requireError := func(expected string, arguments ...string) {
		t.Helper()
		_, err := first.TryRun(append([]string{testbed.BinaryPath}, append(arguments, "--config", first.GetPath("router.yaml"))...)...)
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("nsfr %v returned %v, expected %q", arguments, err, expected)
		}
	}
	requireError("file exists", "credentials", "create")
	requireError("chassis.machines.cards: ", "router", "--machine", "cards")
	testbed.RequireNoError(t, os.Remove(first.GetPath("credentials.pem")))
	requireError("nsfr credentials create", "router")
	first.Run(testbed.BinaryPath, "credentials", "create", "--config", first.GetPath("router.yaml"))
	second.WriteFile("router.yaml", editConfig(t, n.text, "card_count: 4", "card_count: 4, api: \"0.0.0.0:17000\""))
	for _, m := range n.machines {
		m.start()
	}
	n.cards.waitForLog("machine processor-0: tls: ")
	n.cards.waitForLog("machine processor-1 has chassis.api")
}
