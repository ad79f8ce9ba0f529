//go:build interop

package backbone

import (
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"

	"nsfr/internal/api"
	"nsfr/internal/chassis/fabric"
	"nsfr/internal/supervisor"
	"nsfr/test/testbed"
)

// machine is one of the three of a machineNetwork. Its CLI reaches the whole router.
type machine struct {
	*testbed.Router
	id     fabric.Machine
	bridge *testbed.Namespace
	// kill ends the supervisor and its processes.
	kill func()
}

// machineNetwork is an edgeNetwork whose router has chassis.machines. They meet on a switch.
type machineNetwork struct {
	*edgeNetwork
	machines [fabric.MachineCount]*machine
	cards    *machine
	// text is the config of the last acknowledged commit, and revision its number.
	text     string
	revision uint64
}

// connectMachines follows the manual up to the start of the supervisors. It makes t parallel.
func connectMachines(t *testing.T) *machineNetwork {
	t.Parallel()
	const chassis = "card_count: 4, machines: {processor-0: 10.7.0.10, processor-1: 10.7.0.11, cards: 10.7.0.12}"
	n := &machineNetwork{text: editConfig(t, edgeConfig, "card_count: 3", chassis), revision: 1}
	bridge := testbed.NewSwitch(t)
	var credentials []byte
	for id := range fabric.MachineCount {
		m := &machine{Router: &testbed.Router{Namespace: testbed.NewNamespace(t, id.String())}, id: id, bridge: bridge}
		m.AttachToSwitch(m.getDevice(), bridge)
		m.AddAddresses(m.getDevice(), fmt.Sprintf("10.7.0.%d/24", 10+id))
		configPath := m.WriteFile("router.yaml", n.text)
		if id == 0 {
			m.Run(testbed.BinaryPath, "credentials", "create", "--config", configPath)
			credentials = []byte(m.Run("cat", m.GetPath("credentials.pem")))
		}
		m.WriteFile("credentials.pem", string(credentials))
		testbed.PrintLogOnFailure(t, m.GetProcessDirectory(id.GetFirstMember())+"/"+supervisor.LogFileName)
		n.machines[id] = m
	}
	n.cards = n.machines[fabric.CardMachine]
	n.edgeNetwork = connectEdgeNetwork(n.cards.Namespace)
	return n
}

// startMachines returns once the client reaches the server, and the router is ready.
func startMachines(t *testing.T) *machineNetwork {
	n := connectMachines(t)
	for _, m := range n.machines {
		m.start()
	}
	startBIRD(n.neighbor, 2)
	n.waitForServer()
	n.router.WaitUntilReady()
	return n
}

func (m *machine) getDevice() string { return fmt.Sprint("fabric", int(m.id)) }

func (m *machine) start() {
	m.kill = m.Start("supervisor.log", testbed.BinaryPath, "router", "--config", m.GetPath("router.yaml"))
}

// cutOff makes the switch drop the machine's packets. It sees no loss of carrier, and no connection closes.
func (m *machine) cutOff()    { m.bridge.RunIP("link set " + m.getDevice() + " nomaster") }
func (m *machine) reconnect() { m.bridge.RunIP("link set " + m.getDevice() + " master bridge0") }

// powerOff ends the machine's processes without a packet.
func (m *machine) powerOff() {
	m.cutOff()
	m.kill()
	m.waitForExit()
}

func (m *machine) powerOn() {
	m.reconnect()
	m.start()
}

// crashProcessor returns once the replacement answers.
func (m *machine) crashProcessor() {
	pid, _ := supervisor.FindProcess(m.GetProcessDirectory(m.id.GetFirstMember()))
	m.SignalProcessor(int(m.id), syscall.SIGKILL)
	testbed.WaitForResult(m.Router, "the processor is replaced", func(all []api.Process) bool {
		return slices.ContainsFunc(all, func(process api.Process) bool { return process.Name == m.id.String() && process.PID != pid })
	}, "show", "processes")
}

