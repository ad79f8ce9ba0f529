//go:build blackbox

package router

import (
	"fmt"
	"io"
	"math/rand"
	"net/http"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"nsfr/test/blackbox/wire"
)

type shownPath struct {
	Neighbor                      netip.Addr
	Port                          string
	Best, Backup, Stale, Rejected bool
	Reason                        string
	ASPath                        string `json:"as_path"`
	Communities                   []string
}

type shownRoute struct {
	Prefix netip.Prefix
	Paths  []shownPath
}

type switchoverRecord struct {
	Cause     string
	Failure   bool
	Duration  float64      `json:"duration_seconds"`
	Vacancy   float64      `json:"vacancy_seconds"`
	Continued []netip.Addr `json:"continued_sessions"`
	Restarted []netip.Addr `json:"restarted_sessions"`
	Reset     []netip.Addr `json:"reset_sessions"`
}

func (r *router) listSwitchovers() []switchoverRecord {
	return queryJSON[struct{ Switchovers []switchoverRecord }](r, "show", "redundancy")[0].Switchovers
}

// openAPI sends a GET request to the process with memberIndex: 0 and 1 are the processors.
func (r *router) openAPI(memberIndex int, path string) *http.Response {
	r.t.Helper()
	response, err := r.sendAPIRequest(r.commandContext, memberIndex, path, nil)
	if err != nil {
		r.t.Fatal(err)
	}
	return response
}

func (r *router) getMetrics(memberIndex int) map[string]float64 {
	response := r.openAPI(memberIndex, "/metrics")
	defer response.Body.Close()
	text, _ := io.ReadAll(response.Body)
	values := map[string]float64{}
	for line := range strings.Lines(string(text)) {
		if index := strings.LastIndex(line, " "); index > 0 && line[0] != '#' {
			values[line[:index]], _ = strconv.ParseFloat(strings.TrimSpace(line[index:]), 64)
		}
	}
	return values
}

// listStatusDifferences compares the CLI, the metrics and an MRT dump with what the speakers have sent and received.
func listStatusDifferences(r *router, announced []map[netip.Prefix]bool) (differences []string) {
	compare := func(description string, actual, expected any) {
		if actual != expected {
			differences = append(differences, fmt.Sprintf("%s is %v, expected %v", description, actual, expected))
		}
	}
	summary, routes, metrics := r.getSummary(), queryJSON[shownRoute](r, "show", "route"), r.getMetrics(r.getRedundancy().Slot)
	compare("has_pending_changes", summary.HasPendingChanges, false)
	fib, bestCount, pathCount, acceptedTotal := r.getFIB(), 0, 0, 0
	for _, route := range routes {
		for _, path := range route.Paths {
			pathCount++
			if !path.Rejected {
				acceptedTotal++
			}
			if path.Best {
				bestCount++
				compare("FIB port of "+route.Prefix.String(), fib[route.Prefix], path.Port)
			}
		}
	}
	compare("FIB size", len(fib), bestCount)
	compare("--best size", len(queryJSON[shownRoute](r, "show", "route", "--best")), bestCount)
	compare("prefix_count", summary.Tables[0].PrefixCount+summary.Tables[1].PrefixCount, bestCount)
	compare("path_count", summary.Tables[0].PathCount+summary.Tables[1].PathCount, pathCount)
	dumpPath := filepath.Join(r.directory, "rib.mrt")
	r.runCommand("mrt", "dump", dumpPath)
	dump, _ := exec.Command("bgpdump", "-v", "-m", dumpPath).Output()
	compare("bgpdump line count", strings.Count(string(dump), "\n"), acceptedTotal)
	for index, s := range r.speakers {
		neighbor, name := summary.Neighbors[index], s.link.peerIPv4.String()
		compare(name+" Established", neighbor.State == "Established", s.isEstablished())
		compare(name+" protected", neighbor.Protected, s.isEstablished() && r.hasNonstopRouting())
		advertised := queryJSON[shownRoute](r, "show", "route", "--advertised-to", name)
		if s.isEstablished() {
			compare(name+" --advertised-to size", len(advertised), s.countRoutes())
			for _, route := range advertised {
				attributes := s.getRoute(route.Prefix)
				path, _ := wire.ParseASPath(s.getASSize(), attributes[wire.AttributeASPath].Value)
				compare(fmt.Sprint(name, " advertised path of ", route.Prefix), route.Paths[0].ASPath, strings.Trim(fmt.Sprint(path), "[]"))
				compare(fmt.Sprint(name, " advertised communities of ", route.Prefix), len(route.Paths[0].Communities), len(attributes[wire.AttributeCommunities].Value)/4)
			}
		} else if neighbor.State != "Restarting" {
			compare(name+" --advertised-to size while down", len(advertised), 0)
		}
		for _, family := range neighbor.Families {
			isInFamily := func(prefix netip.Prefix) bool { return prefix.Addr().Is4() == (family.Family == "ipv4") }
			var receivedCount, acceptedCount, staleCount, announcedCount int
			for _, route := range routes {
				for _, path := range route.Paths {
					if path.Neighbor == neighbor.Address && isInFamily(route.Prefix) {
						receivedCount++
						if !path.Rejected {
							acceptedCount++
						}
						if path.Stale {
							staleCount++
						}
					}
				}
			}
			for prefix := range announced[index] {
				if isInFamily(prefix) {
					announcedCount++
				}
			}
			label := name + " " + family.Family
			compare(label+" received_count", family.ReceivedCount, receivedCount)
			compare(label+" accepted_count", family.AcceptedCount, acceptedCount)
			compare(label+" stale_count", family.StaleCount, staleCount)
			compare(label+" accepted metric", int(metrics[fmt.Sprintf(`nsfr_bgp_peer_prefixes_accepted{afi=%q,local_as="64500",peer=%q,peer_as="%d",safi="unicast"}`, family.Family, name, s.as)]), acceptedCount)
			if s.isEstablished() {
				compare(label+" paths in show route", receivedCount, announcedCount)
				compare(label+" End-of-RIB flags", family.EndOfRIBReceived && family.EndOfRIBSent, true)
				compare(label+" stale_seconds_left", family.StaleSecondsLeft, 0.0)
				compare(label+" advertised_count", family.AdvertisedCount, readState(s, func(state *speakerState) (count int) {
					for prefix := range state.Routes {
						if isInFamily(prefix) {
							count++
						}
					}
					return count
				}))
			} else if neighbor.State != "Restarting" {
				compare(label+" advertised_count while down", family.AdvertisedCount, 0)
			}
		}
	}
	return differences
}

