//go:build blackbox

package router

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"
)

// birdNeighbor is BIRD in a network namespace of its own, on a veth link with the standard port numbers. It needs root.
type birdNeighbor struct {
	*speaker
	command      *exec.Cmd
	device       string
	localAddress netip.Addr
	namespacePID int
}

func runShell(t *testing.T, format string, arguments ...any) {
	t.Helper()
	if output, err := exec.Command("sh", "-ec", fmt.Sprintf(format, arguments...)).CombinedOutput(); err != nil {
		t.Fatalf("%s: %v: %s", fmt.Sprintf(format, arguments...), err, output)
	}
}

// addBIRD starts a BIRD that announces prefixes. protocolOptions is part of its BGP protocol.
func (r *router) addBIRD(protocolOptions string, prefixes []netip.Prefix) *birdNeighbor {
	s := r.addSpeaker(uint32(64601+len(r.speakers)), speakerOptions{isOffline: true})
	index := byte(len(r.speakers))
	local, peer := netip.AddrFrom4([4]byte{198, 18, r.subnetIndex, 4*index + 1}), netip.AddrFrom4([4]byte{198, 18, r.subnetIndex, 4*index + 2})
	s.link.peerIPv4, s.port["ipv4"] = peer, fields{"address": local, "peer": peer}
	s.neighbor = fields{"address": peer, "as": s.as, "import": "accept", "export": "accept"}
	delete(s.port, "bfd")

	var config strings.Builder
	fmt.Fprintf(&config, `router id %v;
protocol device {}
protocol bfd { interface "*" { interval 50 ms; multiplier 3; }; }
protocol bgp nsfr { local as %d; neighbor %v as %d; error wait time 1, 10; bfd on; %s
  ipv4 { import all; export filter { bgp_med = igp_metric; accept; }; }; }
protocol static { ipv4;
`, peer, s.as, local, routerAS, protocolOptions)
	for position, prefix := range prefixes {
		fmt.Fprintf(&config, "route %v blackhole { igp_metric = %d; };\n", prefix, position/4)
	}
	path := filepath.Join(r.directory, fmt.Sprintf("bird-%d", index))
	if err := os.WriteFile(path+".conf", []byte(config.String()+"}\n"), 0o600); err != nil {
		r.t.Fatal(err)
	}
	namespace := exec.Command("sleep", "900")
	namespace.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET}
	r.startCommand(namespace)
	device, pid := fmt.Sprintf("veth%d-%d", r.subnetIndex, index), namespace.Process.Pid
	runShell(r.t, `ip link add %[1]s type veth peer name eth0 netns %[2]d; ip address add %[3]v/30 dev %[1]s; ip link set %[1]s up
nsenter -t %[2]d -n sh -c 'ip address add %[4]v/30 dev eth0; ip link set eth0 up'`, device, pid, local, peer)
	command := exec.Command("nsenter", "-t", fmt.Sprint(pid), "-n", "bird", "-f", "-c", path+".conf", "-s", filepath.Base(path)+".ctl")
	command.Dir, command.Stderr = r.directory, os.Stderr
	r.startCommand(command)
	return &birdNeighbor{s, command, device, local, pid}
}

// requestRealTimePriority keeps BIRD's BFD on time on busy CPUs, where a gap of 150 ms is a real failure of the neighbor.
// It suits only a BIRD with few routes, because a long computation would delay the cards' BFD, which has the same priority.
func (b *birdNeighbor) requestRealTimePriority(t *testing.T) {
	output, err := exec.Command("chrt", "--all-tasks", "--fifo", "--pid", "1", fmt.Sprint(b.command.Process.Pid)).CombinedOutput()
	if err != nil {
		t.Logf("BIRD keeps its default priority, so busy CPUs can end its BFD session: %v: %s", err, output)
	}
}

func (r *router) startCommand(command *exec.Cmd) {
	if err := command.Start(); err != nil {
		r.t.Fatal(err)
	}
	r.t.Cleanup(func() { command.Process.Kill(); command.Wait() })
}

// runBIRDClearScenario is runGracefulClearScenario with BIRD as the neighbor.
func runBIRDClearScenario(t *testing.T, allowsRefusal bool, protocolOptions string) {
	r := newRouter(t)
	prefixes := generatePrefixes(0, 1000)
	bird, observer := r.addBIRD(protocolOptions, prefixes), r.addSpeaker(64502, speakerOptions{})
	r.startRouter()
	waitForValue(t, "the observer's route count", observer.countRoutes, len(prefixes))
	time.Sleep(2 * time.Second)
	probes := r.startProber(observer, 10*time.Millisecond, prefixes[0])
	time.Sleep(200 * time.Millisecond)
	if _, err := r.tryCommand("clear", "bgp", bird.link.peerIPv4.String(), "graceful"); err != nil && !allowsRefusal {
		t.Fatalf("the clear failed, expected success: %v", err)
	}
	time.Sleep(6 * time.Second)
	probes.stopProbes()
	if flow := probes.getStatistics(prefixes[0]); observer.countDeletions() > 0 || flow.receivedCount != flow.sentCount {
		t.Errorf("%d routes were withdrawn and %d probes lost, with a gap of %v, expected none", observer.countDeletions(), flow.sentCount-flow.receivedCount, flow.maxGap)
	}
}

