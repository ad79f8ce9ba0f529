//go:build blackbox

package router

import (
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"nsfr/test/blackbox/wire"
)

// runExpiredBackupScenario kills both processors, and fails the port of a static route three grace periods later.
func runExpiredBackupScenario(t *testing.T, holdsProcessors bool) {
	const gracePeriod = 5 * time.Second
	r := newRouter(t)
	r.setGracePeriod(gracePeriod)
	primary, ingress, backup := r.addSpeaker(64501, speakerOptions{}), r.addSpeaker(64502, speakerOptions{}), r.addSpeaker(64503, speakerOptions{})
	bfd, prefix := primary.addBFDPeer(50*time.Millisecond), generatePrefixes(0, 1)[0]
	r.config["routes"] = []fields{{"prefix": prefix, "next_hop": primary.link.peerIPv4}}
	backup.announcePrefixes(prefix)
	r.startRouter()
	waitUntil(t, defaultTimeout, "BFD Up", bfd.isUp)
	r.waitUntilReady()
	probes := r.startProber(ingress, 20*time.Millisecond)

	backup.disconnectSession()
	r.setHeld(holdsProcessors, processorNames[:]...)
	r.killBothProcessors()
	time.Sleep(3 * gracePeriod)
	bfd.setStopped(true)
	time.Sleep(time.Second)
	probes.resetFlows(prefix)
	time.Sleep(2 * time.Second)
	assertEqual(t, "the number of probes that took the expired path", probes.getStatistics(prefix).receivedCounts["port-3"], 0)
}

func TestExpiredPathIsNoBackup(t *testing.T) { runExpiredBackupScenario(t, true) }

func TestExpiredPathIsNoBackupControl(t *testing.T) { runExpiredBackupScenario(t, false) }

// runDetourScenario kills both processors, then an unused card and the card of the primary port. Only the cards restart.
func runDetourScenario(t *testing.T, unusedCardName string) {
	r := newRouter(t)
	r.setCardCount(8)
	ingress, primary, backup := r.addSpeaker(64501, speakerOptions{}), r.addSpeaker(64502, speakerOptions{}), r.addSpeaker(64503, speakerOptions{})
	backup.port["card"] = 0
	prefix := generatePrefixes(0, 1)[0]
	primary.announcePrefixes(prefix)
	backup.announceRoutes(backup.buildAttributes(wire.AFIIPv4, 1), prefix)
	r.startRouter()
	r.waitUntilReady()
	time.Sleep(time.Second)
	probes := r.startProber(ingress, 20*time.Millisecond)

	r.setHeld(true, processorNames[:]...)
	r.killBothProcessors()
	r.killProcesses(unusedCardName, "card-1")
	time.Sleep(3 * time.Second)
	probes.resetFlows(prefix)
	time.Sleep(3 * time.Second)
	probes.stopProbes()
	flow := probes.getStatistics(prefix)
	assertEqual(t, "the number of probes on the backup port", flow.receivedCounts["port-3"], flow.sentCount)
}

func TestBackupPortAfterTwoCardRestarts(t *testing.T) { runDetourScenario(t, "card-2") }

func TestBackupPortAfterTwoCardRestartsControl(t *testing.T) { runDetourScenario(t, "card-3") }

