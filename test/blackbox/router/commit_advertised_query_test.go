//go:build blackbox

package router

import (
	"testing"
	"time"
)

// checkAdvertisedQuery replaces an export filter with one by a tag, which the same commit adds on import.
// Neither config sends the observer any route.
func checkAdvertisedQuery(t *testing.T, termCount int) {
	r, observer, feeds := startCostlyPolicyRouter(t, termCount)
	setImport := func(name string) {
		for _, feed := range feeds {
			feed.neighbor["import"] = name
		}
	}
	setImport("accept")
	observer.neighbor["export"] = "reject"
	r.commitConfig()
	waitForValue(t, "the observer's route count", observer.countRoutes, 0)

	policies, tag := r.config["policies"].(fields), []string{"64500:300"}
	policies["from-transit"] = append([]fields{{"set": fields{"add_communities": tag}}}, policies["from-transit"].([]fields)...)
	policies["to-peer"] = []fields{{"match": fields{"communities": tag}, "action": "reject"}, {"action": "accept"}}
	setImport("from-transit")
	observer.neighbor["export"] = "to-peer"
	r.commitConfig()
	time.Sleep(2 * time.Second)
	shownCount := len(queryJSON[struct{ Prefix string }](r, "show", "route", "--advertised-to", observer.link.peerIPv4.String()))
	assertEqual(t, "the observer's route count", observer.countRoutes(), 0)
	assertEqual(t, "the number of prefixes shown as advertised", shownCount, 0)
}

func TestAdvertisedQueryDuringEvaluation(t *testing.T)        { checkAdvertisedQuery(t, 3000) }
func TestAdvertisedQueryDuringEvaluationControl(t *testing.T) { checkAdvertisedQuery(t, 1) }
