package checker

import (
	"cmp"
	"fmt"
	"slices"

	"nsfr/internal/lab/record"
)

// configHistory holds the config operations of one router. Acknowledgements
// carry revisions, which fix the order of the commits. Linearizability therefore
// needs no search: that order must agree with the values and with real time.
type configHistory struct {
	violations  *verdictCounter
	uncertainty record.Time
	// acknowledged holds the acknowledged operations. The Start of a commit is
	// that of its request's first attempt that may have taken effect.
	acknowledged []record.ConfigOperation
	// writableFrom is, for each value that a client tried to write, the start of
	// the first attempt that was not refused, or maxTime.
	writableFrom map[string]record.Time
	// isRewritten holds the values that more than one request writes.
	isRewritten map[string]bool
}

func (c *checker) checkConfigHistories() {
	operations := map[string][]record.ConfigOperation{}
	counters := map[record.Outcome]string{
		record.Acknowledged: AcknowledgedCommitCount, record.Refused: RefusedCommitCount, record.Unknown: UnknownCommitCount,
	}
	for _, operation := range c.record.ConfigOperations {
		operations[operation.Router] = append(operations[operation.Router], operation)
		if operation.RequestID != "" {
			c.addMeasurement(counters[operation.Outcome], 1)
		}
	}
	for name, routerOperations := range operations {
		history := newConfigHistory(routerOperations, &c.p4)
		history.uncertainty = minTime.Add(c.record.ClockUncertainty)
		history.checkValues()
		history.checkOrder()
		for _, fault := range c.getRouter(name).faults {
			history.checkFault(fault)
		}
	}
}

func newConfigHistory(operations []record.ConfigOperation, violations *verdictCounter) *configHistory {
	history := &configHistory{violations: violations, writableFrom: map[string]record.Time{}, isRewritten: map[string]bool{}}
	requestStarts, writers := map[string]record.Time{}, map[string]string{}
	for _, operation := range sortByTime(operations, func(operation record.ConfigOperation) record.Time { return operation.Start }) {
		if operation.RequestID != "" {
			if writers[operation.Value] = cmp.Or(writers[operation.Value], operation.RequestID); writers[operation.Value] != operation.RequestID {
				history.isRewritten[operation.Value] = true
			}
			start := maxTime
			if operation.Outcome != record.Refused {
				start = cmp.Or(requestStarts[operation.RequestID], operation.Start)
				requestStarts[operation.RequestID], operation.Start = start, start
			}
			history.writableFrom[operation.Value] = min(start, cmp.Or(history.writableFrom[operation.Value], maxTime))
		}
		if operation.Outcome == record.Acknowledged {
			history.acknowledged = append(history.acknowledged, operation)
		}
	}
	return history
}

// checkValues requires one value for each revision, one revision for each
// request, and a commit behind each value that was read.
func (h *configHistory) checkValues() {
	byRevision, byRequest := map[uint64]record.ConfigOperation{}, map[string]record.ConfigOperation{}
	writes := map[string]record.ConfigOperation{}
	for _, operation := range h.acknowledged {
		if other, found := byRevision[operation.Revision]; found && other.Value != operation.Value {
			h.violations.addViolation(operation.End, "%s conflicts with %s", operationText(operation), operationText(other))
		}
		if other, found := byRequest[operation.RequestID]; found && operation.RequestID != "" && other.Revision != operation.Revision {
			h.violations.addViolation(operation.End, "%s repeats %s", operationText(operation), operationText(other))
		}
		if start, found := h.writableFrom[operation.Value]; found && start > operation.End+h.uncertainty {
			h.violations.addViolation(operation.End, "%s has a value that was refused or not yet sent", operationText(operation))
		}
		if expected := operation.ExpectedRevision; expected != 0 && operation.Revision != expected && operation.Revision != expected+1 {
			h.violations.addViolation(operation.End, "%s ignored its expected revision %d", operationText(operation), expected)
		}
		byRevision[operation.Revision], byRequest[operation.RequestID] = operation, operation
		if operation.RequestID != "" {
			writes[operation.Value] = operation
		}
	}
	for _, operation := range byRevision {
		if write := writes[operation.Value]; operation.Revision < write.Revision && !h.isRewritten[operation.Value] {
			h.violations.addViolation(write.End, "%s repeats the commit behind %s", operationText(write), operationText(operation))
		}
	}
}

// checkOrder requires that no operation has a lower revision than one that ended before it began.
func (h *configHistory) checkOrder() {
	ended := sortByTime(h.acknowledged, func(operation record.ConfigOperation) record.Time { return operation.End })
	// A read cannot take effect before its value was sent.
	getStart := func(operation record.ConfigOperation) record.Time {
		return max(operation.Start, h.writableFrom[operation.Value])
	}
	var highest record.ConfigOperation
	for _, operation := range sortByTime(h.acknowledged, getStart) {
		for ; len(ended) > 0 && ended[0].End+h.uncertainty < getStart(operation); ended = ended[1:] {
			if ended[0].Revision > highest.Revision {
				highest = ended[0]
			}
		}
		if operation.Revision < highest.Revision {
			h.violations.addViolation(operation.End, "%s followed %s", operationText(operation), operationText(highest))
		}
	}
}

// checkFault requires that no commit is acknowledged without a standby.
func (h *configHistory) checkFault(fault record.Fault) {
	if slices.ContainsFunc(h.acknowledged, func(operation record.ConfigOperation) bool { return operation.Start > fault.Start }) {
		h.violations.isExercised.Store(true)
	}
	if fault.Kind != record.StandbyOutage && fault.Kind != record.ControlOutage {
		return
	}
	absence := interval{fault.Start.Add(timerTolerance) + h.uncertainty, cmp.Or(fault.End, maxTime) - h.uncertainty}
	for _, operation := range h.acknowledged {
		if operation.RequestID != "" && absence.contains(interval{operation.Start, operation.End}) {
			h.violations.addViolation(operation.End, "%s was acknowledged without a standby", operationText(operation))
		}
	}
}

type operationText record.ConfigOperation

func (o operationText) String() string {
	kind := "commit " + o.RequestID
	if o.RequestID == "" {
		kind = "a read"
	}
	return fmt.Sprintf("%s of %q at revision %d on %s", kind, o.Value, o.Revision, o.Router)
}
