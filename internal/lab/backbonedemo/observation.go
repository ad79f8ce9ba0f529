package backbonedemo

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"nsfr/internal/api"
	"nsfr/internal/platform/wait"
)

const (
	// convergenceTimeout is a time limit that only a failure exceeds.
	convergenceTimeout = 90 * time.Second
	// observationInterval is also how long the network must be unchanged to count as converged.
	observationInterval = time.Second
)

// observation is the state of a converged network. The maps of strings hold a version of each item.
type observation struct {
	statuses map[*router]api.Redundancy
	// connections has the BGP connections as its keys, adjacencies the names of the links, and lsps the LSP IDs.
	connections, adjacencies, lsps map[string]string
	// packetCounts holds the packets that have been sent on each link.
	packetCounts map[string]uint64
}

// countChanges returns how many items of before are missing or different in after.
func countChanges(before, after map[string]string) (count int) {
	for key, version := range before {
		if current, exists := after[key]; !exists || current != version {
			count++
		}
	}
	return count
}

// waitForConvergence returns the second of two consecutive observations that succeed and agree.
func (n *Network) waitForConvergence(ctx context.Context) (latest *observation, err error) {
	ctx, cancel := context.WithTimeoutCause(ctx, convergenceTimeout, fmt.Errorf("no convergence within %s", convergenceTimeout))
	defer cancel()
	err = wait.Poll(ctx, observationInterval, func() (err error) {
		previous := latest
		if latest, err = n.observe(ctx); err != nil {
			return err
		}
		if previous == nil || !maps.Equal(previous.connections, latest.connections) ||
			!maps.Equal(previous.adjacencies, latest.adjacencies) || !maps.Equal(previous.lsps, latest.lsps) {
			return errors.New("sessions, adjacencies or LSPs are still changing")
		}
		return nil
	})
	return latest, err
}

// observe fails unless every router is ready, has all its sessions, and advertises exactly the links that are not cut.
func (n *Network) observe(ctx context.Context) (*observation, error) {
	o := &observation{
		statuses: map[*router]api.Redundancy{}, packetCounts: map[string]uint64{},
		connections: map[string]string{}, adjacencies: map[string]string{}, lsps: map[string]string{},
	}
	for _, r := range n.routers {
		linkCount := 0
		for _, current := range n.links {
			if !current.isCut && slices.Contains(current.ends[:], r) {
				linkCount++
			}
		}
		var err error
		if o.statuses[r], err = r.GetReadyStatus(ctx); err == nil {
			err = errors.Join(o.addSessions(ctx, r), o.addCards(ctx, r), o.addLSPs(ctx, r, linkCount))
		}
		if err != nil {
			return nil, fmt.Errorf("%s: %w", r.Name, err)
		}
	}
	if len(o.connections) != len(n.links) {
		return nil, fmt.Errorf("the kernel has %d BGP connections, expected %d", len(o.connections), len(n.links))
	}
	return o, nil
}

func (o *observation) addSessions(ctx context.Context, r *router) error {
	summary, err := r.Client.GetBGPSummary(ctx)
	if err != nil {
		return err
	}
	for _, neighbor := range summary.Neighbors {
		if neighbor.State != api.StateEstablished {
			return fmt.Errorf("the session with %s is in state %s", neighbor.Description, neighbor.State)
		}
	}
	connections, err := r.Namespace.ListBGPConnections()
	for _, connection := range connections {
		o.connections[connection] = r.Name
	}
	return err
}

func (o *observation) addCards(ctx context.Context, r *router) error {
	for slot := range cardCount {
		card, err := r.Client.GetCardStatus(ctx, slot)
		if err != nil {
			return err
		}
		for _, adjacency := range card.ISISAdjacencies {
			linkName, _, _ := strings.Cut(adjacency.Port, "/")
			o.adjacencies[linkName] += fmt.Sprintln(r.Name, adjacency.State, adjacency.UpCount)
		}
		for _, port := range card.Ports {
			o.packetCounts[port.Interface] += port.SentPacketCount
		}
	}
	return nil
}

func (o *observation) addLSPs(ctx context.Context, r *router, linkCount int) error {
	database, err := r.Client.GetOwnLSPs(ctx)
	if err != nil {
		return err
	}
	neighborCount := 0
	for _, lsp := range database.LSPs {
		if lsp.Overload {
			return fmt.Errorf("LSP %s has the overload bit", lsp.ID)
		}
		neighborCount += len(lsp.Neighbors)
		o.lsps[lsp.ID] = fmt.Sprint(lsp.Sequence, lsp.Checksum)
	}
	if neighborCount != linkCount {
		return fmt.Errorf("IS-IS advertises %d neighbors, expected %d", neighborCount, linkCount)
	}
	return nil
}
