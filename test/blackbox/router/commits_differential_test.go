//go:build blackbox

package router

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/netip"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"nsfr/test/blackbox/wire"
)

var speakerASNumbers = [...]uint32{64501, 64502, 64502, 64503, routerAS, routerAS, routerAS}

type linkModel struct {
	HasNoPort, HasNoNeighbor, IsDisabled, HasBFD, HasNoIPv6, HasWrongAS                bool
	NoGracefulRestart, IsClient, KeepsNextHop, IgnoresFirstAS, HasTTLSecurity, IsPaced bool
	NameIndex, Card, LocalIndex, FamilyIndex, Import, Export, HoldIndex, Password      int
	BFDInterval                                                                        int
}

// configModel is a config that is independent of a router's socket addresses.
type configModel struct {
	Links                               [len(speakerASNumbers)]linkModel
	Routes                              [6]struct{ Target, Originate int }
	PolicySeeds, ListSeeds              [3]uint64
	ComparesMED, NoNonstop, HasHostPort bool
	ClusterIndex, GraceIndex, Pacing    int
}

var modelPrefixes = [2][]netip.Prefix{generatePrefixes(0, 40), generateIPv6Prefixes(0, 20)}

func (m *configModel) mutate(random *rand.Rand) string {
	index := random.IntN(len(m.Links))
	l := &m.Links[index]
	toggle := func(value *bool) func() { return func() { *value = !*value } }
	rare := func(value *bool) func() { return func() { *value = !*value && random.IntN(3) == 0 } }
	draw := func(value *int, limit int) func() { return func() { *value = random.IntN(limit) } }
	route := &m.Routes[random.IntN(len(m.Routes))]
	mutations := map[string]func(){
		"port": rare(&l.HasNoPort), "neighbor": rare(&l.HasNoNeighbor), "disabled": rare(&l.IsDisabled), "bfd": toggle(&l.HasBFD),
		"ipv6": rare(&l.HasNoIPv6), "graceful": toggle(&l.NoGracefulRestart), "client": toggle(&l.IsClient),
		"next-hop": toggle(&l.KeepsNextHop), "first-as": toggle(&l.IgnoresFirstAS), "ttl": toggle(&l.HasTTLSecurity), "paced": toggle(&l.IsPaced),
		"name": draw(&l.NameIndex, 3), "card": draw(&l.Card, fullCardCount), "local": draw(&l.LocalIndex, 3), "families": draw(&l.FamilyIndex, 4),
		"import": draw(&l.Import, 7), "export": draw(&l.Export, 7), "hold": draw(&l.HoldIndex, 3), "password": draw(&l.Password, 3),
		"bfd-interval": draw(&l.BFDInterval, 3), "as": rare(&l.HasWrongAS),
		"route": draw(&route.Target, len(m.Links)+3), "route-removal": draw(&route.Target, 1), "originate": draw(&route.Originate, 2),
		"policy": func() { m.PolicySeeds[index%3] = random.Uint64() }, "list": func() { m.ListSeeds[index%3] = random.Uint64() },
		"med": toggle(&m.ComparesMED), "nonstop": rare(&m.NoNonstop), "host": toggle(&m.HasHostPort),
		"cluster": draw(&m.ClusterIndex, 3), "grace": draw(&m.GraceIndex, 3), "pacing": draw(&m.Pacing, 3),
	}
	name := slices.Sorted(maps.Keys(mutations))[random.IntN(len(mutations))]
	before := *m
	if mutations[name](); before == *m {
		return m.mutate(random)
	}
	return fmt.Sprintf("%s/%d", name, index+1)
}

func (m *configModel) buildPolicies() (lists, policies fields) {
	lists, policies = fields{}, fields{}
	for index := range 3 {
		random := rand.New(rand.NewPCG(m.ListSeeds[index], uint64(index)))
		entries := []string{"203.0.113.0/24"}
		for _, prefix := range slices.Concat(modelPrefixes[:]...) {
			if random.IntN(3) == 0 {
				entries = append(entries, prefix.String())
			}
		}
		lists[fmt.Sprint("list-", index)] = entries
		random = rand.New(rand.NewPCG(m.PolicySeeds[index], uint64(index)))
		var terms []fields
		for range 1 + random.IntN(3) {
			term := fields{
				"match": []fields{{"prefix_list": fmt.Sprint("list-", random.IntN(3))}, {"as_path": fmt.Sprintf("_%d$", 100+random.IntN(3))}, {"communities": []string{fmt.Sprint("1:", random.IntN(3))}}}[random.IntN(3)],
				"set":   []fields{{"local_preference": 50 * random.IntN(4)}, {"med": random.IntN(3)}, {"prepend": 1 + random.IntN(2)}, {"add_communities": []string{fmt.Sprint("1:", random.IntN(3))}}}[random.IntN(4)],
			}
			if action := random.IntN(3); action < 2 {
				term["action"] = []string{"accept", "reject"}[action]
			}
			terms = append(terms, term)
		}
		policies[fmt.Sprint("policy-", index)] = append(terms, fields{"action": "accept"})
	}
	return lists, policies
}

