package rib

// GetProgress returns the number of finished selection passes, and whether another
// is running or requested. A pass takes every lock that import and export share with
// selection, and waits for the FIB. GetProgress takes no lock.
func (r *RIB) GetProgress() (passCount uint64, isPending bool) {
	select {
	case <-r.done:
	default:
		isPending = r.selector.isRunning.Load() || len(r.selector.wake) > 0
	}
	return r.selector.passCount.Load(), isPending
}
