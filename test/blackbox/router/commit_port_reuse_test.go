//go:build blackbox

package router

import (
	"testing"
	"time"
)

// checkPortIDReuse removes the best feed and its port in a commit of termCount import terms.
// The next commit adds a port whose neighbor announces nothing.
func checkPortIDReuse(t *testing.T, termCount int) {
	r, _, feeds := startCostlyPolicyRouter(t, termCount)
	r.speakers = append(r.speakers[:1], feeds[1:]...)
	r.commitConfig()
	time.Sleep(3 * time.Second)
	remaining := r.speakers
	r.speakers = append(r.speakers, feeds[0]) // addSpeaker derives the port's name and addresses from the count.
	added := r.addSpeaker(64999, speakerOptions{isOffline: true})
	r.speakers = append(remaining, added)
	r.commitConfig()
	time.Sleep(time.Second)
	countsByPort := map[string]int{}
	for _, port := range r.getFIB() {
		countsByPort[port]++
	}
	t.Log(countsByPort)
	assertEqual(t, "the number of FIB entries toward the added port", countsByPort[added.port["name"].(string)], 0)
}

func TestPortIDReuseDuringEvaluation(t *testing.T)        { checkPortIDReuse(t, 3000) }
func TestPortIDReuseDuringEvaluationControl(t *testing.T) { checkPortIDReuse(t, 1) }
