package isis

import (
	"errors"
	"slices"
	"time"

	wire "nsfr/internal/wire/isis"
)

// overloadReason is a temporary cause of the overload bit.
type overloadReason int

const (
	// reasonStartup lasts from a start without records until the database is synchronized and BGP has converged (RFC 3277).
	reasonStartup overloadReason = iota
	// reasonDatabaseFull lasts until databaseFullTime has passed without a discarded LSP (ISO 10589 section 7.3.19).
	reasonDatabaseFull
	reasonCount

	databaseFullTime = time.Minute
)

var reasonNames = [reasonCount]string{reasonStartup: "startup", reasonDatabaseFull: "database full"}

type overload struct {
	// deadlines holds the latest end of each reason, or zero if it does not apply.
	deadlines      [reasonCount]time.Time
	isBGPConverged bool
	// awaited holds, during the startup, the sequence numbers of the LSPs that neighbors have and this router lacks.
	awaited map[wire.LSPID]uint32
}

// SetBGPConverged reports whether the router has the BGP routes that transit traffic needs.
func (i *Instance) SetBGPConverged(isConverged bool) { i.overload.isBGPConverged = isConverged }

// GetOverloadReason returns why the router sets the overload bit, or "".
func (i *Instance) GetOverloadReason() string {
	if i.config.Overload {
		return "configured"
	}
	for reason, deadline := range i.overload.deadlines {
		if !deadline.IsZero() {
			return reasonNames[reason]
		}
	}
	return ""
}

func (i *Instance) setOverloadDeadline(reason overloadReason, deadline time.Time) {
	i.overload.deadlines[reason], i.origination.isRequested = deadline, true
	record := Record{Key: kindOverload + "/" + reasonNames[reason], Deadline: deadline}
	if !deadline.IsZero() {
		record.Value = []byte(reasonNames[reason])
	}
	i.store.put(record)
}

func (i *Instance) restoreOverload(name string, deadline time.Time) error {
	reason := slices.Index(reasonNames[:], name)
	if reason < 0 {
		return errors.New("unknown overload reason")
	}
	i.overload.deadlines[reason] = deadline
	return nil
}

// IsStarting reports whether the overload of a start without records lasts.
func (i *Instance) IsStarting() bool { return !i.overload.deadlines[reasonStartup].IsZero() }

func (i *Instance) updateOverload(now time.Time) {
	if hasExpired(i.overload.deadlines[reasonDatabaseFull], now) {
		i.setOverloadDeadline(reasonDatabaseFull, time.Time{})
	}
	if hasExpired(i.overload.deadlines[reasonStartup], now) || i.IsStarting() && i.overload.isBGPConverged && i.IsSynchronized() {
		i.setOverloadDeadline(reasonStartup, time.Time{})
		clear(i.overload.awaited)
	}
}

// IsSynchronized reports whether there are neighbors, all have described their databases, and nothing of those is missing.
func (i *Instance) IsSynchronized() bool {
	isUndescribed := func(c *circuit) bool { return c.isUp() && c.describedUntil != wire.MaxLSPID }
	return len(i.overload.awaited) == 0 && slices.ContainsFunc(i.circuits, (*circuit).isUp) &&
		!slices.ContainsFunc(i.circuits, isUndescribed)
}

// reportDatabaseFull sets the overload bit, since routes from a partial database can loop.
func (i *Instance) reportDatabaseFull(now time.Time) {
	if i.overload.deadlines[reasonDatabaseFull].Sub(now) < databaseFullTime {
		i.setOverloadDeadline(reasonDatabaseFull, now.Add(2*databaseFullTime))
	}
}
