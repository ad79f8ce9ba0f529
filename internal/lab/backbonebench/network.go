// Package backbonebench measures real routers on Ethernet links in network namespaces: how soon traffic is back after a
// failure (RunRepair), and how soon the cards follow a change in a large IS-IS area (RunConvergence).
//
// The calling process must be root in user and network namespaces of its own.
package backbonebench

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"nsfr/internal/lab/netns"
	"nsfr/internal/platform/wait"
)

const (
	cardCount    = 4
	pollInterval = 100 * time.Millisecond
)

// Options are those of both benchmarks.
type Options struct {
	// Executable runs the routers.
	Executable string
	// RoundCount is the number of measurements of each case.
	RoundCount int
	Seed       uint64
	// Timeout bounds each wait for the network.
	Timeout time.Duration
	// OnMeasurement follows each measurement.
	OnMeasurement func(name string, duration time.Duration)
}

// Result holds the measurements of one case.
type Result struct {
	Name string `json:"name"`
	// Milliseconds has an element for each round. TargetMilliseconds is 0 if the case has no target.
	Milliseconds       []float64 `json:"milliseconds"`
	TargetMilliseconds float64   `json:"target_milliseconds,omitempty"`
	// Violations names the promises that did not hold.
	Violations []string `json:"violations,omitempty"`
}

func (r *Result) addMeasurement(options Options, duration time.Duration) {
	r.Milliseconds = append(r.Milliseconds, toMilliseconds(duration))
	options.OnMeasurement(r.Name, duration)
}

func toMilliseconds(duration time.Duration) float64 { return float64(duration.Microseconds()) / 1000 }

// runInNetwork calls run with an empty network, which it removes afterwards. onExit ends the context of run.
func runInNetwork(ctx context.Context, options Options, run func(context.Context, *netns.Network, func(error)) error) (err error) {
	if options.RoundCount < 1 {
		return fmt.Errorf("the round count is %d, expected at least 1", options.RoundCount)
	}
	directory, err := os.MkdirTemp("", "nsfr-bench-")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(directory)) }()
	network, err := netns.NewNetwork(directory)
	if err != nil {
		return err
	}
	defer network.StopRouters()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	if err := run(ctx, network, cancel); err != nil {
		return errors.Join(err, context.Cause(ctx))
	}
	return nil
}

// waitUntil polls check until it succeeds.
func (o Options) waitUntil(ctx context.Context, check func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, o.Timeout)
	defer cancel()
	return wait.Poll(ctx, pollInterval, func() error { return check(ctx) })
}

// formatConfig returns the keys that all routers have. number gives the router its addresses.
func formatConfig(router *netns.Router, number int) string {
	return fmt.Sprintf(`name: %[1]s
as: %[2]d
router_id: %[3]s
chassis: {card_count: %[4]d, api: %[5]q}
loopback: {ipv4: %[3]s}
isis: {net: 49.0001.0000.0000.%04[6]x.00, password: %[7]s}
`, router.Name, routerAS, getLoopback(number), cardCount, router.API, number, password)
}
