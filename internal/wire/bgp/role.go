package bgp

import (
	"fmt"
	"slices"
	"strings"
)

// Role is what a speaker is to its neighbor (RFC 9234). The capability carries its value minus 1.
type Role uint16

// The roles.
const (
	NoRole Role = iota
	RoleProvider
	RoleRouteServer
	RoleRouteServerClient
	RoleCustomer
	RolePeer
	// roleConflict stands for several capabilities with different values.
	roleConflict Role = 1 << 9
)

var (
	roleNames    = [...]string{"none", "provider", "route-server", "route-server-client", "customer", "peer"}
	counterparts = [...]Role{NoRole, RoleCustomer, RoleRouteServerClient, RoleRouteServer, RoleProvider, RolePeer}
)

// GetCounterpart returns the role that the neighbor of a speaker with r must have.
func (r Role) GetCounterpart() Role { return counterparts[r] }

// IsUpstream reports whether the neighbor is a customer or a route server's client, and so may be sent any route.
func (r Role) IsUpstream() bool { return r == RoleProvider || r == RoleRouteServer }

// IsDownstream reports whether the neighbor is a provider or a route server.
func (r Role) IsDownstream() bool { return r == RoleCustomer || r == RoleRouteServerClient }

// String returns a name such as "route-server".
func (r Role) String() string {
	switch {
	case int(r) < len(roleNames):
		return roleNames[r]
	case r == roleConflict:
		return "several different roles"
	default:
		return fmt.Sprintf("unassigned value %d", r-1)
	}
}

// MarshalText implements encoding.TextMarshaler. An unassigned value becomes that of NoRole.
func (r Role) MarshalText() ([]byte, error) {
	if int(r) >= len(roleNames) {
		r = NoRole
	}
	return []byte(r.String()), nil
}

// UnmarshalText implements encoding.TextUnmarshaler and ignores letter case.
func (r *Role) UnmarshalText(text []byte) error {
	index := slices.Index(roleNames[:], strings.ReplaceAll(strings.ToLower(string(text)), "_", "-"))
	if index < 0 {
		return fmt.Errorf("%q is not provider, customer, peer, route-server or route-server-client", text)
	}
	*r = Role(index)
	return nil
}

// merge adds the value of one more capability (RFC 9234 section 4.2).
func (r Role) merge(value byte) Role {
	if received := Role(value) + 1; r == NoRole || r == received {
		return received
	}
	return roleConflict
}
