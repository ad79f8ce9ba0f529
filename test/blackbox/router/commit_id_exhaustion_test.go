//go:build blackbox

package router

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

// checkPortReplacement replaces the best feed's port and 30 of idleCount others, in a commit of a costly
// import policy. No FIB entry may name an added port.
func checkPortReplacement(t *testing.T, idleCount int) {
	const replacedCount = 30
	r, _, feeds := startCostlyPolicyRouter(t, 3000)
	setImport := func(policy string) {
		for _, feed := range feeds {
			feed.neighbor["import"] = policy
		}
	}
	addPorts := func(name string, startIndex, count int) {
		for index := startIndex; index < startIndex+count; index++ {
			addresses := fields{"address": r.getHost(100, 1), "peer": r.getHost(byte(101+index/250), byte(1+index%250))}
			r.extraPorts = append(r.extraPorts, fields{"name": fmt.Sprint(name, index), "ipv4": addresses, "disabled": true})
		}
	}
	setImport("accept")
	addPorts("idle-", 0, idleCount)
	r.commitConfig()

	setImport("from-transit")
	r.speakers, r.extraPorts = append(r.speakers[:1], feeds[1:]...), r.extraPorts[replacedCount:]
	keptCount := len(r.extraPorts)
	addPorts("added-", idleCount, replacedCount+1)
	r.commitConfig()
	time.Sleep(time.Second)
	wrongCount := 0
	for _, port := range r.getFIB() {
		if strings.HasPrefix(port, "added-") {
			wrongCount++
		}
	}
	assertEqual(t, "the number of FIB entries toward an added port", wrongCount, 0)

	setImport("accept")
	allPorts := r.extraPorts
	r.extraPorts = allPorts[:keptCount]
	r.commitConfig()
	r.extraPorts = allPorts
	r.commitConfig()
}

func TestPortReplacementWithFewFreeIDs(t *testing.T)        { checkPortReplacement(t, 979) }
func TestPortReplacementWithFewFreeIDsControl(t *testing.T) { checkPortReplacement(t, 30) }
