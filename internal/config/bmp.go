package config

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"
)

// MaximumStationCount limits BMP.Stations. Each costs memory, and a copy of every route.
const MaximumStationCount = 4

// BMP configures the BGP Monitoring Protocol (RFC 7854).
type BMP struct {
	Stations []Station `yaml:"stations,omitempty"`
}

// Station is a monitoring station, to which the active processor connects.
type Station struct {
	Address netip.AddrPort `yaml:"address"`
	// LocalAddress is the source of the connection. Without it, the kernel selects one.
	LocalAddress netip.Addr `yaml:"local_address,omitempty"`
	// Monitor defaults to PrePolicy.
	Monitor []RouteView `yaml:"monitor,omitempty,flow"`
}

// ListViews returns the views to report, in a fixed order.
func (s *Station) ListViews() []RouteView {
	if len(s.Monitor) == 0 {
		return []RouteView{PrePolicy}
	}
	return slices.DeleteFunc([]RouteView{PrePolicy, PostPolicy}, func(view RouteView) bool { return !slices.Contains(s.Monitor, view) })
}

// RouteView is a stage of the routes that a neighbor has sent.
type RouteView string

// The views: as received, and as accepted and changed by the import policy.
const (
	PrePolicy  RouteView = "pre-policy"
	PostPolicy RouteView = "post-policy"
)

// UnmarshalText implements encoding.TextUnmarshaler. It ignores letter case, and accepts "_" for "-".
func (v *RouteView) UnmarshalText(text []byte) error {
	*v = RouteView(strings.ReplaceAll(strings.ToLower(string(text)), "_", "-"))
	if *v != PrePolicy && *v != PostPolicy {
		return fmt.Errorf("%q is neither %s nor %s", text, PrePolicy, PostPolicy)
	}
	return nil
}

func (v *validator) checkBMP() {
	field, stations := path{"bmp", "stations"}, v.router.BMP.Stations
	if !v.require(len(stations) <= MaximumStationCount, field, "has %d stations, but the limit is %d", len(stations), MaximumStationCount) {
		return
	}
	for index, station := range stations {
		field, remote, local := field.With(index), station.Address.Addr(), station.LocalAddress
		if !v.checkEndpoint(field.With("address"), station.Address) {
			continue
		}
		v.require(!remote.IsUnspecified() && !remote.IsMulticast(), field.With("address"), "%s is not a unicast address", remote)
		isRepeated := slices.ContainsFunc(stations[:index], func(other Station) bool { return other.Address == station.Address })
		v.require(!isRepeated, field.With("address"), "another station has the address %s", station.Address)
		v.require(!local.IsValid() || local.Is4() == remote.Is4(), field.With("local_address"),
			"%s is not in the family of %s", local, remote)
	}
}
