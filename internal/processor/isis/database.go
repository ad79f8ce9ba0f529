package isis

import (
	"cmp"
	"math"
	"slices"
	"time"

	"nsfr/internal/platform/wait"
	wire "nsfr/internal/wire/isis"
)

const (
	// zeroAgeLifetime is the time for which a purge is kept (ISO 10589 section 7.3.16.4).
	zeroAgeLifetime = time.Minute
	// minReceivedLifetime is MaxAge. No digest covers the lifetime, so a smaller one is not trusted (RFC 7987).
	minReceivedLifetime = 1200 * time.Second

	// MaxDatabaseSize bounds the LSPs of other routers in bytes, with entryOverhead for each.
	MaxDatabaseSize = 16 << 20
	entryOverhead   = 128
)

// version is an LSP with the time at which it becomes a purge or, if it is one, is deleted.
type version struct {
	*wire.LSP
	deadline time.Time
}

// getSummary has the lifetime that remains at now.
func (v version) getSummary(now time.Time) wire.Summary {
	summary := v.Summary
	if !summary.IsPurge() {
		summary.Lifetime = uint16(min(max(v.deadline.Sub(now)/time.Second, 1), math.MaxUint16))
	}
	return summary
}

// entry holds the newest version of an LSP.
type entry struct {
	version
	// confirmed is the newest version that is stored. Its LSP is nil if there is none.
	confirmed version
	// isLocal is set if this router created the version.
	isLocal bool
}

func (e *entry) isConfirmed() bool { return e.confirmed.LSP == e.LSP }

type database struct {
	entries map[wire.LSPID]*entry
	// sorted holds the same entries in the order of their IDs.
	sorted []*entry
	size   int
	// nextExpiry is no later than any entry's deadline.
	nextExpiry time.Time
}

// findIndex returns the index in sorted of the first entry whose ID is at least id.
func (d *database) findIndex(id wire.LSPID) int {
	index, _ := slices.BinarySearchFunc(d.sorted, id, func(e *entry, id wire.LSPID) int { return cmp.Compare(e.ID, id) })
	return index
}

// getRange returns the entries from first to last, inclusive. It is valid until an entry is added or deleted.
func (d *database) getRange(first, last wire.LSPID) []*entry {
	if last == wire.MaxLSPID {
		return d.sorted[d.findIndex(first):]
	}
	return d.sorted[d.findIndex(first):d.findIndex(last+1)]
}

func (d *database) getSystemEntries(system wire.SystemID) []*entry {
	first := system.GetNodeID().GetLSPID(0)
	return d.getRange(first, first|math.MaxUint16)
}

// getGrowth returns the change of size that putting lsp would cause.
func (d *database) getGrowth(lsp *wire.LSP) int {
	if stored := d.entries[lsp.ID]; stored != nil {
		return len(lsp.Data) - len(stored.Data)
	}
	return len(lsp.Data) + entryOverhead
}

func (d *database) put(newest version) *entry {
	d.size += d.getGrowth(newest.LSP)
	d.nextExpiry = wait.GetEarlierDeadline(d.nextExpiry, newest.deadline)
	stored := d.entries[newest.ID]
	if stored == nil {
		stored = &entry{}
		d.entries[newest.ID] = stored
		d.sorted = slices.Insert(d.sorted, d.findIndex(newest.ID), stored)
	}
	stored.version = newest
	return stored
}

// install makes lsp the newest version, and stores it.
func (i *Instance) install(lsp *wire.LSP, lifetime time.Duration, now time.Time) *entry {
	previous := i.database.entries[lsp.ID]
	if previous == nil || !hasEqualTopology(previous.LSP, lsp) {
		i.computation.isRequested = true
	}
	if lsp.Sequence >= i.overload.awaited[lsp.ID] {
		delete(i.overload.awaited, lsp.ID)
	}
	stored := i.database.put(version{LSP: lsp, deadline: now.Add(lifetime)})
	stored.isLocal = false
	i.store.putVersion(stored.version)
	return stored
}

func hasEqualTopology(a, b *wire.LSP) bool {
	return a.IsPurge() == b.IsPurge() && a.Overload == b.Overload &&
		slices.Equal(a.Neighbors, b.Neighbors) && slices.Equal(a.Prefixes, b.Prefixes)
}

// purge replaces the version that summary names. ConfirmStored floods the result.
func (i *Instance) purge(summary wire.Summary, now time.Time) {
	lifetime := zeroAgeLifetime
	if summary.Sequence == math.MaxUint32 && summary.ID.GetSystemID() == i.config.SystemID {
		lifetime *= 2 // The sequence restarts after this purge, which all other routers must have deleted by then.
	}
	summary.Lifetime = 0
	i.install(wire.NewLSP(summary, wire.Content{}, i.config.Key), lifetime, now).isLocal = true
}

// expireEntries turns expired LSPs into purges, and deletes expired purges.
func (i *Instance) expireEntries(now time.Time) {
	d := &i.database
	if !hasExpired(d.nextExpiry, now) {
		return
	}
	d.nextExpiry = time.Time{}
	d.sorted = slices.DeleteFunc(d.sorted, func(stored *entry) bool {
		if !hasExpired(stored.deadline, now) {
			d.nextExpiry = wait.GetEarlierDeadline(d.nextExpiry, stored.deadline)
			return false
		}
		if stored.ID.GetSystemID() == i.config.SystemID {
			i.origination.isRequested = true
		}
		if !stored.IsPurge() {
			i.purge(stored.Summary, now)
			return false
		}
		delete(d.entries, stored.ID)
		d.size -= len(stored.Data) + entryOverhead
		i.store.put(Record{Key: formatLSPKey(stored.ID)})
		return true
	})
}
