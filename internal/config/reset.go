package config

import (
	"errors"
	"net/netip"
	"reflect"
	"strings"

	"nsfr/internal/platform/yamlfile"
	"nsfr/internal/wire/route"
)

// FindNeighbor returns the neighbor with address, or nil.
func (r *Router) FindNeighbor(address netip.Addr) *Neighbor {
	for index := range r.Neighbors {
		if r.Neighbors[index].Address == address {
			return &r.Neighbors[index]
		}
	}
	return nil
}

// FindPort returns the port with name, or nil.
func (r *Router) FindPort(name string) *Port {
	for index := range r.Ports {
		if r.Ports[index].Name == name {
			return &r.Ports[index]
		}
	}
	return nil
}

// GetResetReason says why replacing the complete config before with after ends
// the session with address. It returns "" if the session is new or stays up.
func GetResetReason(before, after *Router, address netip.Addr) string {
	previous, next := before.FindNeighbor(address), after.FindNeighbor(address)
	if previous == nil {
		return ""
	}
	if next == nil {
		return "neighbor removed"
	}
	previousPort, nextPort := before.FindPort(previous.Port), after.FindPort(next.Port)
	if nextPort.Disabled && !previousPort.Disabled {
		return "port disabled"
	}
	var changed []string
	compare := func(name string, previousValue, nextValue any) {
		if previousValue != nextValue {
			changed = append(changed, name)
		}
	}
	compare("as", previous.AS, next.AS)
	compare("transport", previous.Transport, next.Transport)
	compare("families", route.NewFamilySet(previous.Families...), route.NewFamilySet(next.Families...))
	compare("hold_time", *previous.HoldTime, *next.HoldTime)
	compare("graceful_restart", *previous.GracefulRestart, *next.GracefulRestart)
	compare("route_reflector_client", *previous.RouteReflectorClient, *next.RouteReflectorClient)
	compare("ttl_security", *previous.TTLSecurity, *next.TTLSecurity)
	compare("password", previous.Password, next.Password)
	compare("port name", previous.Port, next.Port)
	compare("port card", previousPort.Card, nextPort.Card)
	for _, family := range previous.Families {
		compare("port "+family.String(), previousPort.GetLinkAddress(family), nextPort.GetLinkAddress(family))
	}
	if !previousPort.BFD.Disabled && !nextPort.BFD.Disabled {
		compare("BFD transport", previousPort.BFD.Transport, nextPort.BFD.Transport)
	}
	if previous.AS == before.AS {
		compare("cluster_id", before.BGP.ClusterID, after.BGP.ClusterID)
	}
	if len(changed) == 0 {
		return ""
	}
	return strings.Join(changed, ", ") + " changed"
}

// CheckCommit returns an error for each difference between two complete configs
// that a running router cannot apply.
func CheckCommit(before, after *Router) error {
	var differ differ
	differ.compareValues(path{"as"}, reflect.ValueOf(before.AS), reflect.ValueOf(after.AS))
	differ.compareValues(path{"router_id"}, reflect.ValueOf(before.RouterID), reflect.ValueOf(after.RouterID))
	var refusals []error
	for _, change := range append(differ.changes, CompareChassis(before.Chassis, after.Chassis)...) {
		refusals = append(refusals, yamlfile.Errorf(path{change.Path}, "a commit cannot change it from %q to %q", change.Before, change.After))
	}
	return errors.Join(refusals...)
}
