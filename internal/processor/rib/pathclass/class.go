// Package pathclass defines the 32 bits in which an Adj-RIB-In stores a path.
//
// A cell is the value of one path in a column: the index of its Class in the top 8 bits, and the ID of its attribute set
// below. 0 means no path. Each Adj-RIB-In numbers its classes in a Table, which the locks of that Adj-RIB-In guard.
package pathclass

import (
	"nsfr/internal/processor/rib/intern"
	"nsfr/internal/wire/route"
)

// MakeCell returns the cell of a path.
func MakeCell(classIndex uint8, setID uint32) uint32 {
	return uint32(classIndex)<<intern.IDBits | setID
}

// GetIndex returns the index of the cell's class in its Table.
func GetIndex(cell uint32) uint8 {
	return uint8(cell >> intern.IDBits)
}

// GetSetID returns the ID of the cell's attribute set.
func GetSetID(cell uint32) uint32 {
	return cell % (1 << intern.IDBits)
}

// Class is what selection knows of a path without reading its attributes.
// The zero value is the class of a rejected path.
type Class struct {
	Preference        uint32
	Port              route.PortID
	ClusterListLength uint8
	Flags             Flags
}

// MaxPreference is the highest Class.Preference.
const MaxPreference = 1<<31 - 1

// Flags tell which further values of a path the decision process may need.
type Flags uint8

const (
	// HasMED marks a MED above 0.
	HasMED Flags = 1 << iota
	// HasOriginator marks an ORIGINATOR_ID.
	HasOriginator
	// HasForeignAS marks an AS_PATH that does not start with the neighbor's AS.
	HasForeignAS
	// IsInexact marks a saturated Preference or ClusterListLength.
	IsInexact
	// HasSetPort marks a port that follows from the attribute set alone, and is not the neighbor's own.
	// A Table has such a class without its port, which the Adj-RIB-In stores with the set.
	HasSetPort
)

// Has reports whether any bit of flag is set.
func (f Flags) Has(flag Flags) bool {
	return f&flag != 0
}

// The reserved class indexes, and the number of all.
const (
	RejectedIndex = 0
	// OverflowIndex stands for every class that does not fit the table.
	// Selection evaluates such a path again.
	OverflowIndex = 1
	MaxCount      = 256
)

// Table numbers the classes of one Adj-RIB-In.
type Table struct {
	Classes []Class
	// Preferences repeats the preference of each class, for loops without a bounds check.
	Preferences [MaxCount]uint32
	// Flags is the union of the flags of all interned classes.
	Flags Flags
	// slots is a hash table of class indexes with linear probing.
	slots [2 * MaxCount]uint8
}

// NewTable returns a table that has only RejectedIndex and OverflowIndex.
func NewTable() Table {
	return Table{
		Classes:     []Class{OverflowIndex: {Preference: MaxPreference}},
		Preferences: [MaxCount]uint32{OverflowIndex: MaxPreference},
	}
}

// Intern returns the index of class, which it adds if it is new and fits.
func (t *Table) Intern(class Class) uint8 {
	if class.Preference == 0 {
		return RejectedIndex
	}
	t.Flags |= class.Flags
	for hash := (class.Preference + uint32(class.Port)<<20 + uint32(class.Flags)<<28) * 0x9e3779b1 >> 23; ; hash++ {
		slot := &t.slots[hash%uint32(len(t.slots))]
		switch {
		case t.Classes[*slot] == class:
			return *slot
		case *slot != 0:
		case len(t.Classes) == MaxCount:
			return OverflowIndex
		default:
			*slot = uint8(len(t.Classes))
			t.Classes, t.Preferences[*slot] = append(t.Classes, class), class.Preference
			return *slot
		}
	}
}
