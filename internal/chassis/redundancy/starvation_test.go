package redundancy

import (
	"testing"
	"time"

	"nsfr/internal/chassis/consensus"
	"nsfr/internal/chassis/fabric"
)

func TestOnlyLongGapsOfAnOpenLinkCountAsStarvation(t *testing.T) {
	var clock starvationClock
	now := time.Now()
	for _, step := range []struct {
		name          string
		delay         time.Duration
		event         func()
		expectedTotal time.Duration
	}{
		{"first message", time.Hour, func() { clock.recordMessage(1, now) }, 0},
		{"punctual message", consensus.HeartbeatInterval, func() { clock.recordMessage(2, now) }, 0},
		{"repetition", maxMessageGap, func() { clock.recordMessage(2, now) }, 0},
		{"open gap", maxMessageGap, func() {}, 2*maxMessageGap - minRunningTime},
		{"late message", maxMessageGap, func() { clock.recordMessage(3, now) }, 3*maxMessageGap - minRunningTime},
		{"close", 0, func() { clock.recordClose(now) }, 3*maxMessageGap - minRunningTime},
		{"no link", time.Hour, func() {}, 3*maxMessageGap - minRunningTime},
	} {
		now = now.Add(step.delay)
		if step.event(); clock.getTotal(now) != step.expectedTotal {
			t.Fatalf("%s: the total is %v, expected %v", step.name, clock.getTotal(now), step.expectedTotal)
		}
	}
}

func TestStarvationWithoutALinkFollowsTheReportsOfRunningPeers(t *testing.T) {
	const remote, first, second, stepCount = 0, 1, 2, 8
	const duration = stepCount * consensus.HeartbeatInterval
	remoteSet := fabric.MemberSet(0).With(remote)
	for name, test := range map[string]struct {
		reports       [2]link
		isLate        bool
		expectedTotal time.Duration
	}{
		"no peer reaches it":     {},
		"reported as starved":    {reports: [2]link{{starvedMembers: remoteSet}}, expectedTotal: duration * 19 / 20},
		"the reports differ":     {reports: [2]link{{starvedMembers: remoteSet}, {runningMembers: remoteSet}}},
		"the report is outdated": {reports: [2]link{{starvedMembers: remoteSet}}, isLate: true},
	} {
		node, now := &Node{links: []*link{nil, &test.reports[0], &test.reports[1]}, starvation: make([]starvationClock, 3)}, time.Now()
		node.starvation[first].recordMessage(1, now.Add(-consensus.HeartbeatTimeout))
		var starvedPeers fabric.MemberSet
		for step := range time.Duration(2*stepCount + 1) {
			if now = now.Add(consensus.HeartbeatInterval); !test.isLate {
				node.starvation[first].recordMessage(step+2, now)
			}
			node.starvation[second].recordMessage(step+2, now)
			if step >= stepCount {
				starvedPeers = node.updateStarvation(now)
			}
		}
		if total := node.starvation[remote].getTotal(now); total != test.expectedTotal || starvedPeers.Contains(first) != test.isLate {
			t.Errorf("%s: the total is %v and the starved peers are %b, expected a total of %v", name, total, starvedPeers, test.expectedTotal)
		}
		if total := node.starvation[remote].getTotal(now.Add(time.Minute)); total != test.expectedTotal+time.Minute-minRunningTime {
			t.Errorf("%s: the total is %v after a minute in which this process has not run", name, total)
		}
	}
}
