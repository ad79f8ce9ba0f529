package jobs

import (
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"time"
)

// costsPath is relative to the project's root, which is the working directory.
const costsPath = "test/jobs/costs.txt"

const costsHeader = "# Seconds, CPU seconds and name of each job. The flag -record updates this file.\n"

func readCosts(path string) (map[string]Cost, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	costs := map[string]Cost{}
	for lineIndex, line := range strings.Split(string(text), "\n") {
		if line = strings.TrimSpace(line); line == "" || line[0] == '#' {
			continue
		}
		var name string
		var seconds, cpuSeconds float64
		if _, err := fmt.Sscan(line, &seconds, &cpuSeconds, &name); err != nil {
			return nil, fmt.Errorf("%s:%d: expected seconds, CPU seconds and a name: %w", path, lineIndex+1, err)
		}
		costs[name] = Cost{Duration: convertSeconds(seconds), CPUTime: convertSeconds(cpuSeconds)}
	}
	return costs, nil
}

func convertSeconds(seconds float64) time.Duration {
	return time.Duration(seconds * float64(time.Second))
}

func writeCosts(path string, costs map[string]Cost) error {
	text := []byte(costsHeader)
	for _, name := range slices.Sorted(maps.Keys(costs)) {
		text = fmt.Appendf(text, "%.1f %.1f %s\n", costs[name].Duration.Seconds(), costs[name].CPUTime.Seconds(), name)
	}
	return os.WriteFile(path, text, 0o644)
}
