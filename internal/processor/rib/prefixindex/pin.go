package prefixindex

import (
	"sync"
	"sync/atomic"
)

// Pin asks the owner of the index not to call Remove until unpin is called, so
// that every ID keeps its prefix. It must not run concurrently with Remove.
func (x *Index) Pin() (unpin func()) {
	x.pinCount.Add(1)
	return sync.OnceFunc(func() { x.pinCount.Add(-1) })
}

// IsPinned reports whether a call of Pin is in effect.
func (x *Index) IsPinned() bool {
	return x.pinCount.Load() > 0
}

// IsAssigned reports whether id, which is below GetIDLimit, has a prefix and its
// insertion is complete.
func (x *Index) IsAssigned(id uint32) bool {
	return int64(atomic.LoadUint64(x.tags.At(id))) > 0
}
