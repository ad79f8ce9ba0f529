package rib

import (
	"math"

	"nsfr/internal/processor/rib/intern"
	"nsfr/internal/wire/bgp"
	"nsfr/internal/wire/route"
)

// A cell is the value of one path in a column: the index of its pathClass in
// the top 8 bits, and the ID of its attribute set below. 0 means no path.

func makeCell(classIndex uint8, setID uint32) uint32 {
	return uint32(classIndex)<<intern.IDBits | setID
}

func getClassIndex(cell uint32) uint8 {
	return uint8(cell >> intern.IDBits)
}

func getSetID(cell uint32) uint32 {
	return cell % (1 << intern.IDBits)
}

// pathClass is what selection knows of a path without reading its attributes.
// The zero value is the class of a rejected path.
type pathClass struct {
	preference        uint32
	port              route.PortID
	clusterListLength uint8
	flags             classFlags
}

type classFlags uint8

const (
	// classHasMED marks a MED above 0.
	classHasMED classFlags = 1 << iota
	classHasOriginator
	// classHasForeignAS marks an AS_PATH that does not start with the neighbor's AS.
	classHasForeignAS
	// classIsInexact marks a saturated preference or clusterListLength.
	classIsInexact
	// classHasSetPort marks a port that follows from the attribute set alone, and is not the neighbor's own.
	// A classTable has such a class without its port, which is in the set's setDetails.
	classHasSetPort
)

func (f classFlags) has(flag classFlags) bool {
	return f&flag != 0
}

// newPathClass returns the class of an accepted path from a neighbor in neighborAS.
func newPathClass(attributes *bgp.Attributes, port route.PortID, neighborAS uint32) pathClass {
	preference, isExact := makeRank(attributes).getPreference()
	clusterListLength := len(attributes.ClusterList) / 4
	class := pathClass{preference: preference, port: port, clusterListLength: uint8(min(clusterListLength, math.MaxUint8))}
	if attributes.MED != 0 {
		class.flags |= classHasMED
	}
	if attributes.Present.Has(bgp.AttributeOriginatorID) {
		class.flags |= classHasOriginator
	}
	if attributes.FirstAS != neighborAS {
		class.flags |= classHasForeignAS
	}
	if !isExact || clusterListLength > math.MaxUint8 {
		class.flags |= classIsInexact
	}
	return class
}

const (
	rejectedClassIndex = 0
	// overflowClassIndex stands for every class that does not fit the table.
	// Selection evaluates such a path again.
	overflowClassIndex = 1
	maxClassCount      = 256
)

// classTable numbers the classes of one Adj-RIB-In.
type classTable struct {
	classes []pathClass
	// preferences repeats the preference of each class, for loops without a bounds check.
	preferences [maxClassCount]uint32
	// flags is the union of the flags of all interned classes.
	flags classFlags
	// slots is a hash table of class indexes with linear probing.
	slots [2 * maxClassCount]uint8
}

func newClassTable() classTable {
	return classTable{
		classes:     []pathClass{overflowClassIndex: {preference: maxPreference}},
		preferences: [maxClassCount]uint32{overflowClassIndex: maxPreference},
	}
}

func (t *classTable) internClass(class pathClass) uint8 {
	if class.preference == 0 {
		return rejectedClassIndex
	}
	t.flags |= class.flags
	for hash := (class.preference + uint32(class.port)<<20 + uint32(class.flags)<<28) * 0x9e3779b1 >> 23; ; hash++ {
		slot := &t.slots[hash%uint32(len(t.slots))]
		switch {
		case t.classes[*slot] == class:
			return *slot
		case *slot != 0:
		case len(t.classes) == maxClassCount:
			return overflowClassIndex
		default:
			*slot = uint8(len(t.classes))
			t.classes, t.preferences[*slot] = append(t.classes, class), class.preference
			return *slot
		}
	}
}
