//go:build blackbox

package fleet

import (
	"cmp"
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"time"

	"nsfr/test/blackbox/wire"
)

type neighborStatus struct {
	Address        netip.Addr
	State          string
	Protected      bool
	StateReason    string `json:"state_reason"`
	LastError      string `json:"last_error"`
	RestartRefusal string `json:"restart_refusal"`
	FlapCount      int    `json:"flap_count"`
	RestartCount   int    `json:"restart_count"`
	Families       []struct {
		StaleCount       int  `json:"stale_count"`
		EndOfRIBReceived bool `json:"end_of_rib_received"`
		EndOfRIBSent     bool `json:"end_of_rib_sent"`
	}
}

type bgpSummary struct {
	Neighbors         []neighborStatus
	HasPendingChanges bool `json:"has_pending_changes"`
}

type redundancyStatus struct {
	Ready    bool
	Reason   string
	Epoch    struct{ Counter int }
	Recovery struct {
		InProgress bool `json:"in_progress"`
	}
}

type ribPath struct {
	Neighbor                      netip.Addr
	Port                          string
	Best, Backup, Stale, Rejected bool
	ASPath                        string `json:"as_path"`
	LocalPreference               int    `json:"local_preference"`
	Communities                   []string
	OriginatorID                  string   `json:"originator_id"`
	ClusterList                   []string `json:"cluster_list"`
}

func (p ribPath) String() string {
	return fmt.Sprint(p.ASPath, "|", strings.Join(p.Communities, ","), "|", p.LocalPreference, "|", p.OriginatorID, "|", strings.Join(p.ClusterList, ","))
}

type ribRoute struct {
	Prefix netip.Prefix
	Paths  []ribPath
}

type fibEntry struct {
	Prefix       netip.Prefix
	Port, Backup string
	Source       netip.Addr
	Stale        bool
}

func (p *port) getStatus() neighborStatus {
	values, _ := queryActive[neighborStatus](p.router, "/v1/bgp/neighbors/"+p.peer.ipv4.String())
	return append(values, neighborStatus{})[0]
}

func (r *router) getFIB(card int) map[netip.Prefix]fibEntry {
	entries, _ := queryProcess[fibEntry](r, 2+card, "/v1/fib", 30*time.Second)
	table := map[netip.Prefix]fibEntry{}
	for _, entry := range entries {
		table[entry.Prefix] = entry
	}
	return table
}

func (r *router) findPort(neighbor netip.Addr) *port {
	return r.ports[slices.IndexFunc(r.ports, func(p *port) bool { return p.peer.ipv4 == neighbor || p.peer.ipv6 == neighbor })]
}

func (p *port) isInternal() bool { return p.peer.router != nil && p.peer.router.as == p.router.as }
func (p *port) isClient() bool   { return p.neighbor["route_reflector_client"] == true }

func (p *port) getPeerID() netip.Addr {
	if p.peer.router != nil {
		return p.peer.router.id
	}
	return p.peer.ipv4
}

// checkSessions lists the sessions and routers that are not steady. With allowsHoldDown, a held-down link may be down at both ends.
func (n *network) checkSessions(allowsHoldDown bool) (statuses map[netip.Addr]neighborStatus, problems []string) {
	statuses = map[netip.Addr]neighborStatus{}
	ports := map[netip.Addr]*port{}
	for _, r := range n.routers {
		summaries, err := queryActive[bgpSummary](r, "/v1/bgp/summary")
		if err != nil {
			return nil, []string{err.Error()}
		}
		for _, status := range summaries[0].Neighbors {
			statuses[status.Address], ports[status.Address] = status, r.findPort(status.Address)
		}
		if summaries[0].HasPendingChanges {
			problems = append(problems, r.name+" has pending changes")
		}
		if redundancy, err := queryActive[redundancyStatus](r, "/v1/redundancy"); err != nil || !redundancy[0].Ready {
			problems = append(problems, fmt.Sprintf("%s is not ready: %+v %v", r.name, redundancy, err))
		}
	}
	for address, status := range statuses {
		p := ports[address]
		peerStatus := statuses[p.peer.getSessionAddress(wire.GetFamily(netip.PrefixFrom(address, 0)))]
		isSteady := status.State == "Established" && status.StateReason == ""
		if !isSteady && allowsHoldDown && strings.Contains(status.StateReason+peerStatus.StateReason, "held down") && peerStatus.State != "Established" {
			continue
		}
		for _, family := range status.Families {
			isSteady = isSteady && family.StaleCount == 0 && family.EndOfRIBReceived && family.EndOfRIBSent
		}
		if !isSteady {
			problems = append(problems, fmt.Sprintf("session %s:%s is %+v", p.router.name, p.name, status))
		}
	}
	return statuses, problems
}