// applyTo sets the config of r and the passwords of its speakers.
func (m *configModel) applyTo(r *router) {
	policyNames := []string{"accept", "policy-0", "policy-1", "policy-2", "policy-0", "policy-1", "reject"}
	r.config["prefix_lists"], r.config["policies"] = m.buildPolicies()
	bgp := fields{"grace_period": fmt.Sprint(20+m.GraceIndex, "s"), "always_compare_med": m.ComparesMED, "nonstop_routing": !m.NoNonstop, "cluster_id": fmt.Sprint("192.0.2.", 1+m.ClusterIndex)}
	if r.config["bgp"] = bgp; m.Pacing > 0 {
		bgp["total_bandwidth_mbps"], bgp["card_input_mbps"] = 10*m.Pacing, 10*m.Pacing
	}
	for index, l := range m.Links {
		s := r.speakers[index]
		s.port = fields{
			"name": fmt.Sprintf("port-%d-%d", index+1, l.NameIndex), "card": l.Card, "disabled": l.IsDisabled,
			"ipv4":      fields{"address": fmt.Sprintf("192.168.%d.%d", index+1, 10+l.LocalIndex), "peer": s.link.peerIPv4},
			"ipv6":      fields{"address": fmt.Sprintf("2001:db8:ffff:%x::%d", index+1, 10+l.LocalIndex/2), "peer": s.link.peerIPv6},
			"transport": s.link.buildTransport(packetPort), "bfd": fields{"disabled": true},
		}
		s.neighbor = fields{
			"address": s.link.peerIPv4, "as": s.as, "passive": true, "transport": s.link.buildTransport(bgpPort),
			"families": [][]string{{"ipv4", "ipv6"}, {"ipv6", "ipv4"}, {"ipv4"}, {"ipv6"}}[l.FamilyIndex],
			"import":   policyNames[l.Import], "export": policyNames[l.Export], "hold_time": []string{"90s", "60s", "0s"}[l.HoldIndex],
			"graceful_restart": !l.NoGracefulRestart, "route_reflector_client": l.IsClient && s.as == routerAS && !l.HasWrongAS,
			"next_hop_self": !l.KeepsNextHop, "enforce_first_as": !l.IgnoresFirstAS, "ttl_security": l.HasTTLSecurity,
			"enforce_link_next_hop": false,
		}
		password := []string{"", "first", "second"}[l.Password]
		if s.setOptions(func(options *speakerOptions) { options.password = password }); password != "" {
			s.neighbor["password"] = password
		}
		if l.HasWrongAS {
			s.neighbor["as"] = 64999
		}
		if l.HasBFD {
			s.port["bfd"] = fields{"interval": fmt.Sprint(200+100*l.BFDInterval, "ms"), "multiplier": 20, "transport": s.link.buildTransport(bfdPort)}
		}
		if l.IsPaced {
			s.port["bgp_bandwidth_mbps"] = 20
		}
		if l.HasNoIPv6 {
			delete(s.port, "ipv6")
			s.neighbor["families"] = []string{"ipv4"}
		}
		if l.HasNoNeighbor || l.HasNoPort {
			s.neighbor = nil
		}
		if l.HasNoPort {
			s.port = nil
		}
	}
	if r.extraPorts = nil; m.HasHostPort {
		r.extraPorts = []fields{{"name": "host", "host": true, "transport": link{routerHost: r.getHost(99, 1), speakerHost: r.getHost(99, 2)}.buildTransport(packetPort)}}
	}
	routes := []fields{}
	for index, model := range m.Routes {
		route := fields{"prefix": []netip.Prefix{modelPrefixes[0][0], modelPrefixes[0][1], modelPrefixes[0][2], staticPrefix, modelPrefixes[1][0], generateIPv6Prefixes(99, 1)[0]}[index], "originate": model.Originate == 1}
		switch target := model.Target - 3; {
		case model.Target == 0:
			continue
		case model.Target == 1 && m.HasHostPort:
		case target >= 0 && !m.Links[target].HasNoPort:
			route["next_hop"] = r.speakers[target].link.peerIPv4
		default:
			route["discard"] = true
		}
		routes = append(routes, route)
	}
	r.config["routes"] = routes
}

