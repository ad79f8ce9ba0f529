//go:build blackbox

package router

import (
	"testing"
	"time"

	"nsfr/test/blackbox/wire"
)

// checkSuppressionDuringCommit commits a costly import policy that translates a customer's "do not export" community
// to newTag instead of 64500:1. The export policy rejects the tag. The customer then adds that community to its routes.
func checkSuppressionDuringCommit(t *testing.T, newTag string) {
	const tableSize = 20_000
	r := newSerialRouter(t)
	r.useFailpointsBinary()
	observer, prefixes := r.addSpeaker(64502, speakerOptions{}), generatePrefixes(0, tableSize)
	customer, transit := r.addSpeaker(64501, speakerOptions{}), r.addSpeaker(64600, speakerOptions{})
	setPolicies := func(tag string, termCount int) {
		r.config["policies"] = fields{
			"from-customer": []fields{
				{"match": fields{"communities": []string{"0:666"}}, "set": fields{"add_communities": []string{tag}, "remove_communities": []string{"0:666"}}},
				{"action": "accept"},
			},
			"to-observer": []fields{
				{"match": fields{"communities": []string{tag}}, "action": "reject"},
				{"set": fields{"remove_communities": []string{"64500:1", "64500:2"}}, "action": "accept"},
			},
			"from-transit": append(buildCostlyTerms(termCount), fields{"action": "accept"}),
		}
	}
	setPolicies("64500:1", 0)
	customer.neighbor["import"], transit.neighbor["import"], observer.neighbor["export"] = "from-customer", "from-transit", "to-observer"
	customer.announcePrefixes(prefixes...)
	transit.sendRoutes = func() { transit.sendFullFeed(prefixes) }
	r.startRouter()
	waitForValue(t, "the path count", r.countPaths, 2*tableSize)
	waitForValue(t, "the observer's route count", observer.countRoutes, tableSize)
	r.waitUntilReady()

	setPolicies(newTag, getIntegerSetting("TERM_COUNT", 2000))
	r.setPassStalled(true)
	r.commitConfig()
	time.Sleep(time.Second)
	r.requireUnfinishedCommit()
	attributes := customer.buildAttributes(wire.AFIIPv4)
	attributes[wire.AttributeCommunities] = wire.Attribute{Flags: wire.FlagOptional | wire.FlagTransitive, Value: encodeWords(666)}
	customer.announceRoutes(attributes, prefixes...)
	pollCondition(3*time.Second, func() bool { return observer.countRoutes() == 0 })
	assertEqual(t, "the number of routes advertised 3 s after both configs have begun to reject them", observer.countRoutes(), 0)
}

func TestSuppressionDuringTagRenumbering(t *testing.T) { checkSuppressionDuringCommit(t, "64500:2") }
func TestSuppressionDuringTagRenumberingControl(t *testing.T) {
	checkSuppressionDuringCommit(t, "64500:1")
}
