package record

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"nsfr/internal/lab/topology"
	"nsfr/internal/lab/workload"
)

// Load merges the machine records that lie at any depth under directories.
func Load(directories ...string) (*Record, error) {
	merged := &merger{Record: &Record{ArrivalEnds: map[int]Time{}}}
	for _, directory := range directories {
		err := filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
			if err != nil || entry.Name() != manifestName {
				return err
			}
			return merged.addMachine(filepath.Dir(path))
		})
		if err != nil {
			return nil, err
		}
	}
	if merged.Topology == nil {
		return nil, fmt.Errorf("directories %q contain no %s", directories, manifestName)
	}
	slices.Sort(merged.Machines)
	return merged.Record, merged.loadEvents()
}

// merger adds the records of machines to one Record.
type merger struct {
	*Record
	topologyDigest uint32
	machines       []savedMachine
}

type savedMachine struct {
	*manifest
	directory   string
	clockOffset time.Duration
}

func (m *merger) addMachine(directory string) error {
	path := filepath.Join(directory, manifestName)
	description, err := readManifest(path)
	if err == nil {
		err = m.checkCompatible(description)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	offset, uncertainty := combineClockSamples(description.Clock)
	start, end := description.Start.Add(offset), description.End.Add(offset)
	if m.Topology == nil {
		m.Start = start
		if err := m.loadTopology(description); err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
	}
	m.Machines = append(m.Machines, description.Machine)
	m.Start, m.End = min(m.Start, start), max(m.End, end)
	// Two machines can each be wrong by their uncertainty, in opposite directions.
	m.ClockUncertainty = max(m.ClockUncertainty, 2*uncertainty)
	m.machines = append(m.machines, savedMachine{description, directory, offset})
	return nil
}

func (m *merger) loadEvents() error {
	var readers errgroup.Group
	readers.SetLimit(runtime.GOMAXPROCS(0))
	parts := make([]*Record, len(m.machines))
	for index, machine := range m.machines {
		parts[index] = &Record{Topology: m.Topology, Universe: m.Universe}
		readers.Go(func() error { return machine.loadEvents(parts[index]) })
	}
	err := readers.Wait()
	for _, stream := range streams {
		stream.concatenate(m.Record, parts)
	}
	for _, machine := range m.machines {
		if end := machine.AbortedAt.Add(machine.clockOffset); machine.AbortedAt != 0 && end < m.End {
			m.truncate(end)
		}
		if machine.AbortedAt != 0 || machine.Failure != "" {
			m.Failure = errors.Join(m.Failure, fmt.Errorf("machine %d aborted the run: %s", machine.Machine, cmp.Or(machine.Failure, "no reason is recorded")))
		}
		if len(m.machines) > 1 {
			m.ArrivalEnds[machine.Machine] = machine.End.Add(machine.clockOffset - transitTime)
		}
	}
	return err
}

func (s savedMachine) loadEvents(destination *Record) error {
	var readers errgroup.Group
	for _, stream := range streamsByVersion[s.Version] {
		readers.Go(func() error { return stream.load(s.directory, destination, s.clockOffset) })
	}
	if err := readers.Wait(); err != nil {
		return err
	}
	if err := destination.xorPredictedChanges(s.ChurnHistories); err != nil {
		return fmt.Errorf("%s: %w", s.directory, err)
	}
	return nil
}

func (m *merger) loadTopology(description *manifest) (err error) {
	m.Version, m.Name, m.topologyDigest, m.Topology = description.Version, description.Name, description.TopologyDigest, &topology.Topology{}
	if err := json.Unmarshal(description.Topology, m.Topology); err != nil {
		return err
	}
	if m.AcceptedInvalidRoutes() { // Omitting them would shift the prefix indexes.
		m.Topology.Workload.KeepInvalidRoutes = true
	}
	if m.Universe, err = workload.NewUniverse(m.Topology.Workload); err == nil && m.Universe.Len() < description.PrefixCount {
		return fmt.Errorf("the workload has %d prefixes, and had %d during the run", m.Universe.Len(), description.PrefixCount)
	}
	return err
}

func readManifest(path string) (*manifest, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var header struct {
		Version int `json:"version"`
	}
	if err := json.Unmarshal(text, &header); err != nil {
		return nil, err
	}
	if streamsByVersion[header.Version] == nil {
		return nil, fmt.Errorf("record version is %d, and this binary reads versions 1 to %d", header.Version, Version)
	}
	description := &manifest{}
	return description, json.Unmarshal(text, description)
}

func (m *merger) checkCompatible(description *manifest) error {
	switch {
	case description.Machine != 0 && len(description.Clock) == 0:
		return fmt.Errorf("machine %d has no clock sample", description.Machine)
	case slices.Contains(m.Machines, description.Machine):
		return fmt.Errorf("machine %d has a second record", description.Machine)
	case m.Topology != nil && m.topologyDigest != description.TopologyDigest:
		return fmt.Errorf("topology of machine %d differs from that of machine %d", description.Machine, m.Machines[0])
	}
	return nil
}

// combineClockSamples returns the center and radius of the smallest interval
// that contains every sample, so that drift between them counts as uncertainty.
func combineClockSamples(samples []ClockSample) (offset, uncertainty time.Duration) {
	if len(samples) == 0 {
		return 0, 0
	}
	low, high := samples[0].Offset, samples[0].Offset
	for _, sample := range samples {
		low, high = min(low, sample.Offset-sample.Uncertainty), max(high, sample.Offset+sample.Uncertainty)
	}
	return (low + high) / 2, (high - low) / 2
}
