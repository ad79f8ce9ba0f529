package collector

import (
	"sync"
	"time"
)

const (
	// ReleaseDelay is the time without further garbage after which a Releaser calls ReleaseGarbage.
	ReleaseDelay = 500 * time.Millisecond
	// MinReleaseSize is the garbage in bytes that is worth a collection.
	MinReleaseSize = 2 << 20
)

// Releaser returns the garbage of bulk work to the operating system once that work has ended. A process that
// allocates little would otherwise keep it for minutes. It is safe for concurrent use, and its zero value is ready for use.
type Releaser struct {
	mutex sync.Mutex
	timer *time.Timer
	// garbageSize counts the bytes since timer last fired.
	garbageSize int
}

// AddGarbage states that byteCount bytes have become unreachable. Each call postpones
// the release, so the caller omits the small amounts of its steady work.
func (r *Releaser) AddGarbage(byteCount int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.garbageSize += byteCount; r.garbageSize < MinReleaseSize {
		return
	}
	if r.timer != nil {
		r.timer.Stop()
	}
	r.timer = time.AfterFunc(ReleaseDelay, func() {
		r.mutex.Lock()
		r.garbageSize = 0
		r.mutex.Unlock()
		ReleaseGarbage()
	})
}
