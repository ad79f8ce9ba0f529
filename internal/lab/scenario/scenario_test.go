package scenario

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"go.yaml.in/yaml/v4"

	"nsfr/internal/api"
	"nsfr/internal/lab/checker"
	"nsfr/internal/lab/runner"
	"nsfr/internal/lab/topology"
)

// loadStep loads a scenario whose only step is on line 3.
func loadStep(t *testing.T, step string) (*Scenario, error) {
	t.Helper()
	path := filepath.Join(t.TempDir(), "test.yaml")
	text := "topology: {routers: [{name: a, neighbors: [{count: 2}]}, {name: b}], links: [between: [a, b]]}\nsteps:\n- " + step
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return Load(path)
}

func TestLoadNamesTheLineAndCauseOfABadStep(t *testing.T) {
	for step, expected := range map[string]string{
		"{fault: crash, target: a}":                               `fault "crash" is not one of`,
		"{fault: kill, target: c/active}":                         `"c" matches no router`,
		"{fault: kill, target: a/card-8}":                         "card-0 to card-7",
		"{fault: kill}":                                           "needs a target",
		"{fault: kill, target: $/active}":                         "outside a block",
		"{fault: disk, target: a/active, value: slow}":            "not one of old, empty, corrupt, full",
		"{fault: behavior, target: a/b}":                          "no emulated neighbor",
		"{sleep: 1s, target: a}":                                  "sleep takes no target",
		"{sleep: -1s}":                                            "sleep -1s is negative",
		"{churn: 5, pick: 3}":                                     "pick 3 exceeds the 2 routers",
		"{wait: forever}":                                         "not one of recovered, protected, quiet",
		"{expect: redundancy.lag > 1}":                            "checkpoint_lag",
		"{expect: redundancy.checkpoint_lag > large}":             `"large" is not a number`,
		"{expect: redundancy.checkpoint_lag > $before}":           "no earlier step saves",
		"{random: {count: 1, faults: [kill-everything]}}":         "is not one of block-log, clear,",
		"{sleep: 1s, mode: hitless}":                              "not one of nonstop-routing, graceful-restart",
		"{fault: flap-link, target: a/links, value: 100ms-1s}":    "below the period of 1s",
		"{fault: disk, target: a/active, value: flipped}":         `file "" is not one of config,`,
		"{fault: disk, target: a/active, value: old, file: vote}": "applies to the whole disk",
		"{fault: cut-fabric, target: a/active, value: tcp}":       "neither empty nor udp",
	} {
		if _, err := loadStep(t, step); err == nil || !strings.Contains(err.Error(), "test.yaml:3") || !strings.Contains(err.Error(), expected) {
			t.Errorf("error for %s is %v, expected line 3 and %q", step, err, expected)
		}
	}
}

func TestLoadRefusesAnUnknownNameUnderExpect(t *testing.T) {
	for expectation, expected := range map[string]string{
		"{held: [P6]}":                            `verdict "P6" is not one of P1`,
		"{violated: [BDF]}":                       `verdict "BDF" is not one of P1`,
		"{tolerated: [P0]}":                       `verdict "P0" is not one of P1`,
		"{measurements: {lost_probes: {max: 0}}}": `measurement "lost_probes" is not one of`,
		"{held: [p1], measurements: {reroute_ms: {max: 1}, pss_bytes: {max: 1}}}": "<nil>",
	} {
		if _, err := loadStep(t, "{sleep: 1s}\nexpect: "+expectation); !strings.Contains(fmt.Sprint(err), expected) {
			t.Errorf("error for %s is %v, expected %q", expectation, err, expected)
		}
	}
}

func TestLoadEnablesOnlyTheProxiesThatStepsNeed(t *testing.T) {
	loaded, err := loadStep(t, "{target: b, steps: [{fault: cut-fabric, target: $/active}, {fault: cut-link, target: a/peer}]}")
	if err != nil {
		t.Fatal(err)
	}
	if file := loaded.Topology; file.Routers[0].Proxied || !file.Routers[1].Proxied || file.Links[0].Proxied {
		t.Errorf("topology is %+v, expected only router b to be proxied", file)
	}
}