// BIRD's default is `graceful restart aware`.
func TestGracefulClearOfDefaultBIRD(t *testing.T) { runBIRDClearScenario(t, true, "") }

func TestGracefulClearOfDefaultBIRDControl(t *testing.T) {
	runBIRDClearScenario(t, false, "graceful restart on;")
}

// restartBIRD kills BIRD, and starts it in graceful restart mode after delay.
func (r *router) restartBIRD(bird *birdNeighbor, delay time.Duration, whileDown func()) {
	arguments := append(slices.DeleteFunc(slices.Clone(bird.command.Args[1:]), func(argument string) bool { return argument == "-R" }), "-R")
	bird.command.Process.Kill()
	time.Sleep(delay / 2)
	whileDown()
	time.Sleep(delay / 2)
	bird.command = exec.Command("nsenter", arguments...)
	bird.command.Dir = r.directory
	r.startCommand(bird.command)
}

// TestRandomFaultsWithBIRD injects one fault at a time. Only a link fault may withdraw routes, and they must return.
func TestRandomFaultsWithBIRD(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			r, random := newRouter(t), rand.New(rand.NewPCG(uint64(seed), 3))
			r.setGracePeriod(60 * time.Second)
			r.setNonstopRouting(seed%2 == 0)
			prefixes := generatePrefixes(0, 3)
			var birds []*birdNeighbor
			for index := range prefixes {
				birds = append(birds, r.addBIRD("graceful restart on; connect delay time 1;", prefixes[index:][:1]))
			}
			delete(birds[2].port, "transport") // The card follows the link state of this port, and no probe arrives on it.
			observer := r.addSpeaker(64599, speakerOptions{})
			r.startRouter()
			probes := r.startProber(observer, 20*time.Millisecond)
			isSteady := func() bool {
				return observer.countNonStaleRoutes() == len(prefixes) && strings.Count(r.describeCommand("show", "bfd", "--json"), `"Up"`) == 2*len(birds) &&
					!strings.Contains(r.describeCommand("show", "cards", "--json"), `"deadline"`)
			}
			waitUntil(t, time.Minute, "the first routes", isSteady)
			for episodeIndex := 0; episodeIndex < *episodeCount && !t.Failed(); episodeIndex++ {
				time.Sleep(1500 * time.Millisecond)
				r.waitUntilReady()
				probes.resetFlows(prefixes...)
				activeName, deletionCount := r.getActiveProcessorName(), observer.countDeletions()
				bird, delay := birds[random.IntN(len(birds))], time.Duration(100+random.IntN(3000))*time.Millisecond
				fault := []string{"kill", "terminate", "switchover", "outage", "outage", "restart", "restart", "restart and kill", "clear", "link", "link"}[random.IntN(11)]
				description := fmt.Sprintf("%s at %s (%s, %v)", fault, time.Now().Format("15:04:05.000"), bird.port["name"], delay)
				switch fault {
				case "kill":
					r.killProcesses(activeName)
				case "terminate":
					r.signalProcess(activeName, syscall.SIGTERM)
				case "switchover":
					r.runCommand("switchover")
				case "outage":
					r.setHeld(true, processorNames[:]...)
					r.killBothProcessors()
					time.Sleep(delay)
					r.setHeld(false, processorNames[:]...)
				case "restart":
					r.restartBIRD(bird, delay, func() {})
				case "restart and kill":
					r.restartBIRD(bird, delay, func() { r.killProcesses(activeName) })
				case "clear":
					r.runCommand("clear", "bgp", "all", "graceful")
				case "link":
					inPeer := fmt.Sprintf("nsenter -t %d -n ", bird.namespacePID)
					commands := [][2]string{
						{"ip link set " + bird.device + " down", "ip link set " + bird.device + " up"},
						{inPeer + "ip link set eth0 down", inPeer + "ip link set eth0 up"},
						{"ip -4 address flush dev " + bird.device, fmt.Sprintf("ip address add %v/30 dev %s", bird.localAddress, bird.device)},
						{"ip route add blackhole " + bird.link.peerIPv4.String(), "ip route delete blackhole " + bird.link.peerIPv4.String()},
					}[random.IntN(4)]
					description += " " + commands[0]
					runShell(t, "%s", commands[0])
					waitUntil(t, 2*time.Second, "the withdrawal after "+description, func() bool { return observer.countRoutes() == len(prefixes)-1 })
					time.Sleep(delay)
					runShell(t, "%s", commands[1])
				}
				time.Sleep(3 * time.Second)
				waitUntil(t, 90*time.Second, "all routes after "+description, isSteady)
				r.waitUntilReady()
				for _, prefix := range prefixes[:2] {
					if flow := probes.getStatistics(prefix); fault != "link" && (flow.sentCount-flow.receivedCount > 1 || observer.countDeletions() > deletionCount) {
						t.Errorf("%s withdrew %d routes and lost %d probes", description, observer.countDeletions()-deletionCount, flow.sentCount-flow.receivedCount)
					}
				}
			}
		})
	}
}
