//go:build blackbox

package router

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// electionFixture is a router with two neighbors that lack graceful restart.
type electionFixture struct {
	*router
	proxy            fabricProxies
	source, receiver *speaker
}

func startElectionFixture(t *testing.T) electionFixture {
	r := newSerialFullRouter(t)
	f := electionFixture{r, r.addFabricProxies(), r.addSpeaker(64501, speakerOptions{noGracefulRestart: true}), r.addSpeaker(64502, speakerOptions{noGracefulRestart: true})}
	f.source.announceGeneratedTable(0, 1000)
	r.startRouter()
	time.Sleep(time.Second)
	r.waitUntilReady()
	return f
}

func (f electionFixture) measureTakeover(limit time.Duration, injectFault func(active int) (repair func())) {
	before, startTime := f.getRedundancy(), time.Now()
	repair := injectFault(before.Slot)
	pollCondition(30*time.Second, func() bool {
		var role struct{ Role string }
		f.callAPI(time.Second, 1-before.Slot, "/v1/role", nil, &role)
		return role.Role == "active"
	})
	duration := time.Since(startTime)
	time.Sleep(2 * time.Second)
	repair()
	f.waitForTakeover(before)
	if f.t.Logf("takeover after %v, %d closed sessions so far", duration, f.source.countDisconnects()+f.receiver.countDisconnects()); duration > limit {
		f.t.Errorf("the takeover took %v, expected at most %v", duration, limit)
	}
	assertEqual(f.t, "the epoch", f.getRedundancy().Epoch.Counter, before.Epoch.Counter+1)
}

func TestElectionDeadlines(t *testing.T) {
	f := startElectionFixture(t)
	for range 3 {
		f.measureTakeover(1500*time.Millisecond, func(active int) func() {
			f.signalProcessIfRunning(processorNames[active], syscall.SIGSTOP)
			return func() { f.signalProcessIfRunning(processorNames[active], syscall.SIGCONT) }
		})
		f.measureTakeover(4*time.Second, func(active int) func() {
			pid, _ := f.readPID(processorNames[active])
			var limit unix.Rlimit
			unix.Prlimit(pid, unix.RLIMIT_NOFILE, nil, &limit)
			unix.Prlimit(pid, unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: 3, Max: limit.Max}, nil)
			return func() { unix.Prlimit(pid, unix.RLIMIT_NOFILE, &limit, nil) }
		})
		f.measureTakeover(4*time.Second, func(active int) func() {
			setCuts := func(isCut bool) {
				for card := 6; card < memberCount; card++ {
					f.proxy.setCut(active, card, isCut)
				}
			}
			setCuts(true)
			return func() { setCuts(false) }
		})
	}
}

func TestNoSwitchover(t *testing.T) {
	f := startElectionFixture(t)
	check := func(description string) {
		time.Sleep(2 * time.Second)
		f.waitUntilReady()
		assertEqual(t, "the epoch after "+description, f.getRedundancy().Epoch.Counter, 1)
		assertEqual(t, "the number of closed sessions after "+description, f.source.countDisconnects()+f.receiver.countDisconnects(), 0)
	}
	for _, duration := range []time.Duration{900 * time.Millisecond, 2 * time.Second, 7 * time.Second, 35 * time.Second} {
		syscall.Kill(-f.getSupervisor().command.Process.Pid, syscall.SIGSTOP)
		time.Sleep(duration)
		syscall.Kill(-f.getSupervisor().command.Process.Pid, syscall.SIGCONT)
		check(fmt.Sprint("a pause of ", duration))
	}
	f.proxy.setCut(0, 1, true)
	time.Sleep(7 * time.Second)
	f.proxy.setCut(0, 1, false)
	check("a cut between the processors")
	for _, signal := range []syscall.Signal{syscall.SIGKILL, syscall.SIGSTOP} {
		for _, sent := range []syscall.Signal{signal, syscall.SIGCONT} {
			for _, name := range []string{"processor-1", "card-5", "card-6", "card-7"} {
				f.signalProcessIfRunning(name, sent)
			}
			time.Sleep(3 * time.Second)
		}
		check(fmt.Sprint("the signal ", signal))
	}
}

func TestCommitWithBlockedReader(t *testing.T) {
	r := newSerialFullRouter(t)
	source, receiver := r.addSpeaker(64501, speakerOptions{}), r.addSpeaker(64502, speakerOptions{readBytesPerSecond: 100000})
	r.startRouter()
	receiver.setOptions(func(options *speakerOptions) { options.readBytesPerSecond = 20 })
	source.announceGeneratedTable(0, 1_000_000)
	time.Sleep(2 * time.Second)
	for index, change := range []func(){
		func() { receiver.neighbor["export"] = "reject" },
		func() { receiver.neighbor["export"] = "accept"; r.config["bgp"].(fields)["nonstop_routing"] = false },
		func() { source.neighbor = nil; source.port = nil },
		func() { receiver.neighbor = nil },
	} {
		change()
		startTime := time.Now()
		r.commitConfig()
		t.Logf("commit %d took %v", index, time.Since(startTime))
	}
}

