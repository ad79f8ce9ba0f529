package fabric

import (
	"cmp"
	"fmt"
)

// Epoch is one term of one processor as the active processor. The zero value
// is lower than every granted epoch, whose Counter is at least 1.
type Epoch struct {
	Counter uint64 `json:"counter"`
	Slot    uint8  `json:"slot"`
}

// Compare orders epochs by counter, then by slot, like cmp.Compare.
func (e Epoch) Compare(other Epoch) int {
	return cmp.Or(cmp.Compare(e.Counter, other.Counter), cmp.Compare(e.Slot, other.Slot))
}

// IsZero reports whether e is the zero value, which no processor holds.
func (e Epoch) IsZero() bool { return e == Epoch{} }

// Holder returns the processor that e belongs to.
func (e Epoch) Holder() Member { return ProcessorMember(int(e.Slot)) }

// String returns "counter.slot".
func (e Epoch) String() string { return fmt.Sprintf("%d.%d", e.Counter, e.Slot) }
