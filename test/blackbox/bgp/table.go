//go:build blackbox

package bgp

import (
	"net/netip"

	"nsfr/test/blackbox/wire"
)

// Table is a speaker's Adj-RIB-In. A cause only describes a deletion, for a test's record.
type Table interface {
	DeleteRoute(prefix netip.Prefix, cause string)
	// MarkStale marks every route.
	MarkStale()
	// SweepFamily deletes the stale routes of family.
	SweepFamily(family uint16, cause string)
}

// MapTable is a Table for any prefixes.
type MapTable[Route any] struct {
	Routes        map[netip.Prefix]Route
	StalePrefixes map[netip.Prefix]bool
	onDelete      func(netip.Prefix, Route)
}

// NewMapTable returns an empty table, which calls onDelete for each route that it deletes.
func NewMapTable[Route any](onDelete func(netip.Prefix, Route)) *MapTable[Route] {
	return &MapTable[Route]{map[netip.Prefix]Route{}, map[netip.Prefix]bool{}, onDelete}
}

// SetRoute stores a route that is not stale.
func (t *MapTable[Route]) SetRoute(prefix netip.Prefix, route Route) {
	t.Routes[prefix] = route
	delete(t.StalePrefixes, prefix)
}

// DeleteRoute implements Table.
func (t *MapTable[Route]) DeleteRoute(prefix netip.Prefix, _ string) {
	if route, isPresent := t.Routes[prefix]; isPresent {
		t.onDelete(prefix, route)
	}
	delete(t.Routes, prefix)
	delete(t.StalePrefixes, prefix)
}

// MarkStale implements Table.
func (t *MapTable[Route]) MarkStale() {
	for prefix := range t.Routes {
		t.StalePrefixes[prefix] = true
	}
}

// SweepFamily implements Table.
func (t *MapTable[Route]) SweepFamily(family uint16, cause string) {
	for prefix := range t.StalePrefixes {
		if wire.GetFamily(prefix) == family {
			t.DeleteRoute(prefix, cause)
		}
	}
}

// Numbering assigns the indexes from 0 to Count-1 to the prefixes of a test.
type Numbering struct {
	Count     int
	GetIndex  func(netip.Prefix) int
	GetFamily func(index int) uint16
}

// IndexedTable is a Table for numbered prefixes, small enough for 60 speakers with 1M routes each. The zero Route is no route.
type IndexedTable[Route comparable] struct {
	Routes    []Route
	IsStale   []bool
	numbering Numbering
	onDelete  func(index int, cause string)
}

// NewIndexedTable returns an empty table, which calls onDelete before it deletes a route.
func NewIndexedTable[Route comparable](numbering Numbering, onDelete func(index int, cause string)) *IndexedTable[Route] {
	return &IndexedTable[Route]{make([]Route, numbering.Count), make([]bool, numbering.Count), numbering, onDelete}
}

// SetRoute stores a route that is not stale.
func (t *IndexedTable[Route]) SetRoute(index int, route Route) {
	t.Routes[index], t.IsStale[index] = route, false
}

// DeleteRoute implements Table.
func (t *IndexedTable[Route]) DeleteRoute(prefix netip.Prefix, cause string) {
	t.deleteIndex(t.numbering.GetIndex(prefix), cause)
}

func (t *IndexedTable[Route]) deleteIndex(index int, cause string) {
	var noRoute Route
	if t.Routes[index] != noRoute {
		t.onDelete(index, cause)
	}
	t.SetRoute(index, noRoute)
}

// MarkStale implements Table.
func (t *IndexedTable[Route]) MarkStale() {
	var noRoute Route
	for index, route := range t.Routes {
		t.IsStale[index] = route != noRoute
	}
}

// SweepFamily implements Table.
func (t *IndexedTable[Route]) SweepFamily(family uint16, cause string) {
	for index, isStale := range t.IsStale {
		if isStale && t.numbering.GetFamily(index) == family {
			t.deleteIndex(index, cause)
		}
	}
}