func (l linkModel) expectsSession() bool {
	return !l.HasNoPort && !l.HasNoNeighbor && !l.IsDisabled && !l.HasWrongAS
}

// modelRouter is a router with the packet sockets of its speakers.
type modelRouter struct {
	*router
	sendProbe func(speakerIndex int, packet []byte)
	bfdPeers  []*bfdPeer
	mutex     sync.Mutex
	probes    map[string]string
}

func startModelRouter(t *testing.T, m configModel, seed uint64) *modelRouter {
	r := &modelRouter{router: newSerialFullRouter(t), probes: map[string]string{}}
	random := rand.New(rand.NewPCG(seed, 1))
	var senders []func([]byte)
	for index, as := range speakerASNumbers {
		s := r.addSpeaker(as, speakerOptions{ttl: 255})
		r.bfdPeers = append(r.bfdPeers, s.addBFDPeer(200*time.Millisecond))
		socket := s.listenUDP(packetPort)
		socket.SetReadBuffer(4 << 20)
		senders = append(senders, func(packet []byte) {
			socket.WriteToUDPAddrPort(packet, netip.AddrPortFrom(s.link.routerHost, packetPort))
		})
		go func() {
			for buffer := make([]byte, 100); ; {
				if _, err := socket.Read(buffer); err != nil {
					return
				}
				source, destination := parseProbe(buffer)
				r.mutex.Lock()
				r.probes[fmt.Sprint("probe ", source, " to ", destination)] = fmt.Sprint("speaker ", index+1)
				r.mutex.Unlock()
			}
		}()
		for _, prefix := range slices.Concat(modelPrefixes[:]...) {
			if random.IntN(3) != 0 {
				continue
			}
			attributes := s.buildAttributes(wire.GetFamily(prefix), uint32(100+random.IntN(3)))
			attributes[wire.AttributeMED] = wire.Attribute{Flags: wire.FlagOptional, Value: []byte{0, 0, 0, byte(random.IntN(3))}}
			attributes[wire.AttributeCommunities] = wire.Attribute{Flags: wire.FlagOptional | wire.FlagTransitive, Value: []byte{0, 1, 0, byte(random.IntN(3))}}
			if as == routerAS || random.IntN(8) == 0 {
				attributes[wire.AttributeASPath] = wire.Attribute{Flags: wire.FlagTransitive, Value: wire.EncodeASPath(4, 64510, uint32(100+random.IntN(3)))}
			}
			if as == routerAS && random.IntN(4) == 0 {
				attributes[wire.AttributeOriginatorID] = wire.Attribute{Flags: wire.FlagOptional, Value: []byte{192, 0, 2, 77}}
				attributes[wire.AttributeClusterList] = wire.Attribute{Flags: wire.FlagOptional, Value: []byte{192, 0, 2, byte(1 + random.IntN(3))}}
			}
			if prefix.Addr().Is4() && random.IntN(5) == 0 {
				attributes[wire.AttributeNextHop] = wire.Attribute{Flags: wire.FlagTransitive, Value: []byte{192, 168, byte(1 + random.IntN(len(speakerASNumbers))), 2}}
			}
			s.announceRoutes(attributes, prefix)
		}
	}
	r.sendProbe = func(speakerIndex int, packet []byte) { senders[speakerIndex](packet) }
	m.applyTo(r.router)
	r.runCommand("config", "check", r.writeConfig())
	r.startSupervisor()
	r.waitUntilReady()
	for _, s := range r.speakers {
		go s.runConnectLoop(t.Context())
	}
	return r
}

// observeState returns the FIB of each card, and the OPEN, routes and probes that each speaker has received.
func (r *modelRouter) observeState() map[string]string {
	state := map[string]string{}
	for card := range fullCardCount {
		var text []byte
		r.callAPI(time.Second, 2+card, "/v1/fib", nil, &text)
		for line := range bytes.Lines(text) {
			var entry fibEntry
			json.Unmarshal(line, &entry)
			state[fmt.Sprint("fib ", entry.Prefix, " card ", card)] = string(bytes.TrimSpace(line))
		}
	}
	for index, s := range r.speakers {
		for _, prefix := range slices.Concat(modelPrefixes[0][:12], modelPrefixes[1][:6]) {
			source := map[bool]netip.Addr{true: s.link.peerIPv4, false: s.link.peerIPv6}[prefix.Addr().Is4()]
			r.sendProbe(index, wire.EncodeProbe(source, prefix.Addr().Next()))
		}
		readState(s, func(received *speakerState) bool {
			if !received.IsEstablished {
				return false
			}
			open := received.opens[len(received.opens)-1]
			state[fmt.Sprint("OPEN at ", index+1)] = fmt.Sprint(open.HoldSeconds, open.Families, open.Capabilities[wire.CapabilityGracefulRestart] != nil)
			for prefix, attributes := range received.Routes {
				if slices.Contains(open.Families, wire.GetFamily(prefix)) {
					state[fmt.Sprint("advertisement to ", index+1, " ", prefix)] = fmt.Sprint(attributes, received.StalePrefixes[prefix])
				}
			}
			return true
		})
	}
	time.Sleep(50 * time.Millisecond)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	maps.Copy(state, r.probes)
	clear(r.probes)
	return state
}