// TestStatusConsistency applies random operations, and compares every status output with the neighbors' view after each.
func TestStatusConsistency(t *testing.T) {
	firstSeed, _ := strconv.Atoi(os.Getenv("SEED"))
	for seed := firstSeed; seed < firstSeed+3; seed++ {
		t.Run(fmt.Sprint("seed-", seed), func(t *testing.T) { runRandomOperations(t, rand.New(rand.NewSource(int64(seed)))) })
	}
}

func runRandomOperations(t *testing.T, random *rand.Rand) {
	r := newRouter(t)
	r.addSpeaker(64501, speakerOptions{})
	r.addSpeaker(64502, speakerOptions{noFourByteAS: true})
	r.addSpeaker(64503, speakerOptions{noGracefulRestart: true})
	r.addSpeaker(routerAS, speakerOptions{}).neighbor["route_reflector_client"] = true
	r.addSpeaker(routerAS, speakerOptions{})
	r.addSpeaker(64501, speakerOptions{})
	r.config["prefix_lists"] = fields{"low": []string{"10.0.0.0/22 le 32", "2001:db8:4000::/58 le 64"}}
	r.config["policies"] = fields{
		"low":    []fields{{"match": fields{"prefix_list": "low"}, "set": fields{"add_communities": []string{"64500:1"}}, "action": "accept"}},
		"path":   []fields{{"match": fields{"as_path": "_65001_"}, "action": "reject"}, {"set": fields{"med": 5}, "action": "accept"}},
		"tagged": []fields{{"match": fields{"prefix_list": "low"}, "set": fields{"add_communities": []string{"no-export"}}}, {"action": "accept"}},
	}
	r.config["routes"] = []fields{{"prefix": "10.0.0.16/28", "next_hop": "192.168.1.2", "originate": true}, {"prefix": "10.0.0.32/28", "discard": true}}
	r.startRouter()
	prefixes := slices.Concat(generatePrefixes(0, 128), generateIPv6Prefixes(0, 128))
	announced := make([]map[netip.Prefix]bool, len(r.speakers))
	for index := range announced {
		announced[index] = map[netip.Prefix]bool{}
	}
	var history []string
	for deadline := time.Now().Add(100 * time.Second); time.Now().Before(deadline); {
		index := random.Intn(len(r.speakers))
		s := r.speakers[index]
		before, startTime := r.getSummary(), time.Now()
		var disconnectCounts []int
		for _, other := range r.speakers {
			disconnectCounts = append(disconnectCounts, other.countDisconnects())
		}
		operation := []string{"routes", "routes", "routes", "import", "export", "kill", "switchover", "kill-both", "soft", "graceful", "hard", "reconnect", "disable",
			"kill-card", "kill-standby", "nonstop", "replace", "hold-time", "move"}[random.Intn(19)]
		history = append(history, fmt.Sprint(operation, ":", index+1))
		previous := r.getRedundancy()
		switch operation {
		case "routes":
			for range 80 {
				prefix := prefixes[random.Intn(len(prefixes))]
				if s.withdrawPrefixes(prefix); random.Intn(3) == 0 {
					delete(announced[index], prefix)
					continue
				}
				announced[index][prefix] = true
				s.announceRoutes(s.buildAttributes(wire.GetFamily(prefix), []uint32{65000, 65001, 65002, routerAS}[random.Intn(4)]), prefix)
			}
		case "import", "export":
			s.neighbor[operation] = []string{"accept", "reject", "low", "path", "tagged"}[random.Intn(5)]
			r.commitConfig()
		case "disable":
			s.port["disabled"] = s.port["disabled"] != true && random.Intn(2) == 0
			r.commitConfig()
		case "kill-card":
			r.killProcesses(fmt.Sprint("card-", s.port["card"]))
			time.Sleep(time.Second)
		case "kill-standby":
			r.killProcesses(processorNames[1-previous.Slot])
		case "nonstop":
			r.config["bgp"].(fields)["nonstop_routing"] = !r.hasNonstopRouting()
			r.commitConfig()
		case "replace":
			neighbor := s.neighbor
			s.neighbor = nil
			r.commitConfig()
			s.neighbor = neighbor
			r.commitConfig()
		case "hold-time":
			s.neighbor["hold_time"] = fmt.Sprint(30+random.Intn(50), "s")
			r.commitConfig()
		case "move":
			s.port["card"] = random.Intn(defaultCardCount)
			r.commitConfig()
		case "kill":
			r.forceTakeover()
		case "switchover":
			r.runCommand("switchover", "--wait", "--force")
		case "kill-both":
			r.killBothProcessors()
			r.waitForTakeover(previous)
		case "reconnect":
			s.disconnectSession()
			time.Sleep(300 * time.Millisecond)
			s.setOffline(false)
		default:
			r.tryCommand("clear", "bgp", s.link.peerIPv4.String(), operation)
		}
		time.Sleep(300 * time.Millisecond)
		for _, other := range r.speakers {
			waitUntil(t, 70*time.Second, "the session state", func() bool { return other.isEstablished() == (other.port["disabled"] != true) })
		}
		r.waitUntilReady()
		recent := history[max(0, len(history)-4):]
		var differences []string
		if !pollCondition(5*time.Second, func() bool { differences = listStatusDifferences(r, announced); return len(differences) == 0 }) {
			t.Errorf("after %v: %s", recent, strings.Join(differences[:min(6, len(differences))], "; "))
		}
		records := r.listSwitchovers()
		// Counters start again without a processor or with a new neighbor, and a refused restart also counts as a flap.
		countsEachDisconnect := !slices.Contains([]string{"kill-both", "kill-card", "replace"}, operation)
		for index, neighbor := range r.getSummary().Neighbors {
			other, earlier := r.speakers[index], before.Neighbors[index]
			disconnectCount := other.countDisconnects() - disconnectCounts[index]
			if counted := neighbor.FlapCount + neighbor.RestartCount - earlier.FlapCount - earlier.RestartCount; counted != disconnectCount && countsEachDisconnect {
				t.Errorf("after %v: %v had %d disconnects, but flap_count %d -> %d, restart_count %d -> %d",
					recent, neighbor.Address, disconnectCount, earlier.FlapCount, neighbor.FlapCount, earlier.RestartCount, neighbor.RestartCount)
			}
			hasChanged := neighbor.Since.Sub(earlier.Since).Abs() > time.Second || neighbor.LastError != earlier.LastError
			if operation == "replace" && other == s { // It is a new neighbor, also if its disabled port had no session to end.
				if neighbor.Since.Before(startTime) {
					t.Errorf("after %v: new neighbor %v has since %v, expected %v or later",
						recent, neighbor.Address, neighbor.Since, startTime)
				}
			} else if disconnectCount == 0 && earlier.State == neighbor.State && operation != "kill-both" && hasChanged {
				t.Errorf("after %v: %v (%s) since %v -> %v, last_error %q -> %q", recent, neighbor.Address, neighbor.State, earlier.Since, neighbor.Since, earlier.LastError, neighbor.LastError)
			}
			if last := records[len(records)-1]; r.getRedundancy().Epoch != previous.Epoch {
				wasUp := earlier.State == "Established"
				actual := [3]bool{slices.Contains(last.Continued, neighbor.Address), slices.Contains(last.Restarted, neighbor.Address), slices.Contains(last.Reset, neighbor.Address)}
				if expected := [3]bool{wasUp && disconnectCount == 0, disconnectCount > 0 && !other.options.noGracefulRestart, disconnectCount > 0 && other.options.noGracefulRestart}; actual != expected {
					t.Errorf("after %v: [continued restarted reset] of %v is %v, expected %v", recent, neighbor.Address, actual, expected)
				}
			}
		}
	}
	t.Logf("%d operations", len(history))
}

func (r *router) hasNonstopRouting() bool {
	return r.config["bgp"].(fields)["nonstop_routing"] != false
}
