package scenario

import (
	"strings"
	"time"

	"nsfr/internal/lab/runner"
	"nsfr/internal/lab/topology"
	"nsfr/internal/lab/workload"
)

// The demo's fleet grows with the machine up to these sizes.
const (
	demoMinimumRouterCount = 4
	demoMaximumRouterCount = 24
	demoNeighborCount      = 8
	demoPrefixCount        = 20_000
	demoChurnPerCPU        = 1000
	demoMaximumChurn       = 20_000
	demoFlowsPerCPU        = 4
	demoMaximumFlowCount   = 64
	// DemoRouter is the router that the demo crashes.
	DemoRouter = "edge-0"
)

// DemoMode is one way for the demo's routers to survive the crash.
type DemoMode struct {
	// Name is for people, and in lower case names the run.
	Name                            string
	GracefulRestart, NonstopRouting bool
}

// DemoModes lists the modes that "nsfr demo" compares.
var DemoModes = []DemoMode{
	{Name: "No protection"},
	{Name: "Graceful restart", GracefulRestart: true},
	{Name: "Nonstop routing", GracefulRestart: true, NonstopRouting: true},
}

// NewDemo returns the scenario of "nsfr demo" for a machine with cpuCount CPUs:
// a commit, then a kill of the active processor in the middle of a burst.
func NewDemo(cpuCount int, mode DemoMode) (*Scenario, error) {
	file, err := topology.Carrier{
		RouterCount:   min(max(cpuCount, demoMinimumRouterCount), demoMaximumRouterCount),
		NeighborCount: demoNeighborCount,
		Workload:      workload.Spec{IPv4Prefixes: demoPrefixCount},
	}.Generate()
	if err != nil {
		return nil, err
	}
	file.GracefulRestart, file.NonstopRouting = &mode.GracefulRestart, &mode.NonstopRouting
	demo := &Scenario{
		Name:     "demo-" + strings.ReplaceAll(strings.ToLower(mode.Name), " ", "-"),
		Topology: file,
		Probes:   DefaultProbes,
		Steps: []Step{
			{Churn: new(min(cpuCount*demoChurnPerCPU, demoMaximumChurn)), Fault: runner.Fault{Target: DemoRouter}},
			{Sleep: 2 * time.Second},
			{Fault: runner.Fault{Kind: "commit", Target: DemoRouter}},
			{Wait: waitProtected, Fault: runner.Fault{Target: DemoRouter}},
			{Fault: runner.Fault{Kind: "kill", Target: DemoRouter + "/" + runner.SelectActive}},
			{Fault: runner.Fault{Kind: "withdraw", Target: DemoRouter, Value: "100"}},
			{Wait: waitRecovered},
			{Sleep: time.Second},
		},
	}
	demo.Probes.Through = DemoRouter
	demo.Probes.FlowCount = min(max(cpuCount*demoFlowsPerCPU, DefaultProbes.FlowCount), demoMaximumFlowCount)
	if !mode.GracefulRestart {
		demo.Expect.Violated = []string{"P2"}
	}
	return demo, demo.Complete(".")
}
