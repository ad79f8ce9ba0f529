// Package scenario reads scenario files and runs them on a lab.
//
// A scenario is a topology, background traffic, a list of steps and the
// verdicts that it expects. Load checks all of it before any process starts.
// Every random choice comes from the scenario's seed, so all machines of a lab
// draw the same schedule, and each applies the steps to its own routers.
// docs/scenarios.md describes the format.
package scenario

import (
	"time"

	"nsfr/internal/lab/runner"
	"nsfr/internal/lab/topology"
)

// Scenario is the content of a scenario file.
type Scenario struct {
	// Name defaults to the name of the file.
	Name        string `yaml:"name,omitempty"`
	Description string `yaml:"description,omitempty"`
	Seed        uint64 `yaml:"seed,omitempty"`

	// One of Topology, TopologyFile, Carrier and Backbone is given. Load fills in Topology.
	Topology     *topology.File     `yaml:"topology,omitempty"`
	TopologyFile string             `yaml:"topology_file,omitempty"`
	Carrier      *topology.Carrier  `yaml:"carrier,omitempty"`
	Backbone     *topology.Backbone `yaml:"backbone,omitempty"`

	// NonstopRouting, if set, is the only recovery mode in which the scenario runs.
	NonstopRouting *bool `yaml:"nonstop_routing,omitempty"`
	// SilenceTimeout, if set, replaces that of the topology.
	SilenceTimeout time.Duration `yaml:"silence_timeout,omitempty"`

	// RouterCPUCount, unless 0, restricts the routers to that many CPUs. The
	// emulators get the others, if there are any.
	RouterCPUCount int           `yaml:"router_cpu_count,omitempty"`
	StartTimeout   time.Duration `yaml:"start_timeout,omitempty"`
	Probes         runner.Probes `yaml:"probes,omitempty"`
	ConfigWriters  ConfigWriters `yaml:"config_writers,omitempty"`
	Steps          []Step        `yaml:"steps"`
	Expect         Expectation   `yaml:"expect,omitempty"`

	peakChurnRate int
	faults        []runner.Fault
}

// ConfigWriters describes the clients that read and commit configs during the steps.
type ConfigWriters struct {
	// Count is the number of clients of each router that Target selects.
	Count    int           `yaml:"count,omitempty"`
	Target   runner.Target `yaml:"target,omitempty"`
	Interval time.Duration `yaml:"interval,omitempty"`
}

// Step is one action, with its options. stepKinds lists the fields that go together.
type Step struct {
	// Fault.Target is also the target of the other actions.
	runner.Fault `yaml:",inline"`
	// Mode, unless empty, is the only recovery mode in which the step runs.
	Mode Mode `yaml:"mode,omitempty"`
	// Pick, unless 0, narrows the target to that many routers, drawn at random.
	Pick int `yaml:"pick,omitempty"`
	// Error is a regular expression. The fault must fail with a matching error.
	Error string `yaml:"error,omitempty"`

	Sleep time.Duration `yaml:"sleep,omitempty"`
	// Churn sets the rate, in changes a second, that enters at each router.
	Churn   *int          `yaml:"churn,omitempty"`
	Wait    string        `yaml:"wait,omitempty"`
	Timeout time.Duration `yaml:"timeout,omitempty"`
	Dump    string        `yaml:"dump,omitempty"`

	// Expect is a condition, "PATH OPERATOR VALUE".
	Expect     string        `yaml:"expect,omitempty"`
	Any        bool          `yaml:"any,omitempty"`
	Within     time.Duration `yaml:"within,omitempty"`
	Throughout time.Duration `yaml:"throughout,omitempty"`
	// Save is a PATH whose values later conditions refer to as "$NAME", with As as NAME.
	Save string `yaml:"save,omitempty"`
	As   string `yaml:"as,omitempty"`

	// Steps is a block. It runs Repeat times, each time once for every Batch
	// routers of the target, which its steps call "$".
	Steps  []Step `yaml:"steps,omitempty"`
	Repeat int    `yaml:"repeat,omitempty"`
	Batch  int    `yaml:"batch,omitempty"`

	Parallel []Step  `yaml:"parallel,omitempty"`
	Random   *Random `yaml:"random,omitempty"`
	// Detach makes each machine run the remaining steps without waiting for the others.
	Detach bool `yaml:"detach,omitempty"`
}
