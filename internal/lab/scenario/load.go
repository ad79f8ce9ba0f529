package scenario

import (
	"cmp"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"nsfr/internal/lab/runner"
	"nsfr/internal/lab/topology"
	"nsfr/internal/platform/yamlfile"
)

// DefaultProbes holds the defaults of Scenario.Probes.
var DefaultProbes = runner.Probes{FlowCount: 16, Interval: 5 * time.Millisecond, SinglesPerSecond: 100}

const maxConfigWriterCount = 64

// Overrides replace settings of a scenario file. The zero value replaces none.
type Overrides struct {
	Seed *uint64
	// NonstopRouting applies unless the file sets the recovery mode.
	NonstopRouting *bool
	// Policy replaces that of Scenario.Carrier or Scenario.Backbone.
	Policy string
}

// Load reads a scenario file and checks it against its topology.
func Load(path string) (*Scenario, error) { return Overrides{}.Load(path) }

// Load reads a scenario file, applies the overrides and checks the result.
func (o Overrides) Load(path string) (*Scenario, error) {
	s := &Scenario{Name: strings.TrimSuffix(filepath.Base(path), filepath.Ext(path))}
	document, err := yamlfile.Load(path, s)
	if err != nil {
		return nil, err
	}
	switch {
	case o.Policy == "":
	case s.Carrier != nil:
		s.Carrier.Policy = o.Policy
	case s.Backbone != nil:
		s.Backbone.Policy = o.Policy
	default:
		return nil, fmt.Errorf("%s: policy %s applies only to a scenario with the key carrier or backbone", path, o.Policy)
	}
	if err := s.Complete(filepath.Dir(path)); err != nil {
		return nil, document.Locate(err)
	}
	s.Seed = *cmp.Or(o.Seed, &s.Seed)
	s.Topology.NonstopRouting = cmp.Or(s.Topology.NonstopRouting, o.NonstopRouting)
	return s, nil
}

// Complete fills in Topology, with the proxies that the steps need, and
// validates the scenario. Relative paths start at directory.
func (s *Scenario) Complete(directory string) error {
	if s.Name != filepath.Base(s.Name) {
		return yamlfile.Errorf(yamlfile.Path{"name"}, "%q is not usable as the name of a directory", s.Name)
	}
	if err := s.loadTopology(directory); err != nil {
		return err
	}
	network, err := topology.Expand(s.Topology, topology.GetExamplePlacement(s.Topology))
	if err != nil {
		return yamlfile.Errorf(yamlfile.Path{"topology"}, "%w", err)
	}
	s.Probes.FlowCount = cmp.Or(s.Probes.FlowCount, DefaultProbes.FlowCount)
	s.Probes.Interval = cmp.Or(s.Probes.Interval, DefaultProbes.Interval)
	s.Probes.SinglesPerSecond = cmp.Or(s.Probes.SinglesPerSecond, DefaultProbes.SinglesPerSecond)
	if err := s.validateTraffic(network); err != nil {
		return err
	}
	check := &validator{network: network, savedNames: map[string]bool{}}
	if err := check.validateSteps(yamlfile.Path{"steps"}, s.Steps, nil); err != nil {
		return err
	}
	s.peakChurnRate, s.faults = check.peakChurnRate, check.faults
	if err := s.Expect.validate(); err != nil {
		return yamlfile.Errorf(yamlfile.Path{"expect"}, "%w", err)
	}
	return s.Topology.Validate("topology")
}

func (s *Scenario) loadTopology(directory string) (err error) {
	isGiven := []bool{s.Topology != nil, s.TopologyFile != "", s.Carrier != nil, s.Backbone != nil}
	switch first := slices.Index(isGiven, true); {
	case first < 0 || slices.Contains(isGiven[first+1:], true):
		return yamlfile.Errorf(nil, "a scenario needs exactly one of topology, topology_file, carrier and backbone")
	case s.Topology != nil:
		if err := s.Topology.Validate("topology"); err != nil {
			return err
		}
	case s.TopologyFile != "":
		path := s.TopologyFile
		if !filepath.IsAbs(path) {
			path = filepath.Join(directory, path)
		}
		if s.Topology, err = topology.Load(path); err != nil {
			return yamlfile.Errorf(yamlfile.Path{"topology_file"}, "%s", err.Error())
		}
	case s.Carrier != nil:
		if s.Topology, err = s.Carrier.Generate(); err != nil {
			return yamlfile.Errorf(yamlfile.Path{"carrier"}, "%s", err.Error())
		}
	default:
		if s.Topology, err = s.Backbone.Generate(); err != nil {
			return yamlfile.Errorf(yamlfile.Path{"backbone"}, "%s", err.Error())
		}
	}
	s.Topology.NonstopRouting = cmp.Or(s.NonstopRouting, s.Topology.NonstopRouting)
	s.Topology.SilenceTimeout = cmp.Or(s.SilenceTimeout, s.Topology.SilenceTimeout)
	s.TopologyFile, s.Carrier, s.Backbone, s.NonstopRouting, s.SilenceTimeout = "", nil, nil, nil, 0
	return s.Topology.ResolvePaths(directory)
}

func (s *Scenario) validateTraffic(network *topology.Topology) error {
	probes, writers := s.Probes, s.ConfigWriters
	if probes.FlowCount < 0 || probes.SinglesPerSecond < 0 || probes.Interval < time.Millisecond {
		return yamlfile.Errorf(yamlfile.Path{"probes"}, "flows %d and singles_per_second %d must not be negative, nor interval %v below 1ms",
			probes.FlowCount, probes.SinglesPerSecond, probes.Interval)
	}
	if _, err := probes.Through.SelectRouters(network); err != nil {
		return yamlfile.Errorf(yamlfile.Path{"probes", "through"}, "%w", err)
	}
	if writers.Count < 0 || writers.Count > maxConfigWriterCount {
		return yamlfile.Errorf(yamlfile.Path{"config_writers", "count"}, "%d is outside 0 to %d", writers.Count, maxConfigWriterCount)
	}
	if _, err := writers.Target.SelectRouters(network); err != nil {
		return yamlfile.Errorf(yamlfile.Path{"config_writers", "target"}, "%w", err)
	}
	return nil
}
