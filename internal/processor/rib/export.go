package rib

import (
	"context"
	"io"
	"iter"
	"slices"

	"nsfr/internal/chassis/withdrawallog"
	"nsfr/internal/processor/rib/export"
	"nsfr/internal/wire/route"
)

// This file connects the RIB to package export.

type (
	// Watermark tells a successor what one connection has been sent in one family.
	Watermark = export.Watermark
	// PendingPrefixes is the part of an Adj-RIB-Out that a standby cannot derive.
	PendingPrefixes = export.PendingPrefixes
)

// exportHost implements export.Host.
type exportHost struct{ *RIB }

func (h exportHost) GetCoreCount() int               { return h.coreCount }
func (h exportHost) IsLoading() bool                 { return h.selector.isLoading.Load() }
func (h exportHost) TracksSequences() bool           { return h.publisher.tracksSequences.Load() }
func (h exportHost) ExpectsPromotion() bool          { return h.expectsPromotion() }
func (h exportHost) CallWhenPublished(action func()) { h.callWhenPublished(action) }

// HasEntry implements export.LocRIB.
func (t *table) HasEntry(id uint32) bool { return t.copyState(id).entry.Source != route.NoSource }

// GetTopology implements export.LocRIB.
func (t *table) GetTopology() export.Topology { return t.rib.topology.Load() }

// ExpediteSelection keeps the outdated prefixes ids from waiting for the reselector.
func (t *table) ExpediteSelection(ids iter.Seq[uint32]) {
	for id := range ids {
		t.markDirty(id)
	}
	t.rib.selector.wake.Notify()
}

// ExpediteUrgentSelection also lets ids preempt a long pass.
func (t *table) ExpediteUrgentSelection(ids iter.Seq[uint32]) {
	if list := slices.Collect(ids); len(list) > 0 {
		t.ExpediteSelection(ids)
		t.urgent.Add(route.NoSource, list)
	}
}

func (r *RIB) newExportConfig(config *NeighborConfig) *export.Config {
	local := r.topology.Load().settings.getIdentity()
	return &export.Config{
		LocalAS: local.as, RouterID: local.routerID, ClusterID: local.clusterID,
		AS: config.AS, Policy: config.Export, LocalNextHops: config.LocalNextHops,
		ReflectorClient: config.ReflectorClient, NextHopSelf: config.NextHopSelf, IsLoopback: config.IsLoopback,
		IsDrained: config.DrainsExport,
	}
}

func (r *RIB) iterateOutputs(yield func(*export.Neighbor) bool) {
	r.topology.Load().iterateNeighbors(func(n *Neighbor) bool { return yield(n.output) })
}

// HasUrgentChanges reports whether the neighbor's stream has yet to write the
// withdrawal or replacement of a route that no longer exists.
func (n *Neighbor) HasUrgentChanges() bool {
	return n.output.HasUrgentChanges()
}

// AllowEndOfRIB makes Export send the marker of family, once, behind everything
// that was imported or requested before the call. It does not block.
func (s *Stream) AllowEndOfRIB(family route.Family) {
	s.output.AllowEndOfRIB(family)
}

// Refresh sends every route of family again (RFC 2918).
func (s *Stream) Refresh(family route.Family) {
	s.RefreshFor(family, 0)
}

// Export writes UPDATEs to writer until ctx ends, the stream or the RIB closes,
// or a Write fails, and returns the cause. Each Write holds whole messages. A
// route is never sent to the neighbor that it came from. writer may implement
// export.WatermarkWriter and export.WriteSizeLimiter.
func (s *Stream) Export(ctx context.Context, writer io.Writer) error {
	return s.output.Export(ctx, writer)
}

// RefreshFor is Refresh for the ROUTE-REFRESH at the input offset request, which
// increases. A standby only records request.
func (s *Stream) RefreshFor(family route.Family, request uint64) {
	s.output.RefreshFor(family, request)
}

// HasStaleRoutes reports whether the neighbor may hold routes of an earlier connection.
func (s *Stream) HasStaleRoutes() bool {
	return s.output.HasStaleRoutes()
}

// RepeatWithdrawals schedules the withdrawals that the neighbor may have lost with its earlier connections: those of
// unread, and those of the previous stream that its AcceptedSizes do not cover. It may be called during Export.
func (s *Stream) RepeatWithdrawals(unread withdrawallog.Unread) {
	s.output.RepeatWithdrawals(unread)
}

// GetInitialWatermarks returns the watermarks of a stream whose Export has not started.
func (s *Stream) GetInitialWatermarks() (watermarks [route.FamilyCount]Watermark) {
	return s.output.GetInitialWatermarks()
}

// SetRevision follows the Commit of a config revision.
func (r *RIB) SetRevision(revision uint64) {
	r.exporter.SetRevision(revision)
}

// GetExportRevision returns the lowest Watermark.Revision of all streams, or the current revision.
func (r *RIB) GetExportRevision() uint64 {
	return r.exporter.GetLowestRevision()
}

// MarkAdvertisedStale states that the neighbor may retain routes of family from another processor. Until its
// End-of-RIB or Flush, it is presumed to hold each route that passes its present export rules.
func (n *Neighbor) MarkAdvertisedStale(family route.Family) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.output.MarkStale(family, n.rib.newExportConfig(&n.config))
}

// ClearAdvertisedStale states that the neighbor has deleted the routes of family from the connections that have ended.
func (n *Neighbor) ClearAdvertisedStale(family route.Family) {
	n.output.ClearStale(family)
}
