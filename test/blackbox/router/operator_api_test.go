//go:build blackbox

package router

import (
	"encoding/json"
	"net/http"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"
)

func runDumpWithNewNeighbor(t *testing.T, isAddedDuringDump bool) {
	r := newRouter(t)
	existing, added := r.addSpeaker(64501, speakerOptions{}), r.addSpeaker(64502, speakerOptions{isOffline: true})
	prefixes := generatePrefixes(0, 100000)
	existing.announcePrefixes(prefixes...)
	added.announcePrefixes(prefixes...)
	addedNeighbor := added.neighbor
	if isAddedDuringDump {
		added.neighbor = nil
	}
	r.startRouter()
	waitForValue(t, "the FIB size", r.countFIBEntries, len(prefixes))
	response := r.openAPI(r.getRedundancy().Slot, "/v1/routes") // It is not read yet, as with `nsfr show route | less`.
	defer response.Body.Close()
	added.neighbor = addedNeighbor
	added.setOffline(false)
	r.commitConfig()
	waitForValue(t, "the path count", func() int { return r.getSummary().Tables[0].PathCount }, 2*len(prefixes))
	countByNeighbor := map[string]int{}
	for decoder := json.NewDecoder(response.Body); decoder.More(); {
		var route shownRoute
		if decoder.Decode(&route) != nil {
			return // A dump may fail.
		}
		for _, path := range route.Paths {
			if path.ASPath == "64502" && path.Neighbor != added.link.peerIPv4 {
				countByNeighbor[path.Neighbor.String()]++
			}
		}
	}
	if len(countByNeighbor) > 0 {
		t.Errorf("paths from %v are attributed to another source (\"invalid IP\" denotes a local route): %v", added.link.peerIPv4, countByNeighbor)
	}
}

func TestDumpWithNewNeighbor(t *testing.T)        { runDumpWithNewNeighbor(t, true) }
func TestDumpWithNewNeighborControl(t *testing.T) { runDumpWithNewNeighbor(t, false) }

func runRouteFilter(t *testing.T, query string) {
	r := newRouter(t)
	r.setOriginatedPrefix(firstPrefix)
	r.startRouter()
	response := r.openAPI(r.getRedundancy().Slot, "/v1/routes?"+query)
	defer response.Body.Close()
	if response.StatusCode == http.StatusOK {
		t.Errorf("the query %q names no configured neighbor, but returns status 200 and the unfiltered RIB", query)
	}
}

func TestUnescapedRouteFilter(t *testing.T)        { runRouteFilter(t, "advertised_to=fe80::2%eth0") }
func TestUnescapedRouteFilterControl(t *testing.T) { runRouteFilter(t, "advertised_to=fe80::2%25eth0") }

func runSwitchoverCause(t *testing.T, signal syscall.Signal) {
	r := newRouter(t)
	r.startRouter()
	previous := r.getRedundancy()
	pid, _ := r.readPID(processorNames[previous.Slot])
	syscall.Kill(pid, signal)
	r.waitForTakeover(previous)
	assertEqual(t, "the cause", r.listSwitchovers()[1].Cause, "process exited")
}

func TestCauseAfterSIGTERM(t *testing.T)        { runSwitchoverCause(t, syscall.SIGTERM) }
func TestCauseAfterSIGTERMControl(t *testing.T) { runSwitchoverCause(t, syscall.SIGKILL) }

func runSupervisorReplacement(t *testing.T, firstBinaryVariable string) {
	r := newRouter(t)
	newBinary := r.binary
	if r.binary = os.Getenv(firstBinaryVariable); r.binary == "" {
		t.Skipf("the environment variable %s is not set", firstBinaryVariable)
	}
	source, receiver := r.addSpeaker(64501, speakerOptions{}), r.addSpeaker(64502, speakerOptions{})
	prefixes := generatePrefixes(0, 1000)
	source.announcePrefixes(prefixes...)
	r.startRouter()
	waitForValue(t, "the route count", receiver.countRoutes, len(prefixes))
	cardPID, _ := r.readPID("card-0")
	stopProbes := startProbes(receiver, source, prefixes[0].Addr())
	r.stopSupervisor(syscall.SIGKILL)
	r.binary = newBinary
	r.startSupervisor()
	time.Sleep(35 * time.Second)
	sentCount, receivedCount := stopProbes()
	currentPID, _ := r.readPID("card-0")
	assertEqual(t, "the pid of card-0", currentPID, cardPID)
	assertEqual(t, "the received probe count", receivedCount, sentCount)
	assertEqual(t, "the number of routes that the neighbor deleted", receiver.countDeletions(), 0)
}

// The package is installed while release 0.3.0 runs, and systemd then restarts the supervisor.
func TestSupervisorAdoptsOldRelease(t *testing.T)        { runSupervisorReplacement(t, "NSFR_OLD_BINARY") }
func TestSupervisorAdoptsOldReleaseControl(t *testing.T) { runSupervisorReplacement(t, "NSFR_BINARY") }

func runCommandWithUnitEnvironment(t *testing.T, namesStateDirectory bool) {
	r := newRouter(t)
	stateDirectory := t.TempDir()
	if namesStateDirectory {
		r.config["chassis"].(fields)["state_directory"] = stateDirectory
	}
	path, environment := r.writeConfig(), append(os.Environ(), "NSFR_STATE_DIRECTORY="+stateDirectory)
	command := exec.Command(r.binary, "router", "--config", path)
	command.Env, command.SysProcAttr = environment, &syscall.SysProcAttr{Setpgid: true}
	if err := command.Start(); err != nil {
		t.Fatal(err)
	}
	r.supervisors = append(r.supervisors, &supervisor{command})
	var output []byte
	if !pollCondition(defaultTimeout, func() bool {
		query := exec.Command(r.binary, "show", "bgp", "summary", "--config", path)
		query.Env = environment
		var err error
		output, err = query.CombinedOutput()
		return err == nil
	}) {
		t.Errorf("a command with the router's config file and environment fails: %s", output)
	}
}

// The systemd unit sets NSFR_STATE_DIRECTORY, and the example of docs/configuration.md names no state directory.
func TestCommandFindsRouter(t *testing.T)        { runCommandWithUnitEnvironment(t, false) }
func TestCommandFindsRouterControl(t *testing.T) { runCommandWithUnitEnvironment(t, true) }
