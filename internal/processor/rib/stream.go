package rib

import (
	"sync/atomic"

	"nsfr/internal/platform/wait"
	"nsfr/internal/wire/bgp"
	"nsfr/internal/wire/route"
)

// Stream connects one established BGP connection to the RIB. One goroutine may
// call Import and one Export. The other methods are safe for concurrent use.
type Stream struct {
	rib        *RIB
	neighbor   *Neighbor
	parameters SessionParameters
	// sent has one element for each negotiated family.
	sent []*adjRIBOut
	wake wait.Signal
	// firstWriteSize is small for a table transfer, whose reader may be slow.
	firstWriteSize int
	// hasUrgentOutput is set while Export has encoded an urgent change but not written it.
	hasUrgentOutput atomic.Bool
	// isDetached makes Import discard its routes.
	isDetached atomic.Bool
	// closed is closed by closeStream.
	closed chan struct{}
	input  *streamInput
	// hidesPaths is the last argument of HidePaths. The neighbor's mutex guards it.
	hidesPaths bool
}

// Open starts a stream, which is sent the whole table, and closes the previous
// one. The routes already received stay as they are.
func (n *Neighbor) Open(parameters SessionParameters) *Stream {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.closeStream()
	n.needsReset.Store(false)
	parameters.MaxMessageSize = max(parameters.MaxMessageSize, bgp.MaxMessageLength)
	n.stream = &Stream{
		rib:            n.rib,
		neighbor:       n,
		firstWriteSize: n.rib.exporter.limits.minWriteSize,
		parameters:     parameters,
		wake:           wait.NewSignal(),
		closed:         make(chan struct{}),
		input:          newStreamInput(parameters),
	}
	for family, in := range n.received {
		in.modify(func() { in.setRouterID(parameters.RouterID) })
		if parameters.Families[family] {
			out := &adjRIBOut{table: in.table, stream: n.stream, wake: n.stream.wake}
			n.stream.sent = append(n.stream.sent, out)
		} else {
			n.ClearAdvertisedStale(route.Family(family))
		}
	}
	for _, out := range n.stream.sent {
		n.sent[out.table.family].Store(out)
	}
	n.stream.joinGroups()
	return n.stream
}

// Close ends Export and makes Import fail. It leaves the received routes to
// MarkStale or Flush, but deletes hidden ones, which the rest of their input may withdraw.
func (s *Stream) Close() {
	s.neighbor.mutex.Lock()
	defer s.neighbor.mutex.Unlock()
	if s.neighbor.stream == s {
		if s.neighbor.closeStream(); s.hidesPaths {
			s.setHidden(false, (*adjRIBIn).deleteAllPaths)
		}
	}
}

// AllowEndOfRIB makes Export send the marker of family, once, behind everything
// that was imported or requested before the call. It does not block.
func (s *Stream) AllowEndOfRIB(family route.Family) {
	if out := s.findAdjRIBOut(family); out != nil && !out.isEndOfRIBRequested.Swap(true) {
		s.rib.callWhenPublished(out.scheduleEndOfRIB)
	}
}

// Refresh sends every route of family again (RFC 2918).
func (s *Stream) Refresh(family route.Family) {
	s.RefreshFor(family, 0)
}

// HasUrgentChanges reports whether the neighbor's stream has yet to write the
// withdrawal or replacement of a route that no longer exists.
func (n *Neighbor) HasUrgentChanges() bool {
	for family := range n.sent {
		if out := n.sent[family].Load(); out != nil && (out.hasUrgentTask() || out.stream.hasUrgentOutput.Load()) {
			return true
		}
	}
	return false
}

// HidePaths keeps the neighbor's paths out of selection until it is called with false.
// None of them may be installed when it is called with true. It has no effect after Close.
func (s *Stream) HidePaths(isHidden bool) {
	s.neighbor.mutex.Lock()
	defer s.neighbor.mutex.Unlock()
	if s.neighbor.stream == s {
		s.setHidden(isHidden, (*adjRIBIn).markAllDirty)
	}
}

// setHidden calls reveal for each family if isHidden is false. The caller holds the neighbor's mutex.
func (s *Stream) setHidden(isHidden bool, reveal func(*adjRIBIn)) {
	s.hidesPaths = isHidden
	for _, in := range s.neighbor.received {
		in.modify(func() {
			if in.isHidden = isHidden; !isHidden {
				reveal(in)
			}
		})
	}
}

func (s *Stream) findAdjRIBOut(family route.Family) *adjRIBOut {
	for _, out := range s.sent {
		if out.table.family == family {
			return out
		}
	}
	return nil
}

func (s *Stream) isClosed() bool {
	select {
	case <-s.closed:
		return true
	default:
		return false
	}
}

// joinGroups moves the stream to the update groups that match the neighbor's
// config. The caller holds the neighbor's mutex.
func (s *Stream) joinGroups() {
	config, local := &s.neighbor.config, s.rib.topology.Load().settings.getIdentity()
	for _, out := range s.sent {
		out.joinGroup(bgp.EncodeNextHop(config.LocalNextHops[out.table.family]), out.newExportRules(config, local))
	}
	if s.rib.isStandby.Load() {
		s.rib.publisher.wake.Notify()
	}
}

func (out *adjRIBOut) newExportRules(config *NeighborConfig, local identity) *exportRules {
	return out.table.newExportRules(config, local, &out.stream.parameters)
}

func (t *table) newExportRules(config *NeighborConfig, local identity, parameters *SessionParameters) *exportRules {
	isInternal := config.AS == local.as
	return &exportRules{policy: t.bindPolicy(config.Export), key: groupKey{
		local:                 local,
		policy:                config.Export.GetFingerprint(),
		maxMessageSize:        parameters.MaxMessageSize,
		hasFourByteAS:         parameters.FourByteAS,
		isInternal:            isInternal,
		isClient:              isInternal && config.ReflectorClient,
		keepsNextHop:          isInternal && !config.NextHopSelf,
		keepsReflectedNextHop: config.IsLoopback,
		isDrained:             config.DrainsExport,
		nextHopSize:           len(bgp.EncodeNextHop(config.LocalNextHops[t.family])),
	}}
}

// closeStream closes the current stream, if any. The caller holds n.mutex.
func (n *Neighbor) closeStream() {
	if n.stream == nil {
		return
	}
	close(n.stream.closed)
	n.stream.detach()
	n.stream = nil
}

// detach separates the stream from the tables. The caller holds the neighbor's mutex.
func (s *Stream) detach() {
	if s.isDetached.Swap(true) {
		return
	}
	for _, out := range s.sent {
		out.chunkMutex.Lock()
		out.table.export.mutex.Lock()
		s.neighbor.sent[out.table.family].Store(nil)
		out.endConnection()
		out.table.export.mutex.Unlock()
		out.chunkMutex.Unlock()
	}
}
