package fib

import (
	"maps"
	"net/netip"
	"time"

	"nsfr/internal/wire/route"
)

// PathHistory is what a card has concluded from one BFD session. The directory
// keeps it for the card's next process, to which the session would look as if it had never been Up.
type PathHistory struct {
	// Remote is the neighbor's endpoint. The history applies to no session with another.
	Remote netip.AddrPort `json:"remote,omitzero"`
	// IsUp is set while the neighbor is expected to run the session, and it has not failed.
	IsUp bool `json:"up,omitempty"`
	// RestartDelay is set with IsUp if the session's timers are long. A new session gets that much more time to come Up.
	RestartDelay time.Duration `json:"restart_delay,omitempty"`
	// HasFailed is set until BFD is Up again, and IsLinkDown while a fault of the link keeps the path out of use.
	HasFailed  bool `json:"has_failed,omitempty"`
	IsLinkDown bool `json:"link_down,omitempty"`
	// HoldTime is the latest hold, and ReturnTime when the path last returned from a fault of the link.
	HoldTime   time.Duration `json:"hold_time,omitempty"`
	ReturnTime Deadline      `json:"return_time,omitzero"`
}

// PortHistory has the history of each BFD session of a port.
type PortHistory [route.FamilyCount]PathHistory

// IsEquivalent is equality, except for the transit times that each encoding adds to ReturnTime.
func (h PortHistory) IsEquivalent(other PortHistory) bool {
	for index := range h {
		if h[index].ReturnTime.Sub(other[index].ReturnTime.Time).Abs() < time.Second {
			h[index].ReturnTime = other[index].ReturnTime
		}
	}
	return h == other
}

// GetDownFamilies returns the families that a fault of the link keeps out of use.
// A family whose own session is neither Up nor failed depends on the other's.
func (h PortHistory) GetDownFamilies() (families route.FamilySet) {
	for family, history := range h {
		families[family] = history.IsLinkDown || !history.IsUp && !history.HasFailed && h[len(h)-1-family].IsLinkDown
	}
	return families
}

// setHistories applies Batch.Histories, and drops the histories of removed ports.
func (d *Directory) setHistories(changes map[route.PortID]PortHistory) {
	if d.Histories == nil && len(changes) > 0 {
		d.Histories = map[route.PortID]PortHistory{}
	}
	maps.Copy(d.Histories, changes)
	maps.DeleteFunc(d.Histories, func(id route.PortID, history PortHistory) bool { return d.Ports[id] == "" || history == PortHistory{} })
}
