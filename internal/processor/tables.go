package processor

import (
	"fmt"
	"net/netip"
	"sync"

	"nsfr/internal/chassis/configstore"
	"nsfr/internal/config"
	"nsfr/internal/platform/buildinfo"
	"nsfr/internal/processor/replication"
	"nsfr/internal/processor/rib"
)

// tables is a RIB with the layout that it runs. A standby's tables become those
// of the epoch that it wins. The owner serializes the calls.
type tables struct {
	rib *rib.RIB
	// layout is nil before the first call of setLayout.
	layout    *layout
	routes    map[netip.Addr]*rib.Neighbor
	processor *processor
}

func (p *processor) newTables(options rib.Options) *tables {
	options.BuildID = buildinfo.GetBuildID()
	created := &tables{rib: rib.New(options), routes: map[netip.Addr]*rib.Neighbor{}, processor: p}
	p.latestRIB.Store(created.rib)
	return created
}

// setLayout applies next, except to the neighbors that it keeps, which it returns
// for reconfigureNeighbors.
func (t *tables) setLayout(next *layout, ports []rib.Port) (kept map[netip.Addr]*rib.Neighbor, err error) {
	if next.equals(t.layout) {
		t.rib.SetPorts(ports)
		return nil, nil
	}
	kept = map[netip.Addr]*rib.Neighbor{}
	for address, routes := range t.routes {
		if next.keepsNeighbor(t.layout, address) {
			kept[address] = routes
		} else {
			routes.Remove()
			delete(t.routes, address)
		}
	}
	t.layout = next
	t.rib.SetSettings(next.getRIBSettings())
	t.rib.SetPorts(ports)
	for index := range next.config.Neighbors {
		if configured := &next.config.Neighbors[index]; t.routes[configured.Address] == nil {
			t.routes[configured.Address] = t.rib.AddNeighbor(t.getRIBConfig(next, configured))
		}
	}
	if err := t.rib.SetLocalRoutes(listLocalRoutes(next.config.Routes, next.listPorts())); err != nil {
		return kept, fmt.Errorf("install the local routes: %w", err)
	}
	return kept, nil
}

func (t *tables) getRIBConfig(current *layout, configured *config.Neighbor) rib.NeighborConfig {
	result := current.getRIBConfig(configured)
	result.Logger = t.processor.logger.With("neighbor", configured.Address)
	result.OnLimitExceeded = func(cause error) {
		if a := t.processor.active.Load(); a != nil {
			if neighbor := a.getNeighbors()[configured.Address]; neighbor != nil {
				neighbor.peer.Fail(convertImportError(cause))
			}
		}
	}
	return result
}

// reconfigureNeighbors can take as long as evaluating a policy for every path.
func (t *tables) reconfigureNeighbors(current *layout, neighbors map[netip.Addr]*rib.Neighbor) {
	var changes sync.WaitGroup
	for address, routes := range neighbors {
		changes.Go(func() { routes.Reconfigure(t.getRIBConfig(current, current.config.FindNeighbor(address))) })
	}
	changes.Wait()
}

// The remaining methods implement replication.Tables.

func (t *tables) GetRIB() *rib.RIB { return t.rib }

func (t *tables) FindRoutes(neighbor netip.Addr) *rib.Neighbor { return t.routes[neighbor] }

func (t *tables) ApplyLayout(described replication.Layout) error {
	compiled, err := t.processor.compileConfig(configstore.Config{Entry: configstore.Entry{Revision: described.Revision}, Text: described.Text})
	if err != nil {
		return err
	}
	next := newLayout(compiled, described.PortIDs, described.Sources)
	kept, err := t.setLayout(next, described.Ports)
	t.reconfigureNeighbors(next, kept)
	return err
}
