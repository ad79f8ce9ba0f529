//go:build blackbox

package router

import (
	"bytes"
	"fmt"
	"os/exec"
	"regexp"
	"strconv"
	"testing"
	"time"

	"nsfr/test/blackbox/wire"
)

// findBusiestConnection returns the ports of the fabric connection on which the process has sent the most bytes.
func (r *router) findBusiestConnection(processName string) (localPort, remotePort string) {
	pid, _ := r.readPID(processName)
	output, err := exec.Command("ss", "-HOtnip").Output()
	if err != nil {
		r.t.Fatal(err)
	}
	maxByteCount := 0
	for _, match := range regexp.MustCompile(fmt.Sprintf(`:(\d+) +\S+:(\d+) +users:.*pid=%d,.*bytes_sent:(\d+)`, pid)).FindAllStringSubmatch(string(output), -1) {
		if byteCount, _ := strconv.Atoi(match[3]); byteCount > maxByteCount && match[1] != strconv.Itoa(bgpPort) {
			maxByteCount, localPort, remotePort = byteCount, match[1], match[2]
		}
	}
	return localPort, remotePort
}

// checkStalledRelay drops the packets of the one fabric connection that relays a session with a hold time of 3 s.
// The neighbor sends fillerCount UPDATEs of 4 KB and withdraws its routes, which must not outlast the hold time.
func checkStalledRelay(t *testing.T, fillerCount int) {
	r := newRouter(t)
	neighbor := r.addSpeaker(64501, speakerOptions{noGracefulRestart: true, holdTime: 3 * time.Second})
	observer, prefixes := r.addSpeaker(64502, speakerOptions{}), generatePrefixes(0, 10)
	neighbor.announcePrefixes(prefixes...)
	r.startRouter()
	waitForValue(t, "the observer's route count", observer.countRoutes, 10)
	r.waitUntilReady()
	filler := wire.EncodeUpdate(nil, wire.AppendAttribute(nil, 250, wire.FlagOptional, make([]byte, 4000)), nil)
	neighbor.sendMessage(bytes.Repeat(filler, 100))
	time.Sleep(500 * time.Millisecond)
	local, remote := r.findBusiestConnection("card-0")
	table := fmt.Sprintf("relay_stall_%d", r.subnetIndex)
	runProgram(t, "nft", fmt.Sprintf("add table ip %[1]s; add chain ip %[1]s input { type filter hook input priority 0; };"+
		"add rule ip %[1]s input tcp sport %[2]s tcp dport %[3]s drop; add rule ip %[1]s input tcp sport %[3]s tcp dport %[2]s drop", table, local, remote))
	t.Cleanup(func() { runProgram(t, "nft", "delete", "table", "ip", table) })
	stallTime := time.Now()
	go func() {
		neighbor.sendMessage(bytes.Repeat(filler, fillerCount))
		neighbor.withdrawPrefixes(prefixes...)
		time.Sleep(time.Second)
		neighbor.disconnectSession()
	}()
	waitUntil(t, defaultTimeout, "the withdrawal", func() bool { return observer.countRoutes() == 0 })
	t.Logf("the routes were withdrawn %v after the stall began", time.Since(stallTime))
}

func TestStalledRelayKeepsHoldTimer(t *testing.T)        { checkStalledRelay(t, 200) }
func TestStalledRelayKeepsHoldTimerControl(t *testing.T) { checkStalledRelay(t, 1) }
