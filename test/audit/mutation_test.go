//go:build audit

package audit

import (
	"bufio"
	"strings"
	"testing"
	"time"
)

// makeValidRecord has a takeover at 1 s, and the routes of neighbor 2 expire at 3 s.
func makeValidRecord() *record {
	r := newRecord(3)
	r.SettleTime, r.DetectionTime, r.Receptions = 3*time.Second, heartbeatTimeout, make([]reception, 3)
	r.Allowances[0].ConnectionLossCount = 1
	r.Allowances[2].RerouteTime, r.Allowances[2].ExpiryTime = 3*time.Second, 3*time.Second
	r.Events = []event{{Time: time.Second, Kind: connectionLost}, {Time: 4 * time.Second, Kind: routeChanged, Owners: makeSet(2)}}
	r.Flows = []flow{
		{Owner: 1, Cards: []int{0, 1}, Probes: []probe{{time.Second, time.Millisecond, 1}}},
		{Owner: 2, Probes: []probe{{2 * time.Second, time.Millisecond, 2}, {6 * time.Second, 0, noEgress}}},
	}
	first, second := epoch{1, 0}, epoch{2, 1}
	r.StoppedEpoch = second
	r.CardSamples, r.ForwardingCPUs = make([][]cardSample, cardCount), make([]int, cardCount)
	for card := range r.CardSamples {
		r.CardSamples[card] = []cardSample{
			{time.Second, true, second, 9, fibSummary{FIBEpoch: first}, mainEdge},
			{2 * time.Second, true, second, 9, fibSummary{FIBEpoch: first}, mainEdge},
			{4 * time.Second, true, second, 1, fibSummary{FIBEpoch: second, FIBChangeCount: 1}, mainEdge},
			{9 * time.Second, true, second, 1, fibSummary{FIBEpoch: second, FIBChangeCount: 1}, mainEdge},
		}
	}
	r.PreviousHistory, r.History = []revision{{1, ""}}, []revision{{1, ""}, {2, "request-1"}}
	r.Operations = []operation{
		{1, 2, acknowledged, 1, revision{2, "request-1"}},
		{3, 4, read, 0, revision{2, "request-1"}},
		{3, 4, rejected, 1, revision{0, "request-2"}},
	}
	return r
}

// delayProbe delays the probe from card 0 to card 1, whose CPUs are 0 and 1. All times are in milliseconds since it was sent.
func delayProbe(delay time.Duration, stalls ...stall) func(*record) {
	return func(r *record) {
		p := &r.Flows[0].Probes[0]
		p.Delay, r.ForwardingCPUs = delay*time.Millisecond, []int{0, 1, 2, 3, 4, 5, 6, 7}
		for _, s := range stalls {
			r.Stalls = append(r.Stalls, stall{s.CPU, p.Sent + s.Start*time.Millisecond, p.Sent + s.End*time.Millisecond})
		}
	}
}

type mutation struct {
	name, failingCheck string
	mutate             func(*record)
}

