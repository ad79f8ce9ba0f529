package scenario

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"nsfr/internal/lab/checker"
	"nsfr/internal/lab/runner"
)

// Expectation is what a scenario requires of the checker's result. No verdict
// may be a violation unless Violated names some or Tolerated names it.
type Expectation struct {
	// Held names the verdicts that the run must exercise and hold.
	Held []string `yaml:"held,omitempty"`
	// Violated names the verdicts that a deliberately broken router must violate.
	Violated []string `yaml:"violated,omitempty"`
	// Tolerated names the verdicts that may have any outcome, as when a scenario starves the routers of CPU time.
	Tolerated    []string         `yaml:"tolerated,omitempty"`
	Measurements map[string]Range `yaml:"measurements,omitempty"`
}

// Range bounds a measurement. Both limits are inclusive.
type Range struct {
	Minimum *float64 `yaml:"min,omitempty"`
	Maximum *float64 `yaml:"max,omitempty"`
	// Mode, unless empty, is the only recovery mode in which the limits apply.
	Mode Mode `yaml:"mode,omitempty"`
}

func (e Expectation) validate() error {
	for _, name := range slices.Concat(e.Held, e.Violated, e.Tolerated) {
		if !containsName(checker.VerdictNames, name) {
			return fmt.Errorf("verdict %q is not one of %s", name, strings.Join(checker.VerdictNames, ", "))
		}
	}
	measurementNames := slices.Sorted(slices.Values(slices.Concat(checker.MeasurementNames, runner.MeasurementNames)))
	for _, name := range slices.Sorted(maps.Keys(e.Measurements)) {
		if !slices.Contains(measurementNames, name) {
			return fmt.Errorf("measurement %q is not one of %s", name, strings.Join(measurementNames, ", "))
		}
	}
	for _, name := range e.Held {
		if containsName(slices.Concat(e.Violated, e.Tolerated), name) {
			return fmt.Errorf("%s is in held, and also in violated or tolerated", name)
		}
	}
	return nil
}

// Check returns an error for each way in which result, of a run with or without nonstop routing, departs from the expectation.
func (e Expectation) Check(result *checker.Result, hasNonstopRouting bool) error {
	failures := []error{checkOutcomes(result, e.Held, checker.Held), checkOutcomes(result, e.Violated, checker.Violated)}
	for _, verdict := range result.Verdicts {
		if verdict.Outcome == checker.Violated && len(e.Violated) == 0 && !containsName(slices.Concat(e.Held, e.Tolerated), verdict.Name) {
			failures = append(failures, fmt.Errorf("%s is violated", verdict.Name))
		}
	}
	for _, name := range slices.Sorted(maps.Keys(e.Measurements)) {
		limits := e.Measurements[name]
		switch value, exists := result.Measurements[name]; {
		case !limits.Mode.includes(hasNonstopRouting):
		case !exists:
			failures = append(failures, fmt.Errorf("measurement %q is not one of %v", name, slices.Sorted(maps.Keys(result.Measurements))))
		case limits.Minimum != nil && value < *limits.Minimum:
			failures = append(failures, fmt.Errorf("%s is %g, expected at least %g", name, value, *limits.Minimum))
		case limits.Maximum != nil && value > *limits.Maximum:
			failures = append(failures, fmt.Errorf("%s is %g, expected at most %g", name, value, *limits.Maximum))
		}
	}
	return errors.Join(failures...)
}

func checkOutcomes(result *checker.Result, names []string, expected checker.Outcome) (err error) {
	for _, name := range names {
		index := slices.IndexFunc(result.Verdicts, func(verdict checker.Verdict) bool { return strings.EqualFold(verdict.Name, name) })
		if index < 0 {
			err = errors.Join(err, fmt.Errorf("the checker has no verdict %q", name))
		} else if outcome := result.Verdicts[index].Outcome; outcome != expected {
			err = errors.Join(err, fmt.Errorf("%s is %s, expected %s", name, outcome, expected))
		}
	}
	return err
}

func containsName(names []string, name string) bool {
	return slices.ContainsFunc(names, func(candidate string) bool { return strings.EqualFold(candidate, name) })
}
