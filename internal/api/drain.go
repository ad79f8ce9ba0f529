package api

import (
	"cmp"
	"fmt"
	"net/netip"

	"nsfr/internal/config"
)

// DrainedTarget is one element of the committed config's drain.
type DrainedTarget struct {
	// Name is "router", or "card", "port" or "neighbor" with its slot, name or address.
	Name string `json:"name"`
	// Ports lists those that carry its traffic.
	Ports []string `json:"ports"`
	// LoopbackNeighbor is set for such a target. Ports then lists all IS-IS links, since no counter tells its traffic from theirs.
	LoopbackNeighbor netip.Addr `json:"loopback_neighbor,omitzero"`
	// IsEvaluating is set while a commit, such as that of the drain, has yet to reach some routes.
	IsEvaluating bool `json:"evaluating,omitempty"`
}

// ListDrainedTargets returns the targets of drain, with their ports in router. With a nil router they have only names.
func ListDrainedTargets(drain config.Drain, router *config.Router) (targets []DrainedTarget) {
	router = cmp.Or(router, &config.Router{})
	addTarget := func(name string, covers func(*config.Port) bool) {
		target := DrainedTarget{Name: name, Ports: []string{}}
		for index := range router.Ports {
			if port := &router.Ports[index]; !port.IsLoopback && covers(port) {
				target.Ports = append(target.Ports, port.Name)
			}
		}
		targets = append(targets, target)
	}
	if drain.Router {
		addTarget("router", func(*config.Port) bool { return true })
	}
	for _, slot := range drain.Cards {
		addTarget(fmt.Sprint("card ", slot), config.Drain{Cards: []int{slot}}.CoversLink)
	}
	for _, name := range drain.Ports {
		addTarget("port "+name, config.Drain{Ports: []string{name}}.CoversLink)
	}
	for _, address := range drain.Neighbors {
		neighbor := router.FindNeighbor(address)
		addTarget("neighbor "+address.String(), func(port *config.Port) bool {
			if neighbor == nil {
				return false // It waits for an ID.
			} else if neighbor.IsLoopback() {
				return port.HasAdjacency()
			}
			// The traffic of a route server's clients is on the base port.
			return port.Name == neighbor.Port || !*neighbor.EnforceFirstAS && port.Name == router.FindPort(neighbor.Port).Ethernet.Interface
		})
		if neighbor != nil && neighbor.IsLoopback() {
			targets[len(targets)-1].LoopbackNeighbor = address
		}
	}
	return targets
}

func (r *CommitRequest) changesDrain() bool { return r.Drain != nil || r.Undrain != nil }

// keepsDrain reports whether committed has drains, and r is neither an exact rollback nor a merge that sets or removes the key.
func (r *CommitRequest) keepsDrain(committed *config.Router) bool {
	return !committed.Drain.IsZero() && !r.RestoreDrain && (!r.Merge || !config.HasDrainKey([]byte(r.Text)))
}

// planCandidate returns the text and the config that request asks for. The caller holds parseMutex.
func (h *processorHandler) planCandidate(
	request CommitRequest, candidateText []byte, committed Config, before *config.Router,
) ([]byte, *config.Router, error) {
	var text []byte
	var err error
	switch {
	case !request.changesDrain():
		var after *config.Router
		if text, after, err = h.parseCandidate(request, candidateText, before); err != nil || !request.keepsDrain(before) {
			return text, after, err
		}
		kept, err := config.KeepDrain(text, after, before)
		if kept == nil {
			return text, after, err
		}
		text = kept
	case request.Text != "" || request.RollbackTo != 0:
		return nil, nil, Errorf(ErrInvalid, "drain and undrain cannot be combined with text or rollback_to")
	case !committed.ConfirmDeadline.IsZero():
		return nil, nil, Errorf(ErrRefused, "revision %d is unconfirmed: confirm it or roll it back first", committed.Revision.Revision)
	default:
		added, removed := *cmp.Or(request.Drain, &config.Drain{}), *cmp.Or(request.Undrain, &config.Drain{})
		if err := cmp.Or(before.CheckDrainTargets(added), before.CheckDrainTargets(removed)); err != nil {
			return nil, nil, err
		}
		if text, err = config.ReplaceDrain([]byte(committed.Text), before.Drain.Change(added, removed)); err != nil {
			return nil, nil, err
		}
	}
	after, err := h.backend.ParseConfig(candidateName, text)
	return text, after, err
}
