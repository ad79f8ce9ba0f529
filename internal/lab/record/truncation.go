package record

import (
	"slices"
	"strings"
	"time"
)

// transitTime is how long before the end of a record a probe must have been sent to count.
const transitTime = 200 * time.Millisecond

// Abort ends the run now. Load omits what any machine observed later, when routers were being killed.
func (r *Recorder) Abort() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.abortedAt = Now()
}

// SetFailure records the first line of failure as the reason why the run did not complete.
func (r *Recorder) SetFailure(failure error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if failure != nil {
		r.failure, _, _ = strings.Cut(failure.Error(), "\n")
	}
}

// truncate deletes the faults and observations after end.
func (r *Record) truncate(end Time) {
	r.End = end
	deleteAfter(&r.Faults, end, func(fault Fault) Time { return fault.Start })
	deleteAfter(&r.SessionEvents, end, func(event SessionEvent) Time { return event.Time })
	deleteAfter(&r.BFDEvents, end, func(event BFDEvent) Time { return event.Time })
	deleteAfter(&r.RouteEvents, end, func(event RouteEvent) Time { return event.Time })
	deleteAfter(&r.Statuses, end, func(status Status) Time { return status.Time })
	deleteAfter(&r.CardStatuses, end, func(status CardStatus) Time { return status.End })
	deleteAfter(&r.Dumps, end, func(dump Dump) Time { return dump.End })
	deleteAfter(&r.Flows, end, func(flow Flow) Time { return flow.Start.Add(flow.Interval + transitTime) })
	for index := range r.Flows {
		r.Flows[index].End = min(r.Flows[index].End, end)
	}
}

func deleteAfter[Event any](events *[]Event, end Time, getTime func(Event) Time) {
	*events = slices.DeleteFunc(*events, func(event Event) bool { return getTime(event) > end })
}
