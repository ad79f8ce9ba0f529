//go:build blackbox

package router

import (
	"encoding/json"
	"slices"
	"strings"
	"testing"
	"time"

	"nsfr/test/blackbox/wire"
)

func (s *speaker) countAnnouncements() int {
	return readState(s, func(state *speakerState) int { return state.announcedCount })
}

func (s *speaker) announceGeneratedTable(startIndex, prefixCount int) {
	originAS := uint32(100_000)
	for chunk := range slices.Chunk(generatePrefixes(startIndex, prefixCount), 8) {
		originAS++
		s.announceRoutes(s.buildAttributes(wire.AFIIPv4, 3356, originAS), chunk...)
	}
}

// runTagChange commits new tags for routes from customers and from transits, in the import and the
// export policies together. Before and after, a transit gets exactly the customer's routes, without a tag.
func runTagChange(t *testing.T, customerTags, transitTags [2]string) {
	r := newSerialFullRouter(t)
	customer, firstTransit, secondTransit := r.addSpeaker(64501, speakerOptions{}), r.addSpeaker(64502, speakerOptions{}), r.addSpeaker(64503, speakerOptions{})
	setPolicies := func(index int) {
		r.config["policies"] = fields{
			"from-customer": []fields{{"set": fields{"add_communities": customerTags[index]}, "action": "accept"}},
			"from-transit":  []fields{{"set": fields{"add_communities": transitTags[index]}, "action": "accept"}},
			"to-transit":    []fields{{"match": fields{"communities": customerTags[index]}, "set": fields{"remove_communities": customerTags[index]}, "action": "accept"}},
		}
	}
	setPolicies(0)
	customer.neighbor["import"], customer.neighbor["export"] = "from-customer", "reject"
	const customerPrefixCount = 1000
	customer.announceGeneratedTable(0, customerPrefixCount)
	prefixCount := getIntegerSetting("PREFIX_COUNT", 20_000)
	firstTransit.announceGeneratedTable(customerPrefixCount, prefixCount/100)
	secondTransit.announceGeneratedTable(customerPrefixCount+prefixCount/100, prefixCount)
	for _, transit := range []*speaker{firstTransit, secondTransit} {
		transit.neighbor["import"], transit.neighbor["export"] = "from-transit", "to-transit"
	}
	r.startRouter()
	time.Sleep(3 * time.Second)
	r.waitUntilReady()
	waitForValue(t, "the transit's route count", secondTransit.countRoutes, customerPrefixCount)

	announcementCount := secondTransit.countAnnouncements()
	setPolicies(1)
	r.commitConfig()
	time.Sleep(3 * time.Second)
	assertEqual(t, "the transit's final route count", secondTransit.countRoutes(), customerPrefixCount)
	assertEqual(t, "the number of routes withdrawn from the transit", secondTransit.countDeletions(), 0)
	assertEqual(t, "the number of routes announced to the transit", secondTransit.countAnnouncements()-announcementCount, 0)
}

func TestCommitWithdrawsUnchangedRoutes(t *testing.T) {
	runTagChange(t, [2]string{"64500:100", "64500:1100"}, [2]string{"64500:300", "64500:1300"})
}

func TestCommitWithdrawsUnchangedRoutesControl(t *testing.T) {
	runTagChange(t, [2]string{"64500:100", "64500:100"}, [2]string{"64500:300", "64500:1300"})
}

// runFilterMove moves a filter from the receiver's export policy to the source's import policy.
// Neither the old nor the new config lets the receiver have any route.
func runFilterMove(t *testing.T, usesTwoCommits bool) {
	r := newSerialFullRouter(t)
	source, receiver := r.addSpeaker(64501, speakerOptions{}), r.addSpeaker(64502, speakerOptions{})
	r.config["prefix_lists"] = fields{"private": []string{"10.0.0.0/8 le 32"}}
	r.config["policies"] = fields{"no-private": []fields{{"match": fields{"prefix_list": "private"}, "action": "reject"}, {"action": "accept"}}}
	receiver.neighbor["export"] = "no-private"
	source.announceGeneratedTable(0, getIntegerSetting("PREFIX_COUNT", 20_000))
	r.startRouter()
	time.Sleep(2 * time.Second)
	r.waitUntilReady()

	if source.neighbor["import"] = "no-private"; usesTwoCommits {
		r.commitConfig()
		time.Sleep(time.Second)
	}
	receiver.neighbor["export"] = "accept"
	r.commitConfig()
	time.Sleep(2 * time.Second)
	assertEqual(t, "the receiver's final route count", receiver.countRoutes(), 0)
	assertEqual(t, "the number of filtered routes that were announced", receiver.countAnnouncements(), 0)
}

