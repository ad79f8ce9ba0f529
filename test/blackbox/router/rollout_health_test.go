//go:build blackbox

package router

import (
	"encoding/json"
	"fmt"
	"net/netip"
	"strings"
	"syscall"
	"testing"
	"time"
)

// startSingleRouterInventory starts r with a management endpoint, and lists it in an inventory as r0.
func startSingleRouterInventory(r *router) *rolloutBed {
	endpoint := netip.AddrPortFrom(r.getHost(0, 1), rolloutManagementPort)
	r.config["management"] = fields{"listen": endpoint}
	r.startRouter()
	b := &rolloutBed{t: r.t, routers: []*router{r}, directory: r.t.TempDir()}
	entry := fields{"name": "r0", "host": endpoint, "ca_file": r.getStatePath("certificate.pem"), "token_file": r.getStatePath("token")}
	inventory, _ := json.Marshal(fields{"routers": []fields{entry}})
	b.writeFile("routers.yaml", string(inventory))
	waitUntil(r.t, readinessTimeout, "the management endpoint", func() bool {
		return !strings.Contains(b.runFleet("status").getOutput(), "unreachable")
	})
	r.waitUntilReady()
	return b
}

// addISISLink connects two routers with the GRE port link-INDEX, which runs IS-IS and BFD.
func addISISLink(linkIndex byte, routers ...*router) {
	for side, r := range routers {
		ends := link{routerHost: r.getHost(linkIndex, 1), speakerHost: routers[1-side].getHost(linkIndex, 1)}
		r.config["isis"] = fields{
			"net": fmt.Sprintf("49.0001.0000.0000.%04d.00", r.subnetIndex), "hello_interval": "200ms", "hold_time": "2s",
		}
		r.extraPorts = append(r.extraPorts, fields{
			"name": fmt.Sprint("link-", linkIndex), "isis": fields{},
			"ipv4": fields{
				"address": fmt.Sprintf("10.0.%d.%d", linkIndex, 1+side), "peer": fmt.Sprintf("10.0.%d.%d", linkIndex, 2-side),
			},
			"transport": ends.buildTransport(packetPort), "bfd": fields{"interval": "300ms", "transport": ends.buildTransport(bfdPort)},
		})
	}
}

func (r *router) countUpAdjacencies() int {
	return strings.Count(string(r.runCommand("show", "isis", "neighbors")), " Up ")
}

// checkRolloutThatEndsAdjacency gives one of two IS-IS links a wrong remote endpoint. With isParallel both lead to the same neighbor.
// The rollout must find the router worse, and restore the adjacency.
func checkRolloutThatEndsAdjacency(t *testing.T, isParallel bool) {
	r, neighbors := newRouter(t), []*router{newSerialRouter(t)}
	if !isParallel {
		neighbors = append(neighbors, newSerialRouter(t))
	}
	addISISLink(1, r, neighbors[0])
	addISISLink(2, r, neighbors[len(neighbors)-1])
	for _, neighbor := range neighbors {
		neighbor.startRouter()
	}
	b := startSingleRouterInventory(r)
	waitForValue(t, "the number of adjacencies", r.countUpAdjacencies, 2)
	time.Sleep(time.Second) // The router's own LSP follows its adjacencies.
	change := fmt.Sprintf("ports: [{name: link-2, transport: {remote: %q}}]\n", netip.AddrPortFrom(r.getHost(2, 9), packetPort))
	rollout := b.runFleet("commit", "--merge", b.writeFile("change.yaml", change), "--wait", "4s")
	if rollout.err == nil || !strings.Contains(rollout.getOutput(), "adjacencies fell") {
		t.Errorf("the rollout has the result %v, expected a failure for the lost adjacency:\n%s%s",
			rollout.err, rollout.getOutput(), r.describeCommand("show", "isis", "neighbors"))
	}
}

func TestRolloutDetectsLossOfParallelAdjacency(t *testing.T) { checkRolloutThatEndsAdjacency(t, true) }
func TestRolloutDetectsLossOfParallelAdjacencyControl(t *testing.T) {
	checkRolloutThatEndsAdjacency(t, false)
}

// checkCrashBeforeJudgment crashes a processor of the canary between its commit and its judgment. The rollout must stop.
func checkCrashBeforeJudgment(t *testing.T, isStandby bool) {
	b := startRolloutBed(t, 1)
	r := b.routers[0]
	slot := r.getRedundancy().Slot
	if isStandby {
		slot = 1 - slot
	}
	rollout := b.startFleet("commit", "--merge", b.writeFile("change.yaml", "name: renamed\n"), "--wait", "3s")
	waitUntil(t, readinessTimeout, "the commit of the rollout", func() bool {
		return strings.Contains(string(r.runCommand("config", "show")), "renamed")
	})
	r.signalProcess(processorNames[slot], syscall.SIGABRT)
	if rollout.waitForExit().err == nil || !strings.Contains(rollout.getOutput(), "a processor has failed") {
		t.Errorf("the rollout has the result %v, expected a failure for the crash:\n%s%s",
			rollout.err, rollout.getOutput(), r.describeCommand("show", "crashes"))
	}
}

func TestRolloutDetectsCrashOfStandby(t *testing.T)        { checkCrashBeforeJudgment(t, true) }
func TestRolloutDetectsCrashOfStandbyControl(t *testing.T) { checkCrashBeforeJudgment(t, false) }

// checkProtectedState requires that no session notices the switchover of a router that `fleet status` calls protected.
func checkProtectedState(t *testing.T, hasNonstopRouting bool) {
	r := newRouter(t)
	r.setNonstopRouting(hasNonstopRouting)
	neighbor := r.addSpeaker(64501, speakerOptions{})
	status := startSingleRouterInventory(r).runFleet("status")
	r.runCommand("switchover", "--wait")
	if status.err == nil && neighbor.countDisconnects() > 0 {
		t.Errorf("the switchover has closed the neighbor's connection, although `fleet status` had printed:\n%s", status.getOutput())
	}
}

func TestFleetStatusWithoutNonstopRouting(t *testing.T)        { checkProtectedState(t, false) }
func TestFleetStatusWithoutNonstopRoutingControl(t *testing.T) { checkProtectedState(t, true) }
