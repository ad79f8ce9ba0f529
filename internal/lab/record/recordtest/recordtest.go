// Package recordtest builds empty records for tests.
package recordtest

import (
	"testing"
	"time"

	"nsfr/internal/lab/record"
	"nsfr/internal/lab/topology"
	"nsfr/internal/lab/workload"
)

// start is 2026-01-01.
const start record.Time = 1_767_225_600_000_000

// GetTime returns the time that lies seconds after the start of every test record.
func GetTime(seconds float64) record.Time {
	return start.Add(time.Duration(seconds * float64(time.Second)).Round(time.Microsecond))
}

// New returns a record of 1,000 s without events, for the topology file in text.
func New(t testing.TB, text string) *record.Record {
	t.Helper()
	file, err := topology.Parse(t.Name(), []byte(text))
	if err != nil {
		t.Fatal(err)
	}
	return NewFromFile(t, file)
}

// NewFromFile is New for a parsed or generated topology file.
func NewFromFile(t testing.TB, file *topology.File) *record.Record {
	t.Helper()
	expanded, err := topology.Expand(file, topology.GetExamplePlacement(file))
	if err != nil {
		t.Fatal(err)
	}
	universe, err := workload.NewUniverse(expanded.Workload)
	if err != nil {
		t.Fatal(err)
	}
	return &record.Record{Version: record.Version, Name: t.Name(), Topology: expanded, Universe: universe, Machines: []int{0}, Start: start, End: GetTime(1000)}
}

// NewRecorder returns a recorder for one machine of the topology of empty.
func NewRecorder(empty *record.Record, machine int) *record.Recorder {
	return record.NewRecorder(empty.Name, empty.Topology, empty.Universe, machine)
}