// stop is `systemctl stop`.
func (m *machine) stop() {
	pid, _ := supervisor.FindProcess(m.GetPath("state"))
	if pid == 0 {
		m.T.Fatalf("the supervisor of %s is not running", m.id)
	}
	testbed.RequireNoError(m.T, syscall.Kill(pid, syscall.SIGTERM))
	m.waitForExit()
}

func (m *machine) waitForExit() {
	testbed.WaitUntil(m.T, fmt.Sprintf("the processes of %s have exited", m.id), func() bool {
		_, isRunning := supervisor.FindProcess(m.GetPath("state"))
		for member := range fabric.CardMember(4) {
			_, hasProcess := supervisor.FindProcess(m.GetProcessDirectory(member))
			isRunning = isRunning || hasProcess
		}
		// A dying process can release its pid file before its sockets.
		return !isRunning && m.Run("ss", "--no-header", "--listening", "--tcp", "--udp", "--unix") == ""
	})
}

// saveDisk returns the path of a copy of the state directory.
func (m *machine) saveDisk() string {
	m.T.Helper()
	path := m.T.TempDir() + "/state"
	testbed.WaitUntil(m.T, "the copy overlaps no deletion", func() bool {
		testbed.RequireNoError(m.T, os.RemoveAll(path))
		return exec.Command("cp", "-a", m.GetPath("state"), path).Run() == nil
	})
	return path
}

// replaceDisk takes a result of saveDisk, or "" for an empty disk.
func (m *machine) replaceDisk(path string) {
	testbed.RequireNoError(m.T, os.RemoveAll(m.GetPath("state")))
	if path != "" {
		m.Run("cp", "-a", path, m.GetPath("state"))
	}
}

// waitForLog waits until the supervisor has logged text.
func (m *machine) waitForLog(text string) {
	m.T.Helper()
	testbed.WaitUntil(m.T, fmt.Sprintf("the supervisor of %s has logged %q", m.id, text), func() bool {
		return strings.Contains(m.Run("cat", m.GetPath("supervisor.log")), text)
	})
}

// commit adds a static route through the CLI of from.
func (n *machineNetwork) commit(from *machine) {
	n.t.Helper()
	n.revision++
	n.text += fmt.Sprintf("  - {prefix: 10.99.%d.0/24, discard: true}\n", strings.Count(n.text, "\n"))
	from.Commit(n.text)
}

// requireCommits checks that the router runs the last acknowledged commit.
func (n *machineNetwork) requireCommits() {
	n.t.Helper()
	config := testbed.QueryRouter[api.Config](n.router, "config", "show")
	if config.Revision.Revision != n.revision || config.Text != n.text {
		n.t.Fatalf("the router runs revision %d, expected revision %d:\n%s", config.Revision.Revision, n.revision, config.Text)
	}
}

// startChurn makes a further neighbor announce and withdraw routeCount routes in turns, which the first one receives.
// The result ends that with all of them announced, and waits until the first neighbor agrees.
func (n *machineNetwork) startChurn(routeCount int) (finish func()) {
	source := connectBurstSource(n.cards.Namespace, routeCount)
	n.text = editConfig(n.t, n.text, "neighbors:\n", getBurstInterface(2)+"neighbors:\n"+burstNeighbor)
	n.commit(n.cards)
	source.waitForRoutes(n.neighbor, routeCount)
	stop := source.startBurst()
	return func() {
		stop()
		source.waitForRoutes(n.neighbor, routeCount)
		log := source.Run("cat", source.GetPath("bird.log"))
		if regexp.MustCompile(`feed: (Error|Received: [^C]|Received: Cease)`).MatchString(log) {
			n.t.Errorf("the source has noticed a failure:\n%s", log)
		}
		for _, neighbor := range testbed.QueryRouter[api.BGPSummary](n.router, "show", "bgp", "summary").Neighbors {
			if neighbor.FlapCount+neighbor.RestartCount > 0 {
				n.t.Errorf("neighbor %s has %d flaps and %d restarts", neighbor.Address, neighbor.FlapCount, neighbor.RestartCount)
			}
		}
	}
}