func TestCommitAtLimits(t *testing.T) {
	r := newSerialFullRouter(t)
	source, receiver := r.addSpeaker(64501, speakerOptions{noGracefulRestart: true}), r.addSpeaker(64502, speakerOptions{noGracefulRestart: true})
	source.announceGeneratedTable(0, getIntegerSetting("PREFIX_COUNT", 1000))
	r.startRouter()
	for generation := range 3 {
		r.extraPorts, r.extraNeighbors = nil, nil
		for index := range 998 {
			getHost := func(hostIndex int) netip.Addr {
				return netip.AddrFrom4([4]byte{127, byte(100 + index>>8), byte(index), byte(10*generation + hostIndex)})
			}
			peers := []string{fmt.Sprintf("172.%d.%d.%d", 16+index>>8, index&255, 2+generation), fmt.Sprintf("2001:db8:eeee:%x::%d", index, 2+generation)}
			r.extraPorts = append(r.extraPorts, fields{
				"name": fmt.Sprint("extra-", generation, "-", index), "card": index % fullCardCount, "bfd": fields{"disabled": true},
				"ipv4":      fields{"address": fmt.Sprintf("172.%d.%d.1", 16+index>>8, index&255), "peer": peers[0]},
				"ipv6":      fields{"address": fmt.Sprintf("2001:db8:eeee:%x::1", index), "peer": peers[1]},
				"transport": link{routerHost: getHost(1), speakerHost: getHost(2)}.buildTransport(packetPort),
			})
			for peerIndex, peer := range peers {
				r.extraNeighbors = append(r.extraNeighbors, fields{
					"address": peer, "as": 65000, "passive": true, "transport": link{routerHost: getHost(1), speakerHost: getHost(2 + peerIndex)}.buildTransport(bgpPort),
				})
			}
		}
		startTime := time.Now()
		r.commitConfig()
		t.Logf("commit %d took %v", generation, time.Since(startTime))
		time.Sleep(6 * time.Second)
		r.waitUntilReady()
		before := r.getRedundancy()
		r.runCommand("switchover")
		r.waitForTakeover(before)
		assertEqual(t, "the epoch", r.getRedundancy().Epoch.Counter, generation+2)
		assertEqual(t, "the number of closed sessions", source.countDisconnects()+receiver.countDisconnects(), 0)
	}
	t.Log(r.describeCommand("show", "redundancy"))
}

func TestCommitOfManyRoutes(t *testing.T) {
	r := newSerialFullRouter(t)
	receiver := r.addSpeaker(64502, speakerOptions{})
	r.startRouter()
	var routes []fields
	for _, prefix := range generatePrefixes(0, 150_000) {
		routes = append(routes, fields{"prefix": prefix, "discard": true, "originate": true})
	}
	r.config["routes"] = routes
	startTime := time.Now()
	r.commitConfig()
	t.Logf("the commit took %v", time.Since(startTime))
	waitForValue(t, "the receiver's route count", receiver.countRoutes, len(routes))
}

// TestHarmlessCommits requires that commits which affect no route send no UPDATE and lose no probe.
func TestHarmlessCommits(t *testing.T) {
	r := newSerialFullRouter(t)
	source, receiver, other := r.addSpeaker(64501, speakerOptions{}), r.addSpeaker(64502, speakerOptions{}), r.addSpeaker(64503, speakerOptions{isOffline: true})
	other.shareLocalEndpoints(source)
	peer := source.addBFDPeer(100 * time.Millisecond)
	source.announceGeneratedTable(0, 20_000)
	r.startRouter()
	waitForValue(t, "the receiver's route count", receiver.countRoutes, 20_000)
	stopProbes := startProbes(receiver, source, generatePrefixes(0, 1)[0].Addr())
	bgp, bfd, random := r.config["bgp"].(fields), source.port["bfd"].(fields), rand.New(rand.NewPCG(1, 1))
	for step := range 200 {
		choice, index, announcementCount := random.IntN(2), random.IntN(12), receiver.countAnnouncements()
		[]func(){
			func() { bgp["nonstop_routing"] = choice == 0 },
			func() { bgp["always_compare_med"] = choice == 0 },
			func() { bgp["cluster_id"] = fmt.Sprint("192.0.2.", 1+choice) },
			func() { bfd["interval"] = []string{"100ms", "2s"}[choice] },
			func() { bfd["multiplier"] = []int{4, 50}[choice] },
			func() { bfd["disabled"] = choice == 0 },
			func() { other.port["disabled"] = choice == 0 },
			func() { other.neighbor["ttl_security"], other.neighbor["password"] = choice == 0, fmt.Sprint(step) },
			func() { other.port["name"] = fmt.Sprint("other-", step) },
			func() { receiver.port["bgp_bandwidth_mbps"] = 10 + choice },
			func() { source.neighbor["enforce_first_as"] = choice == 0 },
			func() {
				if bgp["nonstop_routing"] != false {
					r.tryCommand("switchover")
					r.waitUntilReady()
				}
			},
		}[index]()
		r.commitConfig()
		time.Sleep(time.Duration(20+random.IntN(300)) * time.Millisecond)
		source.requireFirstSession()
		receiver.requireFirstSession()
		assertEqual(t, fmt.Sprint("the number of announcements after change ", index, " in step ", step), receiver.countAnnouncements()-announcementCount, 0)
	}
	sentCount, receivedCount := stopProbes()
	t.Logf("%d probes sent", sentCount)
	assertEqual(t, "the number of lost probes", sentCount-receivedCount, 0)
	assertEqual(t, "the number of withdrawn routes", receiver.countDeletions(), 0)
	assertEqual(t, "the number of BFD failures", peer.getState().failureCount, 0)
}
