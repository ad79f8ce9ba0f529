package runner

import (
	"context"
	"fmt"
	"path"
	"slices"
	"strings"
	"time"

	"nsfr/internal/chassis/fabric"
	"nsfr/internal/lab/topology"
)

// The process selectors of a Target, beside "processor-N" and "card-N".
const (
	SelectActive     = "active"
	SelectStandby    = "standby"
	SelectProcessors = "processors"
	SelectCards      = "cards"
	SelectSupervisor = "supervisor"
	SelectAll        = "all"
)

// SelectLinks selects the ports that lead to other routers, and SelectLoopbackSessions the sessions between loopbacks.
const (
	SelectLinks            = "links"
	SelectLoopbackSessions = "loopbacks"
)

// roleTimeout bounds the search for the active processor where a target names no role.
const roleTimeout = 200 * time.Millisecond

// Target selects routers and, after a slash, processes or ports of each:
// "edge-1/active", "role=core/card-0,card-1" or "edge-*/transit-*". Both halves
// are comma-separated lists. An empty first half selects every router.
type Target string

// Split returns the two halves of the target.
func (t Target) Split() (routers, parts string) {
	routers, parts, _ = strings.Cut(string(t), "/")
	return strings.TrimSpace(routers), strings.TrimSpace(parts)
}

// WithRouters returns the target with its first half replaced.
func (t Target) WithRouters(routers ...*topology.Router) Target {
	names := make([]string, len(routers))
	for index, router := range routers {
		names[index] = router.Name
	}
	_, parts := t.Split()
	return Target(strings.TrimSuffix(strings.Join(names, ",")+"/"+parts, "/"))
}

// SelectRouters returns the selected routers of all machines, in topology order.
func (t Target) SelectRouters(network *topology.Topology) ([]*topology.Router, error) {
	patterns, _ := t.Split()
	return selectMatches(network.Routers, patterns, "router", func(router *topology.Router) []string {
		return []string{router.Name, "role=" + router.Role}
	})
}

// Port is a port of a router, with either an emulated neighbor or a link behind it.
// It also stands for a session between loopbacks.
type Port struct {
	Name     string
	Card     int
	Neighbor *topology.Neighbor
	Link     *topology.Link
}

// SelectPorts returns the selected ports of router. The name of a neighbor
// group selects all its ports.
func (t Target) SelectPorts(router *topology.Router) ([]Port, error) {
	_, patterns := t.Split()
	return selectMatches(listPorts(router), patterns, "port of router "+router.Name, func(port Port) []string {
		if port.Neighbor != nil {
			return []string{port.Name, port.Neighbor.Group}
		}
		if port.getKind() == topology.LoopbackSession {
			return []string{port.Name, SelectLoopbackSessions}
		}
		return []string{port.Name, SelectLinks}
	})
}

func (p Port) getKind() topology.LinkKind {
	if p.Link == nil {
		return topology.Direct
	}
	return p.Link.Kind
}

// SelectLinks is SelectPorts without the sessions between loopbacks.
func (t Target) SelectLinks(router *topology.Router) ([]Port, error) {
	return t.selectKinds(router, "link", topology.LinkKind.HasPort)
}

// SelectSessions is SelectPorts without the ports that have no BGP session.
func (t Target) SelectSessions(router *topology.Router) ([]Port, error) {
	return t.selectKinds(router, "BGP session", topology.LinkKind.HasSession)
}

func (t Target) selectKinds(router *topology.Router, noun string, matches func(topology.LinkKind) bool) ([]Port, error) {
	ports, err := t.SelectPorts(router)
	if len(ports) == 0 {
		return nil, err
	}
	ports = slices.DeleteFunc(ports, func(port Port) bool { return !matches(port.getKind()) })
	if len(ports) == 0 {
		return nil, fmt.Errorf("%q matches no %s of router %s", t, noun, router.Name)
	}
	return ports, nil
}

func listPorts(router *topology.Router) []Port {
	var ports []Port
	for _, neighbor := range router.Neighbors {
		ports = append(ports, Port{Name: neighbor.Port, Card: neighbor.Card, Neighbor: neighbor})
	}
	for _, link := range router.Links {
		near, _ := link.GetEnds(router)
		ports = append(ports, Port{Name: near.Port, Card: near.Card, Link: link})
	}
	return ports
}

