//go:build blackbox

package router

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"
)

func buildAlternation(seed uint64, numberCount int) string {
	random := rand.New(rand.NewPCG(seed, 0))
	numbers := make([]string, numberCount)
	for index := range numbers {
		numbers[index] = fmt.Sprint(1 + random.IntN(400_000))
	}
	return "_(" + strings.Join(numbers, "|") + ")_"
}

// checkPatternMemory gives 20 neighbors their own export policies, which share 8 patterns, less than half of the budget.
// Each of 20 commits then edits one neighbor's policy, or in the control always the first neighbor's.
func checkPatternMemory(t *testing.T, editsOnePolicy bool) {
	const neighborCount, patternCount, limitMiB = 20, 8, 600
	r := newSerialRouter(t)
	var sharedTerms []fields
	for index := range patternCount {
		sharedTerms = append(sharedTerms, fields{"match": fields{"as_path": buildAlternation(uint64(index), 1000)}, "action": "reject"})
	}
	policies := fields{}
	setPolicy := func(index, med int) {
		policies[fmt.Sprint("to-", index)] = append(sharedTerms[:patternCount:patternCount], fields{"set": fields{"med": med}, "action": "accept"})
	}
	for index := range neighborCount {
		r.addSpeaker(uint32(64501+index), speakerOptions{}).neighbor["export"] = fmt.Sprint("to-", index)
		setPolicy(index, index+1)
	}
	r.config["policies"] = policies
	r.startRouter()
	active := processorNames[r.getRedundancy().Slot]
	initialMiB := r.measureResidentBytes(active) / mebibyte
	for index := range neighborCount {
		if editsOnePolicy {
			setPolicy(0, 100+index)
		} else {
			setPolicy(index, 100+index)
		}
		r.commitConfig()
	}
	time.Sleep(5 * time.Second)
	finalMiB := r.measureResidentBytes(active) / mebibyte
	t.Logf("the active processor has %d MiB of resident memory before the commits and %d MiB after them", initialMiB, finalMiB)
	if finalMiB > limitMiB {
		t.Errorf("the active processor has %d MiB without any route, expected at most %d MiB, three times the limit for patterns", finalMiB, limitMiB)
	}
}

func TestPatternMemoryIsBoundedAcrossCommits(t *testing.T)        { checkPatternMemory(t, false) }
func TestPatternMemoryIsBoundedAcrossCommitsControl(t *testing.T) { checkPatternMemory(t, true) }
