package forwardbench

import (
	"context"
	"log"
	"os"
	"slices"
	"testing"
	"time"

	"nsfr/internal/lab/workload"
	"nsfr/internal/testutil"
)

const targetArgument = "forwarding-target"

func TestMain(m *testing.M) {
	if !slices.Contains(os.Args, targetArgument) {
		os.Exit(m.Run())
	}
	if err := RunTarget(context.Background(), os.Stdin); err != nil {
		log.Fatal(err)
	}
}

func TestCardLosesAndMisroutesNothingWhileItIsReprogrammed(t *testing.T) { checkRun(t, false) }

func TestEveryTargetForwardsCorrectlyOnEthernet(t *testing.T) {
	testutil.RunInNetworkNamespace(t, func() { checkRun(t, true) })
}

func checkRun(t *testing.T, isEthernet bool) {
	results, err := Run(t.Context(), Options{
		Workload:  workload.Spec{Seed: 1, IPv4Prefixes: 10_000, IPv6Prefixes: 2_000},
		CoreCount: 1, Duration: 200 * time.Millisecond, RoundCount: 1, IsEthernet: isEthernet,
		TargetCommand: []string{os.Args[0], targetArgument},
		OnMeasurement: func(int, string, float64) {},
	})
	if err != nil {
		t.Fatal(err)
	}
	cases := benchmarkCases
	if isEthernet {
		cases = append(slices.Clone(cases), kernelCase)
	}
	for index, current := range cases {
		if result := results[index]; result.LostCount != 0 || result.WrongCount != 0 || (result.ChangesPerSecond > 0) != (current.changesPerSecond > 0) {
			t.Errorf("result is %+v", result)
		}
	}
}