func observeColdStart(t *testing.T, m configModel, seed uint64) (state map[string]string) {
	t.Run("cold", func(t *testing.T) {
		routerCount.Store(199)
		r := startModelRouter(t, m, seed)
		for index, s := range r.speakers {
			if m.Links[index].expectsSession() {
				waitUntil(t, defaultTimeout, "the session of a cold start", s.isEstablished)
			}
		}
		time.Sleep(200 * time.Millisecond)
		pollCondition(defaultTimeout, func() bool {
			previous := state
			state = r.observeState()
			return maps.Equal(previous, state)
		})
		r.killAllProcesses()
	})
	return state
}

// TestRandomCommitsMatchColdStart compares a router after random commits and faults with a cold start of the same config.
func TestRandomCommitsMatchColdStart(t *testing.T) {
	for seed := getIntegerSetting("SEED", 1); seed < getIntegerSetting("SEED", 1)+getIntegerSetting("SEED_COUNT", 1); seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { runRandomCommits(t, uint64(seed)) })
	}
}

func runRandomCommits(t *testing.T, seed uint64) {
	random := rand.New(rand.NewPCG(seed, 2))
	var m configModel
	for range 60 {
		m.mutate(random)
	}
	routerCount.Store(uint32(seed % 100))
	r := startModelRouter(t, m, seed)
	time.Sleep(time.Second)
	faults := strings.Fields(os.Getenv("FAULTS"))
	if len(faults) == 0 {
		faults = strings.Fields("none none burst rollback switchover kill-after kill-during both-after recovery card-pause card-kill rollback-kill rollback-both neighbor-restart bfd-down rollback-alone standby-pause")
	}
	for step := range getIntegerSetting("STEP_COUNT", 20) {
		r.waitUntilReady()
		fault, status, previous := faults[random.IntN(len(faults))], r.getRedundancy(), m
		active, card := processorNames[status.Slot], fmt.Sprint("card-", m.Links[random.IntN(len(m.Links))].Card)
		var disconnectCounts []int
		for _, s := range r.speakers {
			disconnectCounts = append(disconnectCounts, s.countDisconnects())
		}
		var mutations []string
		resets := map[netip.Addr]bool{}
		commit := func(arguments ...string) {
			for range 1 + random.IntN(getIntegerSetting("MUTATION_COUNT", 6)) {
				mutations = append(mutations, m.mutate(random))
			}
			mutations = append(mutations, ";")
			m.applyTo(r.router)
			for attempt := 0; ; attempt++ {
				output, err := r.tryCommand(append([]string{"config", "commit", "--json", r.writeConfig()}, arguments...)...)
				var result revisionResponse
				json.Unmarshal(output, &result)
				for _, reset := range result.Resets {
					resets[reset.Neighbor] = true
				}
				if err == nil {
					return
				} else if time.Sleep(50 * time.Millisecond); attempt == 100 {
					t.Fatal(err)
				}
			}
		}
		switch fault {
		case "none":
			commit()
		case "burst":
			for range 4 {
				commit()
			}
		case "rollback", "rollback-kill", "rollback-both":
			commit("--confirmed", "1s")
			time.Sleep(time.Duration(900+random.IntN(100)) * time.Millisecond)
			switch fault {
			case "rollback-kill":
				r.signalProcessIfRunning(active, syscall.SIGKILL)
			case "rollback-both":
				r.killBothProcessors()
			}
			m = previous
			m.applyTo(r.router)
			time.Sleep(200 * time.Millisecond)
		case "switchover":
			commit()
			r.tryCommand("switchover")
		case "kill-after":
			commit()
			r.signalProcessIfRunning(active, syscall.SIGKILL)
		case "kill-during":
			time.AfterFunc(time.Duration(15+random.IntN(50))*time.Millisecond, func() { r.signalProcessIfRunning(active, syscall.SIGKILL) })
			commit()
		case "both-after":
			commit()
			r.killBothProcessors()
		case "recovery":
			slow := r.speakers[random.IntN(len(r.speakers))]
			slow.setOptions(func(options *speakerOptions) { options.isTableDeferred = true })
			r.killBothProcessors()
			commit()
			commit()
			slow.setOptions(func(options *speakerOptions) { options.isTableDeferred = false })
			slow.sendTable()
		case "card-pause":
			r.signalProcessIfRunning(card, syscall.SIGSTOP)
			time.AfterFunc(time.Duration(200+random.IntN(1500))*time.Millisecond, func() { r.signalProcessIfRunning(card, syscall.SIGCONT) })
			commit()
			commit()
		case "neighbor-restart":
			for _, s := range r.speakers {
				if random.IntN(2) == 0 {
					s.disconnectSession()
				}
			}
			commit()
			if random.IntN(2) == 0 {
				r.signalProcessIfRunning(active, syscall.SIGKILL)
			}
			commit()
			for _, s := range r.speakers {
				s.setOffline(false)
			}
		case "bfd-down":
			peer := r.bfdPeers[random.IntN(len(r.bfdPeers))]
			peer.setStopped(true)
			time.Sleep(2200 * time.Millisecond)
			for range 8 {
				commit()
			}
			peer.setStopped(false)
		case "rollback-alone":
			commit("--confirmed", "1s")
			standby := processorNames[1-status.Slot]
			r.signalProcessIfRunning(standby, syscall.SIGSTOP)
			time.Sleep(time.Duration(1000+random.IntN(1000)) * time.Millisecond)
			m = previous
			m.applyTo(r.router)
			r.signalProcessIfRunning(active, syscall.SIGKILL)
			r.signalProcessIfRunning(standby, syscall.SIGCONT)
		case "standby-pause":
			commit()
			r.signalProcessIfRunning(processorNames[1-status.Slot], syscall.SIGSTOP)
			r.signalProcessIfRunning(active, syscall.SIGSTOP)
			time.Sleep(time.Duration(800+random.IntN(600)) * time.Millisecond)
			for _, slot := range random.Perm(2) {
				r.signalProcessIfRunning(processorNames[slot], syscall.SIGCONT)
				time.Sleep(time.Duration(random.IntN(500)) * time.Millisecond)
			}
			commit()
		case "card-kill":
			r.signalProcessIfRunning(card, syscall.SIGKILL)
			commit()
		}
		t.Logf("step %d: %s %v", step, fault, mutations)
		expected := observeColdStart(t, m, seed)
		var actual map[string]string
		startTime := time.Now()
		if !pollCondition(30*time.Second, func() bool { actual = r.observeState(); return maps.Equal(actual, expected) }) {
			keys := slices.Compact(slices.Sorted(slices.Values(slices.AppendSeq(slices.Collect(maps.Keys(actual)), maps.Keys(expected)))))
			keys = slices.DeleteFunc(keys, func(key string) bool { return actual[key] == expected[key] })
			for _, key := range keys[:min(len(keys), 12)] {
				t.Errorf("%s is %q, expected %q", key, actual[key], expected[key])
			}
			summary := r.describeCommand("show", "bgp", "summary")
			r.saveState(fmt.Sprint("seed-", seed))
			t.Fatalf("%d differences from a cold start\n%s", len(keys), summary)
		}
		if time.Since(startTime) > 4*time.Second {
			t.Logf("slow convergence: %v", time.Since(startTime))
			r.saveState(fmt.Sprint("slow-", seed, "-", step))
		}
		isHitless := slices.Contains([]string{"none", "burst", "rollback"}, fault) || fault == "switchover" && !m.NoNonstop
		for index, s := range r.speakers {
			if isHitless && previous.Links[index].expectsSession() && !resets[s.link.peerIPv4] && s.countDisconnects() != disconnectCounts[index] {
				t.Errorf("step %d reset the session of speaker %d, which the diff does not list", step, index+1)
				r.saveState(fmt.Sprint("reset-", seed, "-", step))
			}
		}
	}
	for memberIndex := range 2 + fullCardCount {
		if text, _ := os.ReadFile(r.getStatePath(getMemberName(memberIndex), "log")); bytes.Contains(text, []byte("goroutine ")) {
			t.Errorf("%s has crashed", getMemberName(memberIndex))
			r.saveState(fmt.Sprint("crash-", seed))
		}
	}
}

// saveState copies the router's directory to OUTPUT_DIRECTORY, if that is set.
func (r *router) saveState(name string) {
	if outputDirectory := os.Getenv("OUTPUT_DIRECTORY"); outputDirectory != "" {
		exec.Command("cp", "-r", r.directory, outputDirectory+"/"+name).Run()
	}
}