// SelectNeighbors returns the emulated neighbors behind the selected ports of router.
func (t Target) SelectNeighbors(router *topology.Router) ([]*topology.Neighbor, error) {
	ports, err := t.SelectPorts(router)
	var neighbors []*topology.Neighbor
	for _, port := range ports {
		if port.Neighbor != nil {
			neighbors = append(neighbors, port.Neighbor)
		}
	}
	if err == nil && len(neighbors) == 0 {
		err = fmt.Errorf("%q matches no emulated neighbor of router %s", t, router.Name)
	}
	return neighbors, err
}

// selectMatches returns the candidates that have a name matching one of the
// comma-separated glob patterns. Every pattern must match something.
func selectMatches[T any](candidates []T, patterns, noun string, getNames func(T) []string) ([]T, error) {
	if patterns == "" {
		return slices.Clone(candidates), nil
	}
	selected := make([]bool, len(candidates))
	for pattern := range strings.SplitSeq(patterns, ",") {
		matchCount := 0
		for index, candidate := range candidates {
			for _, name := range getNames(candidate) {
				if matches, _ := path.Match(strings.TrimSpace(pattern), name); matches { // A malformed pattern matches nothing.
					selected[index] = true
					matchCount++
				}
			}
		}
		if matchCount == 0 {
			return nil, fmt.Errorf("%q matches no %s", pattern, noun)
		}
	}
	var matches []T
	for index, candidate := range candidates {
		if selected[index] {
			matches = append(matches, candidate)
		}
	}
	return matches, nil
}

// Process is a member of a router's fabric, or its supervisor.
type Process int

// Supervisor is the one Process that is not a fabric.Member.
const Supervisor Process = -1

// GetMember returns the fabric member of a process other than Supervisor.
func (p Process) GetMember() fabric.Member { return fabric.Member(p) }

// IsProcessor reports whether p is a route processor.
func (p Process) IsProcessor() bool { return p != Supervisor && p.GetMember().IsProcessor() }

// IsCard reports whether p is a line card.
func (p Process) IsCard() bool { return p != Supervisor && !p.IsProcessor() }

func (p Process) String() string {
	if p == Supervisor {
		return SelectSupervisor
	}
	return p.GetMember().String()
}

// SelectProcesses returns the selected processes of router. It waits for an
// active processor if the target names a role.
func (t Target) SelectProcesses(ctx context.Context, router *Router) ([]Process, error) {
	_, selectors := t.Split()
	selectors = strings.ToLower(selectors)
	if strings.Contains(selectors, SelectActive) || strings.Contains(selectors, SelectStandby) {
		if err := router.waitForActive(ctx); err != nil {
			return nil, err
		}
	} else if !strings.HasPrefix(selectors, "card") || strings.Contains(selectors, "processor") {
		ctx, cancel := context.WithTimeout(ctx, roleTimeout)
		defer cancel()
		_ = router.findActive(ctx) // With no active processor, the last one seen stands in.
	}
	return t.resolveProcesses(router.Router, router.getLastActive())
}

// resolveProcesses orders a group so that the active processor comes after the
// standby, which therefore never takes over in between.
func (t Target) resolveProcesses(router *topology.Router, active Process) ([]Process, error) {
	var cards, processes []Process
	for slot := range router.Config.Chassis.CardCount {
		cards = append(cards, Process(fabric.CardMember(slot)))
	}
	standby := 1 - active
	all := append([]Process{Supervisor, standby, active}, cards...)
	groups := map[string][]Process{
		SelectActive: {active}, SelectStandby: {standby}, SelectProcessors: {standby, active}, SelectCards: cards, SelectAll: all,
	}
	for _, process := range all {
		groups[process.String()] = []Process{process}
	}
	_, selectors := t.Split()
	for selector := range strings.SplitSeq(selectors, ",") {
		group, exists := groups[strings.ToLower(strings.TrimSpace(selector))]
		if !exists {
			return nil, fmt.Errorf("target %q is not ROUTER/PROCESS with one of active, standby, processor-0, processor-1, "+
				"processors, card-0 to card-%d, cards, supervisor and all", t, len(cards)-1)
		}
		for _, process := range group {
			if !slices.Contains(processes, process) {
				processes = append(processes, process)
			}
		}
	}
	return processes, nil
}
