package export

import (
	"sync/atomic"

	"nsfr/internal/platform/wait"
	"nsfr/internal/processor/rib/hotloop"
	"nsfr/internal/wire/bgp"
	"nsfr/internal/wire/route"
)

// Parameters are the negotiated parameters of one connection.
type Parameters struct {
	Families   route.FamilySet
	FourByteAS bool
	// MaxMessageSize is the size of the largest UPDATE that the neighbor accepts.
	MaxMessageSize int
}

// Stream is the output of one established connection. One goroutine may call Export.
type Stream struct {
	exporter   *Exporter
	neighbor   *Neighbor
	parameters Parameters
	// sent has one element for each negotiated family.
	sent   []*adjRIBOut
	wake   wait.Signal
	closed <-chan struct{}
	// firstWriteSize is small for a table transfer, whose reader may be slow.
	firstWriteSize int
	// resumedWatermarks is the argument of PrepareResume.
	resumedWatermarks [route.FamilyCount]Watermark
	// hasUrgentOutput is set while Export has encoded an urgent change but not written it.
	hasUrgentOutput atomic.Bool
	isDetached      atomic.Bool
}

// NewStream returns a stream whose Export ends when closed is closed. Attach and Configure must follow.
func (n *Neighbor) NewStream(parameters Parameters, closed <-chan struct{}) *Stream {
	s := &Stream{
		exporter: n.exporter, neighbor: n, parameters: parameters, wake: wait.NewSignal(), closed: closed,
		firstWriteSize: n.exporter.Limits.MinWriteSize,
	}
	for family, t := range n.exporter.tables {
		if parameters.Families[family] {
			s.sent = append(s.sent, &adjRIBOut{table: t, stream: s, wake: s.wake})
		}
	}
	return s
}

// Attach makes s the current stream of its neighbor, whose previous one is detached.
func (s *Stream) Attach() {
	for _, out := range s.sent {
		s.neighbor.sent[out.table.family].Store(out)
	}
}

// Configure moves an attached stream to the update groups that match config. The first call schedules the whole table.
func (s *Stream) Configure(config *Config) {
	for _, out := range s.sent {
		out.joinGroup(bgp.EncodeNextHop(config.LocalNextHops[out.table.family]), out.newExportRules(config))
	}
}

// Detach ends the output without an error. The neighbor keeps what it holds and what is pending for it.
func (s *Stream) Detach() {
	if s.isDetached.Swap(true) {
		return
	}
	for _, out := range s.sent {
		out.chunkMutex.Lock()
		out.table.mutex.Lock()
		s.neighbor.sent[out.table.family].Store(nil)
		out.endConnection()
		out.table.mutex.Unlock()
		out.chunkMutex.Unlock()
	}
}

// IsDetached reports whether Detach has been called. It takes no lock.
func (s *Stream) IsDetached() bool { return s.isDetached.Load() }

// AllowEndOfRIB makes Export send the marker of family, once, behind everything
// that was imported or requested before the call. It does not block.
func (s *Stream) AllowEndOfRIB(family route.Family) {
	if out := s.findAdjRIBOut(family); out != nil && !out.isEndOfRIBRequested.Swap(true) {
		s.exporter.host.CallWhenPublished(out.scheduleEndOfRIB)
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

func (s *Stream) isClosed() bool { return hotloop.IsClosed(s.closed) }