func TestExamplesLoad(t *testing.T) {
	for _, name := range []string{"kill", "random-faults", "fleet-48", "backbone-64", "backbone-120"} {
		if _, err := Load("../../../examples/" + name + ".yaml"); err != nil {
			t.Error(err)
		}
	}
}

func TestScenarioFilesLoad(t *testing.T) {
	topLevel, _ := filepath.Glob("../../../scenarios/*.yaml")
	long, _ := filepath.Glob("../../../scenarios/long/*.yaml")
	if len(topLevel) == 0 || len(long) == 0 {
		t.Fatal("found no scenario files")
	}
	for _, path := range append(topLevel, long...) {
		if _, err := Load(path); err != nil && !strings.Contains(err.Error(), runner.ErrNoFailpoints.Error()) {
			t.Error(err)
		}
	}
}

func TestScenariosThatTolerateLatenessBoundTheirLosses(t *testing.T) {
	topLevel, _ := filepath.Glob("../../../scenarios/*.yaml")
	long, _ := filepath.Glob("../../../scenarios/long/*.yaml")
	toleratingCount := 0
	for _, path := range append(topLevel, long...) {
		var parsed Scenario // Load refuses a failpoint in this build.
		text, err := os.ReadFile(path)
		if err = errors.Join(err, yaml.Unmarshal(text, &parsed)); err != nil {
			t.Fatal(err)
		}
		if len(parsed.Expect.Tolerated) == 0 {
			continue
		}
		toleratingCount++
		for _, name := range []string{checker.StableRouteEventCount, checker.StableLostProbeCount, checker.UnexplainedResetCount, checker.WrongRouteCount} {
			for _, hasNonstopRouting := range []bool{true, false} {
				result := &checker.Result{Measurements: map[string]float64{name: 1}}
				message := fmt.Sprint(parsed.Expect.Check(result, hasNonstopRouting))
				isJudged := name == checker.WrongRouteCount && !containsName(parsed.Expect.Tolerated, "Advertisements")
				if !isJudged && !strings.Contains(message, name+" is 1, expected at most 0") {
					t.Errorf("%s accepts a %s of 1 with nonstop routing %t", path, name, hasNonstopRouting)
				}
			}
		}
	}
	if toleratingCount == 0 {
		t.Error("no scenario tolerates a verdict")
	}
}

func TestOverridesLeaveARequiredRecoveryMode(t *testing.T) {
	for path, expected := range map[string]bool{"examples/kill.yaml": true, "scenarios/trap-restarter.yaml": false} {
		loaded, err := Overrides{NonstopRouting: new(true), Seed: new(uint64(99))}.Load("../../../" + path)
		if err != nil {
			t.Fatal(err)
		}
		if actual := loaded.Topology.HasNonstopRouting(); actual != expected || loaded.Seed != 99 {
			t.Errorf("%s has nonstop routing %t and seed %d, expected %t and 99", path, actual, loaded.Seed, expected)
		}
	}
}

func loadRandomStep(t *testing.T, options string) (*Random, *topology.Topology) {
	t.Helper()
	loaded, err := loadStep(t, "{random: "+options+"}")
	if err != nil {
		t.Fatal(err)
	}
	network, err := topology.Expand(loaded.Topology, topology.GetExamplePlacement(loaded.Topology))
	if err != nil {
		t.Fatal(err)
	}
	return loaded.Steps[0].Random, network
}

// The schedule of a seed must not change when a kind of fault is added.
func TestDefaultRandomFaultsKeepTheirSchedule(t *testing.T) {
	spec, network := loadRandomStep(t, "{count: 1}")
	random, digest := rand.New(rand.NewPCG(1, 0)), crc32.NewIEEE()
	for range 100 {
		fault := spec.drawFault(random, network.Routers[0])
		fmt.Fprintln(digest, fault.Kind, fault.Target, fault.Peer, fault.Value, fault.Duration)
	}
	if expected := uint32(0xa2eabcb8); digest.Sum32() != expected {
		t.Errorf("digest of the schedule is %#x, expected %#x", digest.Sum32(), expected)
	}
}

