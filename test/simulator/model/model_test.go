package model

import (
	"os/exec"
	"strings"
	"testing"
	"time"
)

const (
	testGracePeriod = 20 * time.Second
	receiver        = 2
)

var best, worse = Path{Version: 1, Length: 1}, Path{Version: 2, Length: 2}

// fixture is a settled model in which neighbor 0 has the best path of prefix 0, and neighbor 1 a worse one.
type fixture struct {
	*Model
	*testing.T
	now    Time
	config Config
	cursor Cursor
}

func newFixture(t *testing.T) *fixture {
	f := &fixture{T: t, now: time.Second, config: Config{Sessions: make([]Session, 3)}}
	f.Model = New(f.config, 1, testGracePeriod, func() Time { return f.now })
	for source, path := range []Path{best, worse} {
		f.Connect(source, Settings{})
		f.Send(source, 0, path)
	}
	f.settle()
	return f
}

// settle lets the router act on all input so far.
func (f *fixture) settle() {
	f.Advance(f.now, f.now)
	f.now += time.Second
}

func (f *fixture) assertRoute(description string, route Route, expected bool) {
	f.Helper()
	if f.ExplainRoute(receiver, 0, route, &f.cursor, f.now) != expected {
		f.Errorf("%s: explained is %t, expected %t\n%s", description, !expected, expected, f.Describe(0, f.cursor))
	}
}

func (f *fixture) assertEntry(description string, source int, expected bool) {
	f.Helper()
	if f.ExplainEntry(0, source, &Cursor{}, f.now) != expected {
		f.Errorf("%s: explained is %t, expected %t\n%s", description, !expected, expected, f.Describe(0, Cursor{}))
	}
}

func TestRoutesNeitherReturnNorLag(t *testing.T) {
	f := newFixture(t)
	f.assertRoute("withdrawal of a live route", Route{}, false)
	f.assertRoute("worse path", Route{Source: 1, Version: worse.Version}, false)
	f.Send(0, 0, Path{})
	f.assertRoute("path whose withdrawal is in flight", Route{Version: best.Version}, true)
	f.assertRoute("replacement", Route{Source: 1, Version: worse.Version}, true)
	f.assertRoute("return of the withdrawn path", Route{Version: best.Version}, false)
	f.assertEntry("entry whose withdrawal is in flight", 0, true)
	f.settle()
	f.assertEntry("entry whose withdrawal has settled", 0, false)
}

func TestOneRevisionExplainsEachRoute(t *testing.T) {
	f := newFixture(t)
	next := f.config.Clone()
	next.Sessions[0].ImportTag, next.Sessions[receiver].ExportTag = 1, 1
	f.Propose(next)
	f.assertRoute("old import with new export", Route{Version: best.Version, ExportTag: 1}, false)
	f.assertRoute("new revision", Route{Version: best.Version, ImportTag: 1, ExportTag: 1}, true)
	f.assertRoute("return of the old revision", Route{Version: best.Version}, false)
}

func TestStalePathLastsExactlyUntilItsDeadline(t *testing.T) {
	f := newFixture(t)
	f.Disconnect(0, true)
	f.settle()
	f.assertEntry("replacement before the deadline", 1, false)
	f.now += testGracePeriod
	f.assertEntry("replacement after the deadline", 1, true)
	f.assertEntry("stale entry after the deadline", 0, false)
}

func TestRecoveryKeepsInstalledRoutes(t *testing.T) {
	f := newFixture(t)
	f.LoseProcessor()
	f.Forget(1<<0 | 1<<1)
	f.Pin(0, 0)
	f.StartEpoch()
	f.assertRoute("early withdrawal", Route{}, false)
	f.assertEntry("loss of the installed entry", NoSource, false)
	f.assertEntry("installed entry", 0, true)
}

func TestUpdateShowsThatARecoveryHasReplacedAnEntry(t *testing.T) {
	for _, isAdvertised := range []bool{false, true} {
		f := newFixture(t)
		f.LoseProcessor()
		f.Disconnect(0, false)
		f.Forget(1 << 0)
		f.Pin(0, 0)
		f.StartEpoch()
		f.now += testGracePeriod * 4 / 5
		if isAdvertised {
			f.assertRoute("replacement in the last quarter", Route{Source: 1, Version: worse.Version}, true)
		}
		f.Send(1, 0, Path{})
		f.assertEntry("loss of the entry with the replacement's path", NoSource, isAdvertised)
	}
}

func TestColdStartAppliesPolicies(t *testing.T) {
	config := Config{Sessions: []Session{{}, {LocalPreference: 1, ImportTag: 7}, {ExportTag: 8}, {RejectedSources: 1 << 1}}}
	result := ColdStart(&config, 0, []Path{best, worse, {}, {}})
	expected := Route{Source: 1, Version: worse.Version, ImportTag: 7, ExportTag: 8}
	if result.Best != 1 || result.Backup != 0 || result.Routes[2] != expected || result.Routes[1].Version+result.Routes[3].Version != 0 {
		t.Errorf("the result is %+v, expected neighbor 1 with backup 0, %+v for neighbor 2, and nothing for 1 and 3", result, expected)
	}
}

func TestModelImportsNothingOfTheRouter(t *testing.T) {
	output, err := exec.Command("go", "list", "-f", `{{join .Deps " "}}`, ".").Output()
	if err != nil || strings.Contains(string(output), "nsfr/") {
		t.Errorf("the dependencies are %s, error %v", output, err)
	}
}
