package runner

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"time"

	"nsfr/internal/config"
	"nsfr/internal/lab/topology"
	"nsfr/internal/platform/yamlfile"
)

// ConfigChange is an edit of a router's committed config.
type ConfigChange struct {
	// PrefixLists and Policies are added, or replace those of the same name.
	PrefixLists  map[string]config.PrefixList `yaml:"prefix_lists,omitempty"`
	Policies     map[string]config.Policy     `yaml:"policies,omitempty"`
	AddRoutes    []topology.RouteSpec         `yaml:"add_routes,omitempty"`
	RemoveRoutes []netip.Prefix               `yaml:"remove_routes,omitempty"`
	Sessions     []SessionChange              `yaml:"sessions,omitempty"`
	// Overload sets or clears the overload bit of IS-IS.
	Overload *bool `yaml:"overload,omitempty"`
}

// SessionChange edits the ports that Ports selects, and their sessions.
type SessionChange struct {
	Ports string `yaml:"ports"`
	// Removed deletes the port and its neighbor. False adds them again, as in the topology.
	Removed     *bool         `yaml:"removed,omitempty"`
	Disabled    *bool         `yaml:"disabled,omitempty"`
	BFDInterval time.Duration `yaml:"bfd_interval,omitempty"`
	// Metric replaces that of an IS-IS link, in the direction away from the router.
	Metric uint32 `yaml:"metric,omitempty"`
	// Peering replaces the settings that it names.
	config.Peering `yaml:",inline"`
}

func init() {
	registerFaults(FaultKind{
		Name: "commit", Target: RouterTarget, Summary: "commit a config change, with retries until it is acknowledged",
		validate: func(fault Fault, router *topology.Router) error {
			_, err := fault.Config.apply(router, router.Config)
			return err
		},
		inject: func(ctx context.Context, i *injection) error {
			return i.router.CommitChange(ctx, i.Config, cmp.Or(i.Duration, commitTimeout))
		},
	})
}

// apply returns an edited copy of current, which is a config of router.
func (c ConfigChange) apply(router *topology.Router, current *config.Router) (*config.Router, error) {
	edited := *current
	edited.Ports, edited.Neighbors = slices.Clone(current.Ports), slices.Clone(current.Neighbors)
	edited.PrefixLists, edited.Policies = mergeMaps(current.PrefixLists, c.PrefixLists), mergeMaps(current.Policies, c.Policies)
	edited.Routes = slices.DeleteFunc(slices.Clone(current.Routes), func(existing config.Route) bool {
		return slices.Contains(c.RemoveRoutes, existing.Prefix)
	})
	edited.ISIS.Overload = *cmp.Or(c.Overload, &current.ISIS.Overload)
	for _, spec := range c.AddRoutes {
		added, err := spec.Resolve(router.Config)
		if err != nil {
			return nil, err
		}
		edited.Routes = append(edited.Routes, added)
	}
	for _, change := range c.Sessions {
		ports, err := Target("/" + change.Ports).SelectPorts(router)
		for _, port := range ports {
			err = cmp.Or(err, change.validate(port), change.apply(&edited, router, port.Name))
		}
		if err != nil {
			return nil, err
		}
	}
	return &edited, topology.CheckModeled(&edited)
}

func (c SessionChange) validate(port Port) error {
	switch kind := port.getKind(); {
	case c.Metric != 0 && kind != topology.Circuit:
		return fmt.Errorf("metric does not apply to %s, which runs no IS-IS", port.Name)
	case (c.Disabled != nil || c.BFDInterval != 0) && !kind.HasPort():
		return fmt.Errorf("disabled and bfd_interval do not apply to %s, which has no port", port.Name)
	}
	return nil
}

func (c SessionChange) apply(edited *config.Router, router *topology.Router, portName string) error {
	original := router.Config
	isPort := func(port config.Port) bool { return port.Name == portName }
	isNeighbor := func(neighbor config.Neighbor) bool {
		return router.GetSessionName(neighbor.Port, neighbor.Address) == portName
	}
	if c.Removed != nil {
		edited.Ports, edited.Neighbors = slices.DeleteFunc(edited.Ports, isPort), slices.DeleteFunc(edited.Neighbors, isNeighbor)
		if *c.Removed {
			return nil
		}
		if index := slices.IndexFunc(original.Ports, isPort); index >= 0 {
			edited.Ports = append(edited.Ports, original.Ports[index])
		}
		if index := slices.IndexFunc(original.Neighbors, isNeighbor); index >= 0 {
			edited.Neighbors = append(edited.Neighbors, original.Neighbors[index])
		}
	}
	if index := slices.IndexFunc(edited.Ports, isPort); index >= 0 {
		c.applyToPort(&edited.Ports[index])
	}
	if index := slices.IndexFunc(edited.Neighbors, isNeighbor); index >= 0 {
		return c.applyToNeighbor(&edited.Neighbors[index], portName)
	}
	return nil
}

func (c SessionChange) applyToPort(port *config.Port) {
	port.BFD.Interval = cmp.Or(c.BFDInterval, port.BFD.Interval)
	port.Disabled = *cmp.Or(c.Disabled, &port.Disabled)
	if c.Metric != 0 {
		port.ISIS = &config.Circuit{Metric: c.Metric}
	}
}

func (c SessionChange) applyToNeighbor(neighbor *config.Neighbor, portName string) error {
	var merged config.Peering
	for _, layer := range []config.Peering{neighbor.Peering, c.Peering} {
		text, err := yamlfile.Marshal(layer)
		if err != nil {
			return err
		}
		if _, err := yamlfile.Decode("session "+portName, text, &merged); err != nil {
			return err
		}
	}
	neighbor.Peering = merged
	return nil
}

func mergeMaps[V any](base, replacements map[string]V) map[string]V {
	merged := map[string]V{}
	maps.Copy(merged, base)
	maps.Copy(merged, replacements)
	return merged
}
