package rib

import (
	"nsfr/internal/processor/rib/export"
	"nsfr/internal/processor/rib/hotloop"
	"nsfr/internal/wire/bgp"
	"nsfr/internal/wire/route"
)

// Stream connects one established BGP connection to the RIB. One goroutine may
// call Import and one Export. The other methods are safe for concurrent use.
type Stream struct {
	rib        *RIB
	neighbor   *Neighbor
	parameters SessionParameters
	// output is detached when the stream closes, or earlier. Import then discards its routes.
	output *export.Stream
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
		rib:        n.rib,
		neighbor:   n,
		parameters: parameters,
		closed:     make(chan struct{}),
		input:      newStreamInput(parameters),
	}
	n.stream.output = n.output.NewStream(export.Parameters{
		Families: parameters.Families, FourByteAS: parameters.FourByteAS, MaxMessageSize: parameters.MaxMessageSize,
	}, n.stream.closed)
	for family, in := range n.received {
		in.modify(func() { in.setRouterID(parameters.RouterID) })
		if !parameters.Families[family] {
			n.ClearAdvertisedStale(route.Family(family))
		}
	}
	n.stream.output.Attach()
	n.stream.joinGroups()
	return n.stream
}

// Close ends Export and makes Import fail. It leaves the received routes to
// MarkStale or Flush, but deletes hidden ones, which the rest of their input may withdraw.
func (s *Stream) Close() {
	s.neighbor.mutex.Lock()
	defer s.neighbor.mutex.Unlock()
	if s.neighbor.stream == s {
		s.neighbor.closeStream()
		if s.hidesPaths {
			s.setHidden(false, (*adjRIBIn).deleteAllPaths)
		}
	}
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
			in.isHidden = isHidden
			if !isHidden {
				reveal(in)
			}
		})
	}
}

func (s *Stream) isClosed() bool { return hotloop.IsClosed(s.closed) }

// joinGroups moves the stream to the update groups that match the neighbor's
// config. The caller holds the neighbor's mutex.
func (s *Stream) joinGroups() {
	s.output.Configure(s.rib.newExportConfig(&s.neighbor.config))
	if s.rib.isStandby.Load() {
		s.rib.publisher.wake.Notify()
	}
}

// closeStream closes the current stream, if any. The caller holds n.mutex.
func (n *Neighbor) closeStream() {
	if n.stream == nil {
		return
	}
	close(n.stream.closed)
	n.stream.output.Detach()
	n.stream = nil
}
