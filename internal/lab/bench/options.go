// Package bench measures one router under the load of emulated neighbors.
//
// Each benchmark of nsfr starts a lab, measures while probes run, and ends with
// the checker's verdicts, so a fast run with a wrong table is a failure. The
// benchmarks of other daemons and of the emulators themselves use the same
// feeds and speakers without a lab.
package bench

import (
	"errors"
	"fmt"
	"io"
	"net/netip"
	"runtime"
	"slices"
	"strings"
	"time"

	"nsfr/internal/lab/workload"
	"nsfr/internal/platform/scheduling"
)

// The values of Options.Policy.
const (
	// RealisticPolicy filters, tags and rewrites routes, alike for all neighbors.
	RealisticPolicy = "realistic"
	// PerNeighborPolicy is RealisticPolicy with a different export policy for each neighbor.
	PerNeighborPolicy = "per-neighbor"
	// CarrierPolicy is RealisticPolicy for customers, peers and transits, of which
	// the last two receive only the best routes that came from customers.
	CarrierPolicy = "carrier"
	// NoPolicy accepts everything in both directions.
	NoPolicy = "none"
)

var policyNames = []string{RealisticPolicy, PerNeighborPolicy, CarrierPolicy, NoPolicy}

// Options describe the router and its load.
type Options struct {
	NeighborCount int `json:"neighbor_count"`
	// PartialFeedCount of the neighbors are peers that announce a small part of the table.
	PartialFeedCount int `json:"partial_feed_count"`
	// NoGracefulRestartCount of the neighbors lack graceful restart.
	NoGracefulRestartCount int `json:"no_graceful_restart_neighbor_count"`
	// DisableNonstopRouting leaves the router with graceful restart alone.
	DisableNonstopRouting bool `json:"nonstop_routing_disabled"`
	// BMPStation, if valid, is sent the pre-policy and the post-policy routes.
	BMPStation netip.AddrPort `json:"bmp_station,omitzero"`
	// RPKIRecordCount, unless 0, is about the number of RPKI records with which the router validates every route.
	RPKIRecordCount int `json:"minimum_rpki_record_count,omitzero"`
	// Workload.Seed also determines churn and probes.
	Workload workload.Spec  `json:"workload"`
	Style    workload.Style `json:"feed_style"`
	Policy   string         `json:"policy"`
	// ChangesPerSecond is the churn of all neighbors together.
	ChangesPerSecond int `json:"changes_per_second"`
	FlowCount        int `json:"flow_count"`
	// RouterCoreCount CPUs of the inherited affinity mask run the router, and the
	// others the emulators. If none would remain, all CPUs are shared.
	RouterCoreCount int `json:"-"`
	// Timeout bounds the cold start and each measured step.
	Timeout time.Duration `json:"-"`
	// Directory keeps the logs, the record and the report. Without it they go to
	// a temporary directory, which stays only after a failure.
	Directory string `json:"-"`
	// Binary is the nsfr executable. It defaults to that of this process.
	Binary string `json:"-"`
	// Progress receives one line for each step.
	Progress io.Writer `json:"-"`
}

// GetDefaultFlowCount returns 240, or fewer on a machine that so many probes would saturate.
func GetDefaultFlowCount() int {
	const flowsPerCPU, maxFlowCount = 15, 240
	return min(flowsPerCPU*runtime.NumCPU(), maxFlowCount)
}

func (o *Options) validate() error {
	switch {
	case o.NeighborCount < 2:
		return fmt.Errorf("neighbor count %d is below 2", o.NeighborCount)
	case o.PartialFeedCount < 0 || o.PartialFeedCount >= o.NeighborCount:
		return fmt.Errorf("partial feed count %d is outside 0 to %d", o.PartialFeedCount, o.NeighborCount-1)
	case o.NoGracefulRestartCount < 0 || o.NoGracefulRestartCount > o.NeighborCount:
		return fmt.Errorf("count %d of neighbors without graceful restart is outside 0 to %d", o.NoGracefulRestartCount, o.NeighborCount)
	case o.ChangesPerSecond < 0:
		return fmt.Errorf("churn %d is negative", o.ChangesPerSecond)
	case o.FlowCount < 0:
		return fmt.Errorf("flow count %d is negative", o.FlowCount)
	case o.RPKIRecordCount < 0:
		return fmt.Errorf("RPKI record count %d is negative", o.RPKIRecordCount)
	case o.RPKIRecordCount > 0 && (o.Policy == NoPolicy || o.Workload.RIBFile != "" || o.Workload.UpdateFile != ""):
		return fmt.Errorf("RPKI records need generated attributes, and a policy other than %q", NoPolicy)
	case o.RouterCoreCount < 1:
		return fmt.Errorf("router core count %d is below 1", o.RouterCoreCount)
	case o.Timeout <= 0:
		return fmt.Errorf("timeout %s is not positive", o.Timeout)
	case !slices.Contains(policyNames, o.Policy):
		return fmt.Errorf("policy %q is not one of %s", o.Policy, strings.Join(policyNames, ", "))
	case o.Workload.IPv4Prefixes == 0 && o.Workload.IPv6Prefixes == 0 && !o.Workload.HasFile():
		return errors.New("the IPv4 and IPv6 prefix counts are both 0")
	}
	return o.Workload.Validate()
}

// CPUs assigns the available CPUs. The two lists are disjoint or equal.
type CPUs struct {
	Router    []int `json:"router"`
	Emulators []int `json:"emulators"`
}

func splitCPUs(available []int, routerCoreCount int) CPUs {
	if len(available) <= routerCoreCount {
		return CPUs{available, available}
	}
	return CPUs{available[:routerCoreCount], available[routerCoreCount:]}
}

// newResult validates the options and assigns the CPUs.
func (o *Options) newResult(benchmark string) (*Result, error) {
	if err := o.validate(); err != nil {
		return nil, err
	}
	available, err := scheduling.GetAffinity()
	if err != nil {
		return nil, err
	}
	if o.Progress == nil {
		o.Progress = io.Discard
	}
	o.Workload.FeedCount = o.NeighborCount
	return &Result{Benchmark: benchmark, Daemon: OwnDaemon, Options: *o, CPUs: splitCPUs(available, o.RouterCoreCount)}, nil
}
