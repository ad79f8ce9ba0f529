package rib

import (
	"slices"

	"nsfr/internal/wire/route"
)

// SetLocalRoutes replaces the set of local routes. Each replaces the IGP's route with its prefix.
func (tx *Transaction) SetLocalRoutes(routes []LocalRoute) error {
	routes = slices.Concat(tx.rib.editTopology(func(edited *topology) { edited.localRoutes = routes }).igp.listRoutes(), routes)
	tx.changesRules = true
	for _, table := range tx.rib.tables {
		if err := table.setLocalRoutes(routes); err != nil {
			return err
		}
	}
	return nil
}

func (t *table) setLocalRoutes(routes []LocalRoute) error {
	t.mutex.Lock()
	for _, id := range t.localIDs {
		t.setLocalRoute(id, LocalRoute{})
	}
	t.mutex.Unlock()
	t.localIDs = nil
	return visitPrefixes(t, routes, func(local *LocalRoute) route.Prefix { return local.Prefix }, func(id uint32, local *LocalRoute) {
		t.setLocalRoute(id, *local)
		t.localIDs = append(t.localIDs, id)
	})
}

func (t *table) setLocalRoute(id uint32, local LocalRoute) {
	state := t.states.At(id)
	state.localPort = local.Port
	state.flags &^= flagOriginated
	if local.Originate {
		state.flags |= flagOriginated
	}
	t.markOutdated(id)
	t.markDirty(id)
}
