package rib

import "sync"

// routesPerSelection is the number of routes that table transfers may import for
// each prefix that a long pass selects (journal/mass-link-failure.md).
const routesPerSelection = 5

// importQuota keeps table transfers from outrunning selection while they share a
// CPU. The dirty set then shrinks as fewer routes affect a best or backup path,
// and is small at End-of-RIB. Its zero value is unlimited.
type importQuota struct {
	mutex sync.Mutex
	// changed is nil while there is no limit, and is closed by the next grant or removeLimit.
	changed                     chan struct{}
	grantedCount, consumedCount uint64
}

// grant starts a limit, or raises it, by the routes for selectedCount prefixes.
func (q *importQuota) grant(selectedCount int) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.grantedCount += routesPerSelection * uint64(selectedCount)
	q.wakeWaiters(make(chan struct{}))
}

func (q *importQuota) removeLimit() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.grantedCount = q.consumedCount
	q.wakeWaiters(nil)
}

func (q *importQuota) wakeWaiters(next chan struct{}) {
	if q.changed != nil {
		close(q.changed)
	}
	q.changed = next
}

// consume returns once the limit covers routeCount and the counts of all earlier calls.
func (q *importQuota) consume(routeCount uint64) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.changed == nil {
		return
	}
	q.consumedCount += routeCount
	for requiredCount := q.consumedCount; q.grantedCount < requiredCount; {
		changed := q.changed
		q.mutex.Unlock()
		<-changed
		q.mutex.Lock()
	}
}