// runBurstCrashScenario crashes a neighbor without the C bit, crashDelay after it has written 250,000 route changes.
func runBurstCrashScenario(t *testing.T, crashDelay time.Duration) {
	const routeCount = 250_000
	r := newSerialRouter(t)
	source, observer := r.addSpeaker(64501, speakerOptions{noBFDCBit: true}), r.addSpeaker(64502, speakerOptions{})
	observer.neighbor["export"] = "reject"
	bfd := source.addBFDPeer(50 * time.Millisecond)
	bfd.setMultiplier(3)
	prefixes := generatePrefixes(0, routeCount)
	encodeTable := func(transitAS uint32) (messages []byte) {
		for index := 0; index < routeCount; index += 4 {
			attributes := source.buildAttributes(wire.AFIIPv4, transitAS, 100+uint32(index%997), 100000+uint32(index/8))
			messages = append(messages, wire.EncodeAnnouncement(attributes, prefixes[index:][:4])...)
		}
		return messages
	}
	table, burst := encodeTable(1), encodeTable(2)
	r.startRouter()
	source.sendMessage(table)
	waitUntil(t, defaultTimeout, "BFD Up", bfd.isUp)
	time.Sleep(3 * time.Second)
	r.waitUntilReady()
	probes := r.startProber(observer, 10*time.Millisecond, prefixes[0])

	startTime := time.Now()
	for chunk := range slices.Chunk(burst, len(burst)/1000) {
		source.sendMessage(chunk)
	}
	t.Logf("wrote %d bytes in %v", len(burst), time.Since(startTime))
	time.Sleep(crashDelay)
	source.disconnectSession()
	bfd.setStopped(true)
	time.Sleep(4 * time.Second)

	probes.stopProbes()
	status, flow := r.getNeighbor(source), probes.getStatistics(prefixes[0])
	if status.State != "Restarting" || flow.receivedCount != flow.sentCount {
		t.Errorf("the session is %s (%q) and %d of %d probes were lost, expected Restarting and no loss",
			status.State, status.RestartRefusal, flow.sentCount-flow.receivedCount, flow.sentCount)
	}
}

func TestNeighborCrashInBurst(t *testing.T) { runBurstCrashScenario(t, 0) }

func TestNeighborCrashInBurstControl(t *testing.T) { runBurstCrashScenario(t, 3*time.Second) }

// cutFabricPackets drops the UDP packets between two cards, in both directions. It needs root.
func (r *router) cutFabricPackets(slot, otherSlot int) {
	const firstCardPort = fabricPort + len(processorNames)
	rule := "ip daddr %v udp sport %d udp dport %d drop\n"
	rules := fmt.Sprintf(rule, r.getHost(0, 1), firstCardPort+slot, firstCardPort+otherSlot) +
		fmt.Sprintf(rule, r.getHost(0, 1), firstCardPort+otherSlot, firstCardPort+slot)
	table := fmt.Sprintf("cut_%d_%d_%d", r.subnetIndex, slot, otherSlot)
	command := exec.Command("nft", "-f", "-")
	command.Stdin = strings.NewReader("table ip " + table + " {\nchain input {\ntype filter hook input priority 0\n" + rules + "}\n}\n")
	if output, err := command.CombinedOutput(); err != nil {
		r.t.Fatalf("nft: %v: %s", err, output)
	}
	r.t.Cleanup(func() { exec.Command("nft", "delete", "table", "ip", table).Run() })
}

// runFabricCutScenario cuts the egress card 1 off from the ingress card 0 and from the unused card otherSlot.
func runFabricCutScenario(t *testing.T, otherSlot int) {
	r := newRouter(t)
	r.setCardCount(8)
	ingress, egress := r.addSpeaker(64501, speakerOptions{}), r.addSpeaker(64502, speakerOptions{})
	prefix := generatePrefixes(0, 1)[0]
	egress.announcePrefixes(prefix)
	r.startRouter()
	ingress.waitForRoute(prefix)
	probes := r.startProber(ingress, 20*time.Millisecond, prefix)
	time.Sleep(time.Second)
	r.cutFabricPackets(1, otherSlot)
	r.cutFabricPackets(1, 0)
	time.Sleep(10 * time.Second)
	t.Logf("longest gap after the cut: %v", probes.getStatistics(prefix).maxGap)
	probes.resetFlows(prefix)
	time.Sleep(3 * time.Second)
	probes.stopProbes()
	if flow := probes.getStatistics(prefix); flow.receivedCount != flow.sentCount {
		t.Errorf("%d of %d probes arrived from 10 to 13s after the cut\n%s", flow.receivedCount, flow.sentCount, r.describeCommand("show", "cards"))
	}
}

func TestDetourAroundTwoCuts(t *testing.T) { runFabricCutScenario(t, 2) }

func TestDetourAroundTwoCutsControl(t *testing.T) { runFabricCutScenario(t, 3) }
