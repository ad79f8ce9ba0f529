package checker

import (
	"fmt"
	"io"
	"slices"
	"strings"
)

// Outcome is the judgment of one promise.
type Outcome string

// The outcomes.
const (
	Held     Outcome = "held"
	Violated Outcome = "violated"
	// NotExercised means that the record has no observation that could have violated the promise.
	NotExercised Outcome = "not exercised"
)

// Verdict is the judgment of a promise or of a supporting check.
type Verdict struct {
	// Name is "P1" to "P5", "BFD", "Forwarding", "Advertisements", in a network with IS-IS "IGP" or, only
	// if violated, "Record".
	Name    string  `json:"name"`
	Title   string  `json:"title"`
	Outcome Outcome `json:"outcome"`
	// Summary states the measured values.
	Summary        string `json:"summary"`
	ViolationCount int    `json:"violation_count"`
	// Evidence describes the earliest violations.
	Evidence []string `json:"evidence,omitempty"`
}

// Result is the judgment of a record.
type Result struct {
	Verdicts []Verdict `json:"verdicts"`
	// Measurements holds the values that docs/checker.md lists.
	Measurements map[string]float64 `json:"measurements"`
	Takeovers    []Takeover         `json:"takeovers"`
	// Refusals lists the reasons for which routers refused graceful restart.
	Refusals []string `json:"refusals,omitempty"`
	// Notes lists how the lab differs from a real network.
	Notes []string `json:"notes,omitempty"`
	// Warnings lists what the record lacks, and the verdicts therefore do not cover.
	Warnings []string `json:"warnings,omitempty"`
	// Diagnosis helps to locate violations. No verdict depends on it.
	Diagnosis []string `json:"diagnosis,omitempty"`
}

// HasViolation reports whether any verdict is Violated.
func (r *Result) HasViolation() bool {
	return slices.ContainsFunc(r.Verdicts, func(verdict Verdict) bool { return verdict.Outcome == Violated })
}

// WriteText writes one line for each verdict, and the evidence of each violation.
func (r *Result) WriteText(writer io.Writer) error {
	var text strings.Builder
	for _, verdict := range r.Verdicts {
		outcome := string(verdict.Outcome)
		if verdict.Outcome == Violated {
			outcome = strings.ToUpper(outcome)
		}
		fmt.Fprintf(&text, "%-15s %-14s %s\n", verdict.Name, outcome, verdict.Summary)
		for _, evidence := range verdict.Evidence {
			fmt.Fprintf(&text, "    %s\n", evidence)
		}
		if omittedCount := verdict.ViolationCount - len(verdict.Evidence); omittedCount > 0 {
			fmt.Fprintf(&text, "    and %d more\n", omittedCount)
		}
	}
	for _, line := range r.Diagnosis {
		fmt.Fprintf(&text, "Diagnosis: %s\n", line)
	}
	for _, note := range r.Notes {
		fmt.Fprintf(&text, "Note: %s\n", note)
	}
	for _, warning := range r.Warnings {
		fmt.Fprintf(&text, "Warning: %s\n", warning)
	}
	_, err := io.WriteString(writer, text.String())
	return err
}