func TestRandomFaultsAreValidAndRepeatWithTheSeed(t *testing.T) {
	spec, network := loadRandomStep(t, "{count: 1, faults: ['[^h]*', half-*]}") // A hung disk needs failpoints.
	first, second := rand.New(rand.NewPCG(1, 0)), rand.New(rand.NewPCG(1, 0))
	for index := range 1000 {
		router := network.Routers[index%2]
		fault, repeated := spec.drawFault(first, router), spec.drawFault(second, router)
		if err := fault.Validate(network); err != nil || !reflect.DeepEqual(fault, repeated) {
			t.Fatalf("fault %d is %+v, then %+v, with error %v", index, fault, repeated, err)
		}
	}
}

func TestConditions(t *testing.T) {
	status := api.Redundancy{
		CheckpointLag: 2048, Reason: "standby is absent", Cards: []api.CardState{{FIBLag: 0}, {FIBLag: 3}},
		Recovery: &api.Recovery{Deadline: time.Unix(1000, 0)},
	}
	for text, expected := range map[string]bool{
		"redundancy.checkpoint_lag >= 2KiB":          true,
		"redundancy.checkpoint_lag > 2KiB":           false,
		"redundancy.ready == False":                  true,
		"redundancy.reason ~ absent$":                true,
		"redundancy.reason !~ absent":                false,
		`redundancy.reason == ""`:                    false,
		"redundancy.reason > 0":                      false,
		"redundancy.cards.length == 2":               true,
		"redundancy.cards.last.fib_lag == 3":         true,
		"redundancy.cards.*.fib_lag == 0":            false,
		"redundancy.cards.2.fib_lag == 0":            false,
		"redundancy.switchovers.*.cause != x":        false,
		"redundancy.recovery.ended_at == 0":          true,
		"redundancy.recovery.deadline <= $old":       false,
		"redundancy.recovery.deadline <= $old + 0.5": true,
	} {
		parsed, err := parseCondition(text)
		if err != nil {
			t.Fatal(err)
		}
		parsed.query.source = newRouterSource(func(context.Context, *runner.Router) (api.Redundancy, error) { return status, nil })
		readings, err := parsed.query.read(t.Context(), &runner.Router{Router: &topology.Router{Name: "a"}}, "")
		if err == nil {
			err = parsed.check(readings, []reading{{"a", "999.500"}}, false)
		}
		if (err == nil) != expected {
			t.Errorf("%s has error %v, expected it to be %t", text, err, expected)
		}
	}
}

func TestExpectation(t *testing.T) {
	result := &checker.Result{
		Verdicts:     []checker.Verdict{{Name: "P1", Outcome: checker.Held}, {Name: "P2", Outcome: checker.Violated}, {Name: "P5", Outcome: checker.NotExercised}},
		Measurements: map[string]float64{"gap": 7},
	}
	broken := []string{"P2"}
	for expected, expectation := range map[string]Expectation{
		"<nil>":                              {Held: []string{"p1"}, Violated: broken},
		"P2 is violated":                     {},
		"P5 is not exercised, expected held": {Held: []string{"P5"}, Violated: broken},
		"P2 is violated, expected held":      {Held: broken, Tolerated: []string{"P1"}},
		"gap is 7, expected at least 8":      {Tolerated: []string{"p2"}, Measurements: map[string]Range{"gap": {Minimum: new(8.0)}}},
		"gap is 7, expected at most 6": {Violated: broken, Measurements: map[string]Range{
			"gap": {Maximum: new(6.0), Mode: modeNonstopRouting}, "absent": {Mode: modeGracefulRestart},
		}},
		"P1 is held, expected violated": {Violated: []string{"P1"}},
		"gap is 7, expected at most 5":  {Violated: broken, Measurements: map[string]Range{"gap": {Maximum: new(5.0)}}},
	} {
		if actual := fmt.Sprint(expectation.Check(result, true)); actual != expected {
			t.Errorf("error for %+v is %q, expected %q", expectation, actual, expected)
		}
	}
}
