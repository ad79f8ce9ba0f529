package rib

import (
	"nsfr/internal/route"
)

// SetLocalRoutes replaces the set of local routes.
func (r *RIB) SetLocalRoutes(routes []LocalRoute) (err error) {
	r.runBetweenPasses(func() {
		for _, table := range r.tables {
			if err = table.setLocalRoutes(routes); err != nil {
				return
			}
		}
	})
	return err
}

func (t *table) setLocalRoutes(routes []LocalRoute) error {
	routes, ids, err := resolvePrefixes(t, routes, func(local LocalRoute) route.Prefix { return local.Prefix })
	if err != nil {
		return err
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, id := range t.localIDs {
		t.setLocalRoute(id, LocalRoute{})
	}
	for position, id := range ids {
		t.setLocalRoute(id, routes[position])
	}
	t.localIDs = ids
	return nil
}

func (t *table) setLocalRoute(id uint32, local LocalRoute) {
	state := t.states.At(id)
	state.localPort = local.Port
	state.flags &^= flagOriginated
	if local.Originate {
		state.flags |= flagOriginated
	}
	t.markDirty(id)
}
