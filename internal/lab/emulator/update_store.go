package emulator

import (
	"sync"
	"sync/atomic"

	"nsfr/internal/lab/workload"
)

// The capacities of a segment, which takes about 0.8 MB. UPDATEs of a typical table fill the three at the same rate.
const (
	segmentMessageSize  = 512 << 10
	segmentSectionCount = 6 << 10
	segmentIndexCount   = 32 << 10
)

const (
	// storedTableCount is the capacity of an UpdateStore in tables.
	storedTableCount = 3
	minSegmentCount  = 4
	// positionBits is the width of the section position in a sectionAddress.
	positionBits = 16
)

// sectionAddress holds a segment number and the position of a section in that segment.
type sectionAddress = uint32

// UpdateStore is the memory of any number of UpdateCaches: a ring of segments
// that are allocated at their first use and then overwritten, so it produces
// no garbage. It is safe for concurrent use.
type UpdateStore struct {
	prefixCount int
	segments    []segment

	// mutex serializes appends, which go to segments[current].
	mutex   sync.Mutex
	current int
}

// segment is an append-only decodedBlock without foreign prefixes. Each section
// is a whole UPDATE, and the messages are contiguous and have zeroed next hops.
type segment struct {
	// mutex is held for reading while a run is in use, and for writing to empty the segment.
	mutex sync.RWMutex
	// The slices of block have a fixed length. Readers use the first sectionCount sections.
	block        decodedBlock
	sectionCount atomic.Uint32
}

// NewUpdateStore returns a store for speakers whose feeds belong to universe.
func NewUpdateStore(universe *workload.Universe) *UpdateStore {
	segmentCount := minSegmentCount + storedTableCount*universe.Len()/segmentIndexCount
	return &UpdateStore{prefixCount: universe.Len(), segments: make([]segment, segmentCount)}
}

// appendSections copies sections of block, which must fit the definition of a
// segment, and appends their addresses to addresses. It stops early if every segment is in use.
func (s *UpdateStore) appendSections(addresses []sectionAddress, block *decodedBlock, sections []decodedSection) []sectionAddress {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for {
		start, end := s.segments[s.current].appendSections(block, sections)
		for position := start; position < end; position++ {
			addresses = append(addresses, sectionAddress(s.current<<positionBits|position))
		}
		if sections = sections[end-start:]; len(sections) == 0 || !s.advanceSegment() {
			return addresses
		}
	}
}

// advanceSegment empties the oldest segment that no reader uses, and makes it the current one.
func (s *UpdateStore) advanceSegment() (isFound bool) {
	for range s.segments {
		s.current = (s.current + 1) % len(s.segments)
		if s.segments[s.current].tryReset() {
			return true
		}
	}
	return false
}

func (s *segment) tryReset() bool {
	if !s.mutex.TryLock() {
		return false
	}
	defer s.mutex.Unlock()
	if s.block.sections == nil {
		s.block.sections = make([]decodedSection, segmentSectionCount)
		s.block.indexes, s.block.messages = make([]uint32, segmentIndexCount), make([]byte, segmentMessageSize)
	}
	s.sectionCount.Store(0)
	return true
}

// appendSections copies as many of the sections of source as fit, and returns the range of their positions.
func (s *segment) appendSections(source *decodedBlock, sections []decodedSection) (start, end int) {
	start = int(s.sectionCount.Load())
	var indexCount, messageSize int
	if end = start; end > 0 {
		last := &s.block.sections[end-1]
		indexCount, messageSize = int(last.indexes.end), int(last.message.end)
	}
	for position, section := range sections {
		indexes, message := source.indexes[section.indexes.start:section.indexes.end], source.getMessage(&section)
		if end == len(s.block.sections) || indexCount+len(indexes) > len(s.block.indexes) || messageSize+len(message) > len(s.block.messages) {
			break
		}
		section.indexes, section.message = newSpan(indexCount, len(indexes)), newSpan(messageSize, len(message))
		indexCount += copy(s.block.indexes[indexCount:], indexes)
		messageSize += copy(s.block.messages[messageSize:], message)
		section.isLast = position == len(sections)-1
		s.block.sections[end] = section
		end++
	}
	s.sectionCount.Store(uint32(end))
	return start, end
}

// visitRun calls visit with the sections from address to the end of its
// segment, unless there are none. The run is valid until visit returns.
func (s *UpdateStore) visitRun(address sectionAddress, visit func(sectionRun)) {
	segment := &s.segments[address>>positionBits]
	if !segment.mutex.TryRLock() {
		return
	}
	defer segment.mutex.RUnlock()
	if start, end := address%(1<<positionBits), segment.sectionCount.Load(); start < end {
		visit(sectionRun{&segment.block, segment.block.sections[start:end]})
	}
}