func (r *router) comparePaths(a, b ribPath) int {
	getKey := func(path ribPath) []int {
		p := r.findPort(path.Neighbor)
		id, internalRank := p.getPeerID(), 0
		if path.OriginatorID != "" {
			id = netip.MustParseAddr(path.OriginatorID)
		}
		if p.isInternal() {
			internalRank = 1
		}
		return []int{-path.LocalPreference, strings.Count(path.ASPath, " "), internalRank, int(wire.NetworkOrder.Uint32(id.AsSlice())), len(path.ClusterList)}
	}
	return cmp.Or(slices.Compare(getKey(a), getKey(b)), a.Neighbor.Compare(b.Neighbor))
}

// exportPath returns best as the peer of output accepts it.
func exportPath(best ribPath, output *port) (path ribPath, isAccepted bool) {
	r, receiver := output.router, output.peer.router
	input := r.findPort(best.Neighbor)
	if input == output || output.neighbor["export"] == "reject" || output.peer.neighbor["import"] == "reject" {
		return path, false
	}
	path = best
	switch {
	case !output.isInternal():
		path.ASPath, path.OriginatorID, path.ClusterList, path.LocalPreference = fmt.Sprint(r.as, " ", path.ASPath), "", nil, 100
		if output.neighbor["export"] == "prepend" {
			path.ASPath = fmt.Sprint(r.as, " ", path.ASPath)
		}
	case input.isInternal() && !input.isClient() && !output.isClient():
		return path, false
	case input.isInternal():
		path.OriginatorID, path.ClusterList = cmp.Or(path.OriginatorID, input.getPeerID().String()), append([]string{r.clusterID.String()}, path.ClusterList...)
	}
	if output.peer.neighbor["import"] == "prefer" {
		path.LocalPreference = 200
	}
	return path, receiver == nil || !strings.Contains(path.ASPath, fmt.Sprint(receiver.as)) && path.OriginatorID != receiver.id.String() &&
		!slices.Contains(path.ClusterList, receiver.clusterID.String())
}

func listDifferences(description string, actual, expected map[netip.Prefix]string) (problems []string) {
	for prefix, value := range expected {
		if actual[prefix] != value {
			problems = append(problems, fmt.Sprintf("%s: %v is %q, expected %q", description, prefix, actual[prefix], value))
		}
	}
	for prefix, value := range actual {
		if expected[prefix] == "" {
			problems = append(problems, fmt.Sprintf("%s: %v is %q, expected none", description, prefix, value))
		}
	}
	if len(problems) > 2 {
		problems = append(problems[:2], fmt.Sprintf("%s: %d differences", description, len(problems)))
	}
	return problems
}

