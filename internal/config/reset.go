package config

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"
	"reflect"
	"slices"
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
	if next.Disabled != previous.Disabled {
		return getDisablingReason(next)
	}
	var changed []string
	nextSettings := after.listSessionSettings(next)
	for _, setting := range before.listSessionSettings(previous) {
		if slices.ContainsFunc(nextSettings, func(other sessionSetting) bool { return other.name == setting.name && other != setting }) {
			changed = append(changed, setting.name)
		}
	}
	if !previousPort.BFD.Disabled && !nextPort.BFD.Disabled && previousPort.BFD.Transport != nextPort.BFD.Transport {
		changed = append(changed, "BFD transport")
	}
	if len(changed) == 0 {
		return ""
	}
	return strings.Join(changed, ", ") + " changed"
}

// getDisablingReason returns "" for a neighbor that is being enabled, since it has no session.
func getDisablingReason(next *Neighbor) string {
	if next.Disabled {
		return "neighbor disabled"
	}
	return ""
}

// predictReset adds to GetResetReason the resets that the neighbor may cause. BIRD and FRR
// end a session on AdminDown, although RFC 5882 section 3.2 advises against it.
func predictReset(before, after *Router, address netip.Addr) string {
	reason, port := GetResetReason(before, after, address), before.FindNeighbor(address).Port
	if reason == "" && after.FindPort(port).BFD.Disabled && !before.FindPort(port).BFD.Disabled {
		return "BFD disabled, if the neighbor treats AdminDown as a failure"
	}
	return reason
}

// sessionSetting is a setting that a connection keeps until it ends.
type sessionSetting struct {
	name  string
	value any
}

func (r *Router) listSessionSettings(neighbor *Neighbor) []sessionSetting {
	port := r.FindPort(neighbor.Port)
	settings := []sessionSetting{
		{"as", neighbor.AS},
		{"local_as", cmp.Or(neighbor.LocalAS, r.AS)},
		{"role", neighbor.Role},
		{"require_role", IsEnabled(neighbor.RequireRole)},
		{"transport", neighbor.Transport},
		{"families", route.NewFamilySet(neighbor.Families...)},
		{"hold_time", *neighbor.HoldTime},
		{"graceful_restart", *neighbor.GracefulRestart},
		{"route_reflector_client", *neighbor.RouteReflectorClient},
		{"ttl_security", *neighbor.TTLSecurity},
		{"password", neighbor.Password},
		{"port name", neighbor.Port},
		{"port card", port.Card},
	}
	if neighbor.Disabled {
		settings = append(settings, sessionSetting{"disabled", true})
	}
	if port.IsEthernet() {
		settings = append(settings, sessionSetting{"interface device", port.Ethernet.Device})
	}
	for _, family := range slices.Sorted(slices.Values(neighbor.Families)) {
		settings = append(settings, sessionSetting{"port " + family.String(), port.GetLinkAddress(family)})
	}
	if neighbor.AS == r.AS {
		settings = append(settings, sessionSetting{"cluster_id", r.BGP.ClusterID})
	}
	return settings
}

// HashSessionSettings identifies the settings with which a neighbor of the complete config
// r connects. If two results differ, GetResetReason gives a reason for an enabled one.
// Both processors
// compute it, so another formula needs another version of the fabric protocol.
func (r *Router) HashSessionSettings(neighbor *Neighbor) uint64 {
	var text []byte
	for _, setting := range r.listSessionSettings(neighbor) {
		text = fmt.Appendf(text, "%s %q\n", setting.name, fmt.Sprint(setting.value))
	}
	hash := sha256.Sum256(text)
	return binary.BigEndian.Uint64(hash[:])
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
