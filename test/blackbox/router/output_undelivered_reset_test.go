//go:build blackbox

package router

import (
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"nsfr/test/blackbox/wire"
)

// checkReconnectionAfterHang stops BIRD for hangDuration while the router sends it a table. It then reboots
// BIRD's host: the link is silent for 8 s, and the old connection disappears without a RST.
func checkReconnectionAfterHang(t *testing.T, hangDuration time.Duration, hasTTLSecurity bool) {
	r := newRouter(t)
	source, d := r.addSpeaker(64501, speakerOptions{}), r.addDaemon()
	options := "graceful restart on; passive on;"
	if hasTTLSecurity {
		d.neighbors[0]["ttl_security"], options = true, options+"ttl security on;"
	}
	d.startBIRD(generatePrefixes(100_000, 1), options, "")
	r.startRouter()
	d.waitUntilEstablished(defaultTimeout)
	pid, err := strconv.Atoi(strings.Fields(d.runInNamespace("ip", "netns", "pids", d.name))[0])
	if err != nil {
		t.Fatal(err)
	}
	syscall.Kill(pid, syscall.SIGSTOP)
	for index, prefix := range generatePrefixes(0, 20_000) {
		source.announceRoutes(source.buildAttributes(wire.AFIIPv4, uint32(4200000000+index)), prefix)
	}
	time.Sleep(hangDuration)
	r.runCommand("clear", "bgp", d.peerIPv4.String(), "hard")
	d.runInNamespace("nft", "add table inet cut; add chain inet cut input { type filter hook input priority 0; policy drop; };"+
		"add chain inet cut output { type filter hook output priority 0; policy drop; }")
	d.killBGPProcess()
	time.Sleep(8 * time.Second)
	d.runInNamespace("nft", "flush ruleset")
	d.startBIRD(generatePrefixes(100_000, 1), options, "")
	startTime := time.Now()
	d.waitUntilEstablished(20 * time.Second)
	t.Logf("established after %v", time.Since(startTime))
}

func TestReconnectionBehindUndeliveredHardReset(t *testing.T) {
	checkReconnectionAfterHang(t, 30*time.Second, true)
}

func TestReconnectionBehindUndeliveredHardResetControl(t *testing.T) {
	checkReconnectionAfterHang(t, 0, true)
}