// checkTables verifies that the network is at a fixed point of BGP: each Adj-RIB-In equals the export of its
// neighbor's best paths, each best path follows the decision process, and each card's FIB equals the best paths.
func (n *network) checkTables(statuses map[netip.Addr]neighborStatus) (problems []string) {
	var mutex sync.Mutex
	var group sync.WaitGroup
	received, exported := map[*port]map[netip.Prefix]string{}, map[*port]map[netip.Prefix]string{}
	for _, r := range n.routers {
		for _, p := range r.ports {
			received[p], exported[p] = map[netip.Prefix]string{}, map[netip.Prefix]string{}
		}
	}
	report := func(found ...string) {
		mutex.Lock()
		defer mutex.Unlock()
		problems = append(problems, found...)
	}
	for _, r := range n.routers {
		group.Go(func() {
			routes, err := queryActive[ribRoute](r, "/v1/routes")
			if err != nil {
				report(err.Error())
			}
			expectedFIB := map[netip.Prefix]string{}
			for _, route := range routes {
				paths := slices.DeleteFunc(route.Paths, func(path ribPath) bool { return path.Rejected })
				if len(paths) == 0 {
					continue
				}
				slices.SortFunc(paths, r.comparePaths)
				for index, path := range paths {
					received[r.findPort(path.Neighbor)][route.Prefix] = path.String()
					if path.Best != (index == 0) || path.Stale {
						report(fmt.Sprintf("%s: %v path %d of %v has best=%v stale=%v", r.name, route.Prefix, index, paths, path.Best, path.Stale))
					}
				}
				expectedFIB[route.Prefix] = fmt.Sprint(paths[0].Port, " ", append(paths, ribPath{})[1].Port, " ", paths[0].Neighbor, " false")
				for _, p := range r.ports {
					if path, isAccepted := exportPath(paths[0], p); isAccepted && statuses[p.getSessionAddress(wire.GetFamily(route.Prefix))].State == "Established" {
						if exported[p][route.Prefix] = path.String(); p.peer.edge != nil {
							exported[p][route.Prefix] = path.ASPath + "|" + strings.Join(path.Communities, ",")
						}
					}
				}
			}
			for card := range cardCount {
				actual := map[netip.Prefix]string{}
				for prefix, entry := range r.getFIB(card) {
					actual[prefix] = fmt.Sprint(entry.Port, " ", entry.Backup, " ", entry.Source, " ", entry.Stale)
				}
				report(listDifferences(fmt.Sprintf("FIB of %s card %d", r.name, card), actual, expectedFIB)...)
				if cards, _ := queryProcess[struct{ Deadlines []fields }](r, 2+card, "/v1/card", time.Second); len(cards) == 1 && len(cards[0].Deadlines) > 0 {
					report(fmt.Sprintf("%s card %d has deadlines %v", r.name, card, cards[0].Deadlines))
				}
			}
		})
	}
	group.Wait()
	for _, e := range n.edges {
		e.Mutex.Lock()
		received[e.port] = maps.Clone(e.received.Routes)
		e.Mutex.Unlock()
		exported[e.port] = map[netip.Prefix]string{}
		e.sendMutex.Lock()
		for prefix, route := range e.table {
			path := ribPath{ASPath: formatPath(slices.Repeat([]uint32{e.as}, route.pathLength)), Communities: []string{fmt.Sprint("1:", route.version)}, LocalPreference: 100}
			if e.port.peer.neighbor["import"] == "prefer" {
				path.LocalPreference = 200
			}
			exported[e.port][prefix] = path.String()
		}
		e.sendMutex.Unlock()
		report(listDifferences("routes at "+e.name, received[e.port], exported[e.port.peer])...)
	}
	for _, r := range n.routers {
		for _, p := range r.ports {
			report(listDifferences("Adj-RIB-In "+r.name+":"+p.name, received[p], exported[p.peer])...)
		}
	}
	return problems
}

// waitForConvergence returns the time until the start of the first check without problems, or the last problems.
func (n *network) waitForConvergence(timeout time.Duration, allowsHoldDown bool) (elapsed time.Duration, problems []string) {
	startTime, nextLogTime := time.Now(), 6*time.Second
	pollCondition(timeout, func() bool {
		var statuses map[netip.Addr]neighborStatus
		elapsed = time.Since(startTime).Round(time.Millisecond)
		if statuses, problems = n.checkSessions(allowsHoldDown); len(problems) == 0 {
			problems = n.checkTables(statuses)
		}
		if len(problems) > 0 && elapsed > nextLogTime {
			nextLogTime *= 4
			n.logEvent("not converged after %v: %s", elapsed, summarizeProblems(problems))
		}
		return len(problems) == 0
	})
	return elapsed, problems
}

func summarizeProblems(problems []string) string {
	slices.Sort(problems)
	return fmt.Sprintf("%d problems\n  %s", len(problems), strings.Join(problems[:min(len(problems), 14)], "\n  "))
}

// describeIncreases lists the epochs, session flaps and BFD failures since the values in counters, and updates those.
func (n *network) describeIncreases(counters map[string]int) (text string) {
	update := func(name string, value int) {
		if value > counters[name] {
			text += fmt.Sprintf("%s+%d ", name, value-counters[name])
		}
		counters[name] = value
	}
	type cardStatus struct {
		Sessions []struct {
			Port, Peer string
			DownCount  int `json:"down_count"`
		} `json:"bfd_sessions"`
	}
	for _, r := range n.routers {
		if redundancy, err := queryActive[redundancyStatus](r, "/v1/redundancy"); err == nil {
			update(r.name+".epoch", redundancy[0].Epoch.Counter)
		}
		for _, p := range r.ports {
			update(r.name+":"+p.name+".flaps", p.getStatus().FlapCount)
		}
		for card := range cardCount {
			statuses, _ := queryProcess[cardStatus](r, 2+card, "/v1/card", time.Second)
			for _, session := range append(statuses, cardStatus{})[0].Sessions {
				update(r.name+":"+session.Port+":"+session.Peer+".bfd", session.DownCount)
			}
		}
	}
	return text
}