func TestEachViolationFailsItsCheck(t *testing.T) {
	requireFailingChecks(t, makeValidRecord, []mutation{
		{"valid record", "", func(*record) {}},
		{"lost probe", "P1 forwarding", func(r *record) { r.Flows[0].Probes[0].Egress = noEgress }},
		{"wrong egress", "P1 forwarding", func(r *record) { r.Flows[0].Probes[0].Egress = 2 }},
		{"late probe", "P1 forwarding", func(r *record) { r.Flows[0].Probes[0].Delay = maxOutage + 1 }},
		{"probe late by a stall of its ingress", "", delayProbe(100, stall{0, 5, 95})},
		{"probe late by stalls of both cards", "", delayProbe(100, stall{0, 0, 40}, stall{1, 50, 90})},
		{"probe late beside a stall of another CPU", "P1 forwarding", delayProbe(60, stall{2, 0, 60})},
		{"probe late before a stall", "P1 forwarding", delayProbe(60, stall{0, 60, 200})},
		{"probe late after a stall", "P1 forwarding", delayProbe(60, stall{0, -200, 0})},
		{"probe late beside a short stall", "P1 forwarding", delayProbe(60, stall{0, 10, 30})},
		{"probe late beyond a stall", "P1 forwarding", delayProbe(151, stall{0, 0, 100})},
		{"probe late beside simultaneous stalls", "P1 forwarding", delayProbe(60, stall{0, 0, 20}, stall{1, 0, 20})},
		{"probe late on a card that is not pinned", "P1 forwarding", func(r *record) { delayProbe(60, stall{0, 0, 60})(r); r.ForwardingCPUs[0] = noCPU }},
		{"probe lost in a stall", "P1 forwarding", func(r *record) { delayProbe(60, stall{0, 0, 60})(r); r.Flows[0].Probes[0].Egress = noEgress }},
		{"loss before the deadline", "P1 forwarding", func(r *record) { r.Flows[1].Probes[0].Egress = noEgress }},
		{"dropped session", "P2 sessions", func(r *record) { r.Events[0].Kind = sessionDropped }},
		{"extra reconnection", "P2 sessions", func(r *record) { r.Events = append(r.Events, r.Events[0]) }},
		{"withdrawn route", "P2 routes", func(r *record) { r.Events[1].Owners = makeSet(1, 2) }},
		{"early withdrawal", "P2 routes", func(r *record) { r.Events[1].Time = 2 * time.Second }},
		{"protected connection lost", "P2 sessions", func(r *record) { r.Events[0].Neighbor = 1 }},
		{"second connection", "P2 sessions", func(r *record) { r.Events[0] = event{Kind: connectionOpened, Neighbor: 1} }},
		{"second End-of-RIB", "P2 sessions", func(r *record) { r.Events[0].Kind = endOfRIBRepeated }},
		{"late End-of-RIB", "P2 sessions", func(r *record) { r.Events[0].Kind = staleTimerExpired }},
		{"older state", "P2 order", func(r *record) { r.Events[0].Kind = routeRegressed }},
		{"shared route lost", "P2 continuity", func(r *record) { r.Events[0] = event{Kind: sharedRouteLost, Neighbor: 1, Owners: makeSet(2)} }},
		{"table repeated", "P2 continuity", func(r *record) {
			r.Allowances, r.Events, r.Flows, r.Receptions = newRecord(3).Allowances, nil, nil, []reception{{RepeatedCount: 1}}
		}},
		{"late change", "P3 progress", func(r *record) { r.Receptions[1].Delays[1] = 7 * time.Second }},
		{"wrong table", "P3 tables", func(r *record) { r.Differences = []string{"card-0 lacks a prefix"} }},
		{"late FIB change", "P3 tables", func(r *record) { r.CardSamples[7][3].FIBChangeCount++ }},
		{"FIB change in a quiet network", "P3 tables", func(r *record) { r.IsQuiet = true }},
		{"silent card", "P3 tables", func(r *record) { r.CardSamples[7] = nil }},
		{"fenced batch applied", "P4 epochs", func(r *record) { r.CardSamples[0][1].FIBSequence++ }},
		{"epoch decreased", "P4 epochs", func(r *record) { r.CardSamples[0][3].Epoch = epoch{2, 0} }},
		{"stopped processor not replaced", "P4 timeout", func(r *record) { r.StopTime = 2 * time.Second }},
		{"stopped processor replaced late", "P4 timeout", func(r *record) {
			r.StopTime = 7 * time.Second
			for card := range r.CardSamples {
				r.CardSamples[card][3].Epoch.Counter++
			}
		}},
		{"lost commit", "P4 commits", func(r *record) { r.History = r.History[:1] }},
		{"lost earlier commit", "P4 commits", func(r *record) { r.PreviousHistory = []revision{{2, "request-9"}} }},
		{"rejected commit applied", "P4 commits", func(r *record) { r.History = append(r.History, revision{3, "request-2"}) }},
		{"commit applied twice", "P4 commits", func(r *record) { r.History = append(r.History, revision{3, "a"}, revision{4, "a"}) }},
		{"stale read", "P4 commits", func(r *record) { r.Operations[1].revision = revision{1, "request-0"} }},
		{"conflict ignored", "P4 commits", func(r *record) { r.Operations[0].ExpectedRevision = 7 }},
		{"commit without standby", "P4 commits", func(r *record) { r.StandbyAbsences = [][2]time.Duration{{0, 5}} }},
		{"stale route forwards", "P5 expiry", func(r *record) { r.Flows[1].Probes[1].Egress = 2 }},
		{"late withdrawal", "P5 expiry", func(r *record) { r.Events[1].Time = 6 * time.Second }},
		{"BFD failure", "F3 BFD", func(r *record) { r.Events[0].Kind = bfdFailed }},
	})
}

func requireFailingChecks(t *testing.T, makeRecord func() *record, mutations []mutation) {
	for _, test := range mutations {
		r := makeRecord()
		test.mutate(r)
		for name, check := range checks {
			var v verdict
			if check(r, &v); (v.violationCount > 0) != (name == test.failingCheck) {
				t.Errorf("%s: check %q has violations %q, expected only %q to fail", test.name, name, v.violations, test.failingCheck)
			}
		}
	}
}

func TestComparisonsFindEachDifference(t *testing.T) {
	const line = `{"prefix":"16.0.0.0/20","port":"port-1","stale":false}`
	installed := route{1, makePath(3, 0)}
	received := helper{entries: []helperEntry{{route: installed}, {}}, versions: make([]uint32, 2), hasEndOfRIB: [2]bool{true, true}}
	for name, best := range map[string][]route{
		"equal":   {installed, {}},
		"extra":   {{}, {}},
		"missing": {installed, installed},
		"moved":   {{2, installed.path}, {}},
	} {
		fibDifference := compareFIB(bufio.NewScanner(strings.NewReader(line)), best, [2][]string{{"port-0", "port-1", "port-2"}})
		for _, difference := range []string{fibDifference, received.compareRoutes(best, received.versions, routingConfig{})} {
			if (difference == "") != (name == "equal") {
				t.Errorf("%s: difference is %q", name, difference)
			}
		}
	}
}
