package policycache

import (
	"sync/atomic"

	"nsfr/internal/config"
	"nsfr/internal/processor/rib/prefixindex"
	"nsfr/internal/processor/rpki"
)

// OriginCache remembers what the RPKI records say about each prefix, so that they are searched once for
// each prefix and not once for each path. Its users hold the access lock or the selection lock.
type OriginCache struct {
	index *prefixindex.Index
	// records is nil for none. One with another digest replaces it only under both locks, held exclusively.
	records atomic.Pointer[rpki.Table]
	// summaries holds an rpki.Summary or 0. It stays empty while no policy needs it.
	summaries growingArray[atomic.Uint64, uint64, *atomic.Uint64]
}

var noRecords = new(rpki.Table)

// GetRecords returns an empty table before the first SetRecords.
func (c *OriginCache) GetRecords() *rpki.Table {
	if records := c.records.Load(); records != nil {
		return records
	}
	return noRecords
}

// SetRecords leaves it to the caller to invalidate the prefixes whose records have changed.
func (c *OriginCache) SetRecords(records *rpki.Table) { c.records.Store(records) }

// GetSummaries returns the cache, with an element for each prefix ID, for GetSummary and for prefetching.
func (c *OriginCache) GetSummaries() []atomic.Uint64 {
	return c.summaries.get(int(c.index.GetIDLimit()))
}

// GetSummary takes a result of GetSummaries.
func (c *OriginCache) GetSummary(summaries []atomic.Uint64, id uint32) rpki.Summary {
	summary := rpki.Summary(summaries[id].Load())
	if summary == 0 {
		summary = c.GetRecords().Summarize(c.index.GetPrefix(id))
		summaries[id].Store(uint64(summary))
	}
	return summary
}

// GetState takes the summary of id. originAS may be 0 unless that needs it.
func (c *OriginCache) GetState(id uint32, summary rpki.Summary, originAS uint32) config.OriginState {
	if summary.IsComplete() {
		return summary.GetState(originAS)
	}
	return c.GetRecords().Validate(c.index.GetPrefix(id), originAS)
}

// Invalidate drops the summary of id.
func (c *OriginCache) Invalidate(id uint32) {
	if summaries := c.summaries.get(0); int(id) < len(summaries) {
		summaries[id].Store(0)
	}
}

// GetRecordsDigest returns zero if the policy does not depend on the records.
func (p *Bound) GetRecordsDigest() rpki.Digest {
	if p.Origins == nil {
		return rpki.Digest{}
	}
	return p.Origins.GetRecords().GetDigest()
}

// GetOriginTag returns a value that is equal for two prefixes only if each origin has the same state for both.
func (p *Bound) GetOriginTag(id uint32) uint64 {
	if p.Origins == nil {
		return 0
	}
	summary := p.Origins.GetSummary(p.Origins.GetSummaries(), id)
	if !summary.IsComplete() {
		return uint64(id+1) << 32 // No summary has only its first half.
	}
	return uint64(summary)
}
