package barrier

import (
	"errors"
	"fmt"
	"net/netip"
	"strings"
	"sync"
	"testing"

	"nsfr/internal/testutil"
)

// runMachines runs body on each of three machines and returns their errors.
func runMachines(t *testing.T, fingerprints [3]string, body func(machine int, group *Group) error) (failures [3]error) {
	hosts := make([]netip.Addr, len(fingerprints))
	for machine := range hosts {
		hosts[machine] = testutil.AllocateAddress()
	}
	var machines sync.WaitGroup
	for machine, fingerprint := range fingerprints {
		machines.Go(func() {
			group, err := Join(t.Context(), Options{Hosts: hosts, Machine: machine, Port: 16000, Fingerprint: fingerprint})
			if err == nil {
				err = body(machine, group)
				group.Close(err)
			}
			failures[machine] = err
		})
	}
	machines.Wait()
	return failures
}

func expectFailures(t *testing.T, failures [3]error, expected string) {
	t.Helper()
	for machine, err := range failures {
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error of machine %d is %v, expected %q", machine, err, expected)
		}
	}
}

func TestMachinesAgreeOnlyIfAllAreReady(t *testing.T) {
	failures := runMachines(t, [3]string{}, func(machine int, group *Group) error {
		for unready := range 4 {
			if ready, err := group.Agree(t.Context(), "step", machine != unready); err != nil || ready != (unready == 3) {
				return errors.Join(err, fmt.Errorf("ready is %t with machine %d not ready", ready, unready))
			}
		}
		// All three share one clock, so the true offset is 0.
		offset, uncertainty, err := group.MeasureClock(t.Context())
		if offset.Abs() > uncertainty {
			return fmt.Errorf("offset %v exceeds the uncertainty %v", offset, uncertainty)
		}
		return err
	})
	if err := errors.Join(failures[:]...); err != nil {
		t.Fatal(err)
	}
}

func TestFailureReachesEveryMachine(t *testing.T) {
	expectFailures(t, runMachines(t, [3]string{}, func(machine int, group *Group) error {
		if machine == 2 {
			return errors.New("out of memory")
		}
		_, err := group.Agree(t.Context(), "step", true)
		return err
	}), "out of memory")
}

func TestDifferentSchedulesAreRefused(t *testing.T) {
	expectFailures(t, runMachines(t, [3]string{"a", "a", "b"}, func(_ int, group *Group) error {
		_, err := group.Agree(t.Context(), "step", true)
		return err
	}), "machine 2 has a different topology")
}
