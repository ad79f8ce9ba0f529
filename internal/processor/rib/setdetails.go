package rib

import (
	"slices"

	"nsfr/internal/processor/rib/bitset"
	"nsfr/internal/processor/rib/hotloop"
	"nsfr/internal/processor/rib/paged"
	"nsfr/internal/processor/rib/pathclass"
	"nsfr/internal/wire/route"
)

// setDetails is what the paths of one attribute set share, and has too many values for their class: a reflector
// sends the routes of hundreds of exits, and a route server those of as many members. A flag of the class tells
// whether a field is valid. The sets of an ordinary external neighbor have none, and its array stays empty.
type setDetails struct {
	originatorID uint32
	port         route.PortID
	_            uint16
}

// usedPorts lists the ports that the classes and sets of one Adj-RIB-In name under its current rules.
type usedPorts struct {
	// list only grows, so that a view can share it.
	list []route.PortID
	all  bitset.Set
	// inClasses holds those that outlast every set.
	inClasses     bitset.Set
	attachedCount int
}

func (u *usedPorts) add(port route.PortID) {
	if port != route.NoPort && !u.all.Has(uint32(port)) {
		u.all.Add(uint32(port))
		u.list = append(u.list, port)
		u.attachedCount += hotloop.CountTrue(port.IsDynamic())
	}
}

// storeDetails moves to the set what class, an exact one, leaves to it, and returns the rest.
// It does not repeat a store, because selection may be reading the element.
func (in *adjRIBIn) storeDetails(setID uint32, class pathclass.Class, originatorID uint32) pathclass.Class {
	in.addUsedPort(class)
	if !class.Flags.Has(pathclass.HasOriginator | pathclass.HasSetPort) {
		return class
	}
	in.details.Grow(int(setID) + 1)
	details := in.details.At(setID)
	if class.Flags.Has(pathclass.HasOriginator) && details.originatorID != originatorID {
		details.originatorID = originatorID
	}
	if class.Flags.Has(pathclass.HasSetPort) {
		if details.port != class.Port {
			details.port = class.Port
		}
		class.Port = route.NoPort
	}
	return class
}

func (in *adjRIBIn) addUsedPort(class pathclass.Class) {
	in.ports.add(class.Port)
	if !class.Flags.Has(pathclass.HasSetPort) {
		in.ports.inClasses.Add(uint32(class.Port))
	}
}

// copyDetails provides for a path that moves from the set of cell to an equal one, which no accepted path may have had so far.
func (in *adjRIBIn) copyDetails(evaluator *pathEvaluator, id, cell, setID uint32) {
	if in.details.Len() == 0 || in.unclassified.Has(id) {
		return
	}
	class, originatorID := evaluator.getExactClass(&in.view, id, cell), uint32(0)
	if class.Flags.Has(pathclass.HasOriginator) {
		originatorID = in.details.At(pathclass.GetSetID(cell)).originatorID
	}
	in.storeDetails(setID, class, originatorID)
}

// compactDetails follows a compaction of the sets. It returns the previous array, which views may still read.
func (in *adjRIBIn) compactDetails(isLive []bool) (previous paged.Array[setDetails]) {
	previous, in.details = in.details, paged.NewArray[setDetails](&in.table.rib.pool, 0)
	in.ports = usedPorts{inClasses: in.ports.inClasses}
	for port := range in.ports.inClasses.All() {
		in.ports.add(route.PortID(port))
	}
	for setID := range uint32(min(previous.Len(), len(isLive))) {
		if isLive[setID] {
			in.details.Grow(int(setID) + 1)
			*in.details.At(setID) = *previous.At(setID)
			in.ports.add(previous.At(setID).port)
		}
	}
	return previous
}

// getClass returns the class of cell with its port. That of pathclass.OverflowIndex has none.
func (v *adjRIBInView) getClass(cell uint32) pathclass.Class {
	class := v.classes[pathclass.GetIndex(cell)]
	if class.Flags.Has(pathclass.HasSetPort) {
		class.Port = v.details.At(pathclass.GetSetID(cell)).port
	}
	return class
}

// hasThirdPartyPort reports whether a path may lead elsewhere than to the neighbor itself.
func (v *adjRIBInView) hasThirdPartyPort() bool {
	return slices.ContainsFunc(v.ports, func(port route.PortID) bool { return port != v.rules.port })
}
