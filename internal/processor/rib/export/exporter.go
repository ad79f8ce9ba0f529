package export

import (
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"nsfr/internal/processor/rib/hotloop"
	"nsfr/internal/processor/rib/locks"
	"nsfr/internal/wire/route"
)

// ErrClosed reports the use of a closed RIB or Stream.
var ErrClosed = errors.New("the RIB or its stream is closed")

// Limits are the sizes of the export's queues and batches. Tests reduce them.
type Limits struct {
	// BatchSize is the number of prefixes above which a dirtySet is split, and
	// SmallBatchSize the number up to which the publisher encodes it.
	BatchSize, SmallBatchSize int
	// MaxBatchBytes limits the UPDATEs of a batch. Its other prefixes become dirty again.
	MaxBatchBytes int
	// MaxPrecedenceTime limits the strict precedence of one kind of change over another.
	// It is the time within which an expired route must be withdrawn.
	MaxPrecedenceTime time.Duration
	// A member may fall behind by about two encoded tables, in bytes. Its queue then
	// becomes bits in its backlog, so a slow reader costs bounded memory and delays nobody.
	MinLagSize, LagSizePerPrefix int
	// Nothing preempts or cancels the bytes of a Write, so their number follows the
	// reader: it halves after a Write that took maxWriteTime, and doubles after a faster one that was full.
	MinWriteSize, MaxWriteSize int
}

// DefaultLimits are those of a new Exporter.
var DefaultLimits = Limits{
	BatchSize: 1 << 16, SmallBatchSize: 8192,
	MaxBatchBytes: 8 << 20, MaxPrecedenceTime: 2 * time.Second,
	MinLagSize: 256 << 10, LagSizePerPrefix: 64,
	MinWriteSize: 8 << 10, MaxWriteSize: 128 << 10,
}

// Host is the RIB as a whole. Export may call its methods with any lock held.
type Host interface {
	// GetCoreCount bounds the encoders that run at once.
	GetCoreCount() int
	// IsStandby reports whether the streams only record what they would send.
	IsStandby() bool
	// IsLoading reports whether the cards may hold entries that the RIB has yet to load.
	IsLoading() bool
	// TracksSequences reports whether every published change has its own FIB sequence number, which watermarks require.
	TracksSequences() bool
	// ExpectsPromotion reports whether background work must stop, because a takeover would wait for it.
	ExpectsPromotion() bool
	// CallWhenPublished calls action later, once everything that was imported before the call is published.
	CallWhenPublished(action func())
}

// Options connect an Exporter to its RIB.
type Options struct {
	Host Host
	// Access keeps the prefix IDs valid. It is closed with RecordLock held exclusively too.
	Access *locks.Access
	// RecordLock is held shared to read the records of a Loc-RIB.
	RecordLock *sync.RWMutex
	// Done is closed when the RIB closes.
	Done <-chan struct{}
}

// Exporter is the state that all streams and families share. Each Table has the rest.
type Exporter struct {
	// Limits may change only while nothing is exported.
	Limits Limits
	// EncodeSlots and each of chunkSlots, which are never closed, have one slot for each core. Streams wait for the
	// latter instead of in the Go scheduler's queue, where import, selection and the API would be behind all of them.
	EncodeSlots locks.TicketSemaphore
	chunkSlots  [priorityCount]chan struct{}

	// This group is from Options.
	host       Host
	access     *locks.Access
	recordLock *sync.RWMutex
	done       <-chan struct{}

	tables [route.FamilyCount]*Table
	// publishMutex is held during a publication.
	publishMutex sync.Mutex
	// batchCount counts the batches, and encodedPrefixCount the prefixes of those that needed an encoder.
	batchCount, encodedPrefixCount atomic.Uint64
	// encodingCount is the number of running calls of encodeNextBatch.
	encodingCount atomic.Int64
	// recordingDeadline is nil unless a promotion waits for RecordExports.
	recordingDeadline atomic.Pointer[time.Time]
}

// New returns an Exporter. NewTable must follow for each family.
func New(options Options) *Exporter {
	x := &Exporter{
		Limits: DefaultLimits, host: options.Host, access: options.Access, recordLock: options.RecordLock, done: options.Done,
	}
	x.EncodeSlots.SetCapacity(x.host.GetCoreCount())
	for priority := range priorityCount {
		x.chunkSlots[priority] = make(chan struct{}, x.host.GetCoreCount())
	}
	return x
}

// PausePublication waits for a running Table.Publish, and blocks further ones until ResumePublication.
// A commit thus changes the rules only between two.
func (x *Exporter) PausePublication() { x.publishMutex.Lock() }

// ResumePublication follows PausePublication.
func (x *Exporter) ResumePublication() { x.publishMutex.Unlock() }

// WakeStreams follows the publication of both families, so that a stream makes one write.
func (x *Exporter) WakeStreams() {
	for _, table := range x.tables {
		table.encodeSmallBatches()
	}
	for _, table := range x.tables {
		table.WakeMembers()
	}
}

// IsEncoding reports whether a batch is being encoded. It takes no lock.
func (x *Exporter) IsEncoding() bool { return x.encodingCount.Load() > 0 }

func (x *Exporter) runInParallel(count int, action func(index int)) {
	hotloop.RunInParallel(x.host.GetCoreCount(), count, action)
}
