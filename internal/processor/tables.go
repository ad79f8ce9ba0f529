package processor

import (
	"fmt"
	"net/netip"

	"nsfr/internal/chassis/configstore"
	"nsfr/internal/config"
	"nsfr/internal/platform/buildinfo"
	"nsfr/internal/platform/memory"
	"nsfr/internal/platform/scheduling"
	"nsfr/internal/processor/replication"
	"nsfr/internal/processor/rib"
	"nsfr/internal/processor/rpki"
)

// tables is a RIB with the layout that it runs. A standby's tables become those
// of the epoch that it wins. The owner serializes the calls.
type tables struct {
	rib *rib.RIB
	// layout is nil before the first call of setLayout.
	layout    *layout
	routes    map[netip.Addr]*rib.Neighbor
	processor *processor
	// earlierLayouts is empty on an active processor. An element is nil for a revision that cannot be read.
	earlierLayouts map[uint64]*layout
}

func (p *processor) newTables(options rib.Options) *tables {
	options.BuildID, options.MemoryBytes, options.IsMachineShared = buildinfo.GetBuildID(), memory.GetLimit(), scheduling.IsMachineShared()
	created := &tables{rib: rib.New(options), routes: map[netip.Addr]*rib.Neighbor{}, processor: p, earlierLayouts: map[uint64]*layout{}}
	p.latestRIB.Store(created.rib)
	p.rpki.Attach(created.rib.SetRecords)
	return created
}

// setLayout applies next as one step. The RIB evaluates its policies in the background.
func (t *tables) setLayout(next *layout, ports []rib.Port) (err error) {
	if next.equals(t.layout) {
		t.rib.SetPorts(ports)
		return nil
	}
	localRoutes := listLocalRoutes(next.listRoutes(), next.listPorts())
	t.processor.rpki.Configure(next.config.RPKI.Caches, func(records *rpki.Table) {
		t.rib.Commit(func(tx *rib.Transaction) {
			tx.SetRecords(records)
			t.editRules(tx, next, ports)
			err = tx.SetLocalRoutes(localRoutes)
		})
	})
	if t.layout != nil && t.rib.IsStandby() {
		t.earlierLayouts[t.layout.config.revision] = t.layout
	}
	t.layout = next
	t.rib.SetRevision(next.config.revision)
	if err != nil {
		return fmt.Errorf("install the local routes: %w", err)
	}
	return nil
}

// editRules gives tx the settings, ports and neighbors of next.
func (t *tables) editRules(tx *rib.Transaction, next *layout, ports []rib.Port) {
	for address, routes := range t.routes {
		if !next.keepsNeighbor(t.layout, address) {
			tx.RemoveNeighbor(routes)
			delete(t.routes, address)
		}
	}
	tx.SetSettings(next.getRIBSettings())
	tx.SetPorts(ports)
	for index := range next.config.Neighbors {
		if configured := t.getRIBConfig(next, &next.config.Neighbors[index]); t.routes[configured.Address] == nil {
			t.routes[configured.Address] = tx.AddNeighbor(configured)
		} else {
			tx.Reconfigure(t.routes[configured.Address], configured)
		}
	}
}

func (t *tables) getRIBConfig(current *layout, configured *config.Neighbor) rib.NeighborConfig {
	result := current.getRIBConfig(configured)
	result.Logger = t.processor.logger.With("neighbor", configured.Address)
	result.OnLimitExceeded = func(cause error) {
		if a := t.processor.waitForTakeover(); a != nil {
			if neighbor := a.getNeighbors()[configured.Address]; neighbor != nil {
				neighbor.peer.Fail(convertImportError(cause))
			}
		}
	}
	return result
}

// waitForTakeover returns p.active. The sessions of a successor import before startActive has set it.
func (p *processor) waitForTakeover() *active {
	if a := p.active.Load(); a != nil {
		return a
	}
	p.configMutex.Lock()
	defer p.configMutex.Unlock()
	return p.active.Load()
}

// The remaining methods implement replication.Tables.

func (t *tables) GetRIB() *rib.RIB { return t.rib }

func (t *tables) FindRoutes(neighbor netip.Addr) *rib.Neighbor { return t.routes[neighbor] }

func (t *tables) ApplyLayout(described replication.Layout) error {
	compiled, err := t.processor.compileConfig(configstore.Config{Entry: configstore.Entry{Revision: described.Revision}, Text: described.Text})
	if err != nil {
		return err
	}
	return t.setLayout(newLayout(compiled, described.PortIDs, described.Sources), described.Ports)
}
