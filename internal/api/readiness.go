package api

import "slices"

// HasUnprotectableSession reports whether the standby is synchronized, and the router
// has a session without graceful restart that no wait would protect.
func (r *Redundancy) HasUnprotectableSession() bool {
	return r.StandbySynchronized && slices.ContainsFunc(r.UnprotectedSessions, func(session UnprotectedSession) bool {
		return session.Reason == ReasonUnprotectable
	})
}
