//go:build interop

package bench

import "testing"

func TestDaemonsRecover(t *testing.T) {
	for name := range daemonKinds {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			options := newTestOptions(t)
			result, err := RunDaemonRestart(t.Context(), options, SwitchoverOptions{KillCount: 1}, name, "")
			if err != nil {
				t.Fatal(err)
			}
			expected := float64((options.NeighborCount - 1) * options.Workload.IPv4Prefixes)
			if routeCount, _ := result.Figures.Get("export_route_count"); routeCount < expected {
				t.Errorf("result %+v, expected at least %.0f exported routes", result, expected)
			}
		})
	}
}
