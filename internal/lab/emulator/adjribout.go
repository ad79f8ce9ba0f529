package emulator

import (
	"sync"
	"time"

	"nsfr/internal/lab/workload"
	"nsfr/internal/wire/route"
)

// adjRIBOut holds the routes that a speaker announces.
type adjRIBOut struct {
	feed *workload.Feed

	mutex   sync.Mutex
	table   *workload.Table
	changes []workload.Change
	// writer belongs to the established session, if there is one.
	writer *writer
	// prepared holds the pre-encoded transfers of the next session.
	prepared      [route.FamilyCount]*workload.Transfer
	transferCount int
	// finalChanges are applied at the end of the next session's transfers.
	finalChanges [route.FamilyCount][]workload.Change
}

func newAdjRIBOut(config *Config) *adjRIBOut {
	return &adjRIBOut{feed: config.Feed, table: workload.NewTable(config.Feed, config.NextHops)}
}

func (a *adjRIBOut) apply(changes []workload.Change) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.applyAt(time.Now().UnixNano(), changes)
}

// applyAt requires the mutex.
func (a *adjRIBOut) applyAt(now int64, changes []workload.Change) {
	for _, change := range changes {
		change.Time, change.Feed = now, uint16(a.feed.Spec.ID)
		a.changes = append(a.changes, change)
		a.table.SetVariant(change.Index, change.Variant)
		family := a.feed.Universe.GetFamily(change.Index)
		if a.prepared[family] != nil {
			a.prepared[family].Invalidate(change.Index)
		}
		if a.writer != nil {
			a.writer.enqueue(family, change)
		}
	}
	if a.writer != nil {
		a.writer.wakeups.Notify()
	}
}

func (a *adjRIBOut) setFinalChanges(changes []workload.Change) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	clear(a.finalChanges[:])
	for _, change := range changes {
		family := a.feed.Universe.GetFamily(change.Index)
		a.finalChanges[family] = append(a.finalChanges[family], change)
	}
}

// newTransfer requires the mutex. Each transfer has a different order.
func (a *adjRIBOut) newTransfer(family route.Family) *workload.Transfer {
	a.transferCount++
	return a.table.NewTransfer(family, a.transferCount)
}

func (a *adjRIBOut) prepare() {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for _, family := range route.Families {
		if a.table.HasNextHop(family) {
			a.prepared[family] = a.newTransfer(family)
			a.prepared[family].Prepare()
		}
	}
}

// attach gives the writer of a new session its transfers and all later changes.
func (a *adjRIBOut) attach(attached *writer) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.writer = attached
	for _, family := range route.Families {
		if !attached.session.families[family] {
			continue
		}
		if a.prepared[family] == nil {
			a.prepared[family] = a.newTransfer(family)
		}
		attached.transfers[family], a.prepared[family] = a.prepared[family], nil
	}
}

// detach returns the progress of the writer's unfinished transfers. It requires an attached writer.
func (a *adjRIBOut) detach() (unfinished []workload.TransferProgress) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for _, transfer := range a.writer.transfers {
		if transfer != nil {
			unfinished = append(unfinished, transfer.GetProgress())
		}
	}
	a.writer = nil
	return unfinished
}

// sendMessages puts messages ahead of all queued changes. It requires an attached writer.
func (a *adjRIBOut) sendMessages(messages []byte) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.writer.preamble = append(a.writer.preamble, messages...)
	a.writer.wakeups.Notify()
}

// restartTransfer starts the transfer of family again. It requires an attached writer.
func (a *adjRIBOut) restartTransfer(family route.Family) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.writer.transfers[family] = a.newTransfer(family)
	a.writer.wakeups.Notify()
}

func (a *adjRIBOut) getBacklogCount() int {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.writer == nil {
		return 0
	}
	return len(a.writer.queue) + a.writer.bufferedChangeCount
}

func (a *adjRIBOut) takeChanges() []workload.Change {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	changes := a.changes
	a.changes = nil
	return changes
}