func TestCommitLeaksFilteredRoutes(t *testing.T)        { runFilterMove(t, false) }
func TestCommitLeaksFilteredRoutesControl(t *testing.T) { runFilterMove(t, true) }

// runPacingRollback commits a very low bandwidth with a confirmation timeout of 2 s, and sends
// a burst after burstDelay. After the rollback, the burst must arrive at the restored rate.
func runPacingRollback(t *testing.T, burstDelay time.Duration) {
	r := newFullRouter(t)
	source, receiver := r.addSpeaker(64501, speakerOptions{}), r.addSpeaker(64502, speakerOptions{})
	receiver.port["bgp_bandwidth_mbps"] = 100
	r.startRouter()
	r.config["bgp"].(fields)["total_bandwidth_mbps"] = 0.01
	r.runCommand("config", "commit", r.writeConfig(), "--confirmed", "2s")
	time.Sleep(burstDelay)
	prefixCount := getIntegerSetting("PREFIX_COUNT", 20_000)
	source.announceGeneratedTable(0, prefixCount)
	waitForValue(t, "the config revision", func() int { return r.getRedundancy().ConfigRevision }, 3)
	rollbackTime := time.Now()
	if pollCondition(time.Minute, func() bool { return receiver.countRoutes() == prefixCount }); time.Since(rollbackTime) > 5*time.Second {
		t.Errorf("the receiver has %d routes %v after the rollback, expected %d within 5 s", receiver.countRoutes(), time.Since(rollbackTime), prefixCount)
	}
}

func TestRollbackOfTotalBandwidth(t *testing.T) { runPacingRollback(t, 0) }

func TestRollbackOfTotalBandwidthControl(t *testing.T) {
	runPacingRollback(t, 3*time.Second)
}

// runRedactedAPICommit commits a config whose password is spelling, a YAML double-quoted form of <redacted>.
func runRedactedAPICommit(t *testing.T, spelling string) {
	r := newFullRouter(t)
	s := r.addSpeaker(64501, speakerOptions{password: "secret"})
	s.neighbor["password"] = "secret"
	r.startRouter()
	r.config["name"], s.neighbor["password"] = "second", "REDACTED"
	status, _ := r.callActive("/v1/config/commit", fields{"text": strings.ReplaceAll(r.getConfigText(), "REDACTED", spelling)})
	time.Sleep(5 * time.Second)
	if !s.isEstablished() {
		t.Errorf("the session is down 5 s after a commit with status %d, expected it to keep its password", status)
	}
}

func TestEscapedRedactedPasswordInAPI(t *testing.T) { runRedactedAPICommit(t, `\u003credacted\u003e`) }

func TestEscapedRedactedPasswordInAPIControl(t *testing.T) { runRedactedAPICommit(t, "<redacted>") }

// runShowAndCommit commits the output of `config show` for a config with a password, an anchor and comment.
func runShowAndCommit(t *testing.T, comment string) {
	r := newFullRouter(t)
	r.startRouter()
	chassis, _ := json.Marshal(r.config["chassis"])
	text := "as: 64500\nrouter_id: 192.0.2.1\nchassis: " + string(chassis) + `
peer_groups:
  transit:
    password: secret
    families:` + comment + `
      [ipv4, ipv6]
  peers: &peers
    hold_time: 30s
  route-servers: *peers
`
	status, _ := r.callActive("/v1/config/commit", fields{"text": text})
	assertEqual(t, "the status of the first commit", status, 200)
	shownText := string(r.runCommand("config", "show"))
	if status, result := r.callActive("/v1/config/commit", fields{"text": shownText}); !result.Unchanged {
		t.Errorf("committing the shown text has status %d, expected no changes: %s\n%s", status, result.Message, shownText)
	}
}

func TestShowPrintsInvalidYAML(t *testing.T)        { runShowAndCommit(t, " # dual stack") }
func TestShowPrintsInvalidYAMLControl(t *testing.T) { runShowAndCommit(t, "") }
