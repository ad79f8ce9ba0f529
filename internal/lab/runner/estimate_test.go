package runner

import (
	"fmt"
	"strings"
	"testing"

	"nsfr/internal/lab/topology"
)

func TestEstimateNamesEveryShortage(t *testing.T) {
	estimate := EstimateResources(expandCarrier(t), 0, 1_000_000)
	if err := estimate.checkAgainst(capacity{estimate.MemoryBytes, estimate.DescriptorCount, estimate.ThreadCount, int(estimate.IdleCores) + 1}, 0); err != nil {
		t.Errorf("an exact fit is refused: %v", err)
	}
	message := fmt.Sprint(estimate.checkAgainst(capacity{}, 0))
	for _, expected := range []string{"GiB of memory", "ulimit -n", "kernel.pid_max", "cores while idle"} {
		if !strings.Contains(message, expected) {
			t.Errorf("refusal %q lacks %q", message, expected)
		}
	}
}

// The first carrier is that of examples/fleet-400-small.yaml, and 32,768 is a common kernel.pid_max.
func TestEstimateRefusesAFleetThatExceedsThePIDLimit(t *testing.T) {
	for routerCount, isRefused := range map[int]bool{400: false, 500: true} {
		estimate := EstimateResources(expandNetwork(t, topology.Carrier{RouterCount: routerCount, NeighborCount: 6}), 0, 2000)
		err := estimate.checkAgainst(capacity{estimate.MemoryBytes, estimate.DescriptorCount, 32_768, 32}, 0)
		if strings.Contains(fmt.Sprint(err), "kernel.pid_max") != isRefused {
			t.Errorf("error for %d routers is %v", routerCount, err)
		}
	}
}

func TestEstimateRefusesAFleetThatABurstSaturates(t *testing.T) {
	for _, test := range []struct {
		carrier             topology.Carrier
		cpuCount, churnRate int
		isRefused           bool
	}{
		{topology.Carrier{RouterCount: 96}, 32, burstRate, false},
		{topology.Carrier{RouterCount: 108}, 32, burstRate, true},
		{topology.Carrier{RouterCount: 108}, 32, burstRate / 10, false},
		{topology.Carrier{RouterCount: 400, MachineCount: 16, FullEdgeCount: 16, Policy: topology.CarrierPolicy}, 8, burstRate, false},
	} {
		network := expandNetwork(t, test.carrier)
		for machine := range network.File.MachineCount {
			estimate := EstimateResources(network, machine, 1_000_000)
			available := capacity{int64(test.cpuCount) * 15 * gibibyte / 4, estimate.DescriptorCount, estimate.ThreadCount, test.cpuCount}
			if err := estimate.checkAgainst(available, test.churnRate); (err != nil) != test.isRefused {
				t.Errorf("error for machine %d of %+v is %v", machine, test, err)
			}
		}
	}
}
