// Package intern stores each distinct byte string once and names it by a dense ID.
//
// A string costs its bytes, an 8-byte descriptor and 5 to 11 bytes of hash
// table. There are no reference counts, which would add a cache miss to every
// route change. The owner instead passes the live IDs to Compact.
package intern

import (
	"bytes"
	"cmp"
	"fmt"
	"hash/maphash"
	"math"
	"math/bits"
	"slices"

	"nsfr/internal/processor/rib/paged"
)

const (
	// IDBits is the width of an ID. The ID 0 is never assigned.
	IDBits = 24
	// MaxLength is the length of the longest string.
	MaxLength = math.MaxUint16

	idMask      = 1<<IDBits - 1
	maxDataSize = math.MaxInt32
	// maxBucketLoad is the mean number of IDs in a bucket at which the table grows.
	maxBucketLoad = 6
	// growthStep is the number of bytes by which the data array grows.
	growthStep = 4096
	// largeLength is the length above which a string counts as large.
	largeLength = 512
	// minLargeGrowth is the least growth in bytes that HasLargeSizeDoubled reports.
	minLargeGrowth = 4 << 20
)

// ErrFull reports that a string exceeds MaxLength or the capacity of the store.
var ErrFull = fmt.Errorf("attribute sets exceed the limit of %d sets, %d bytes each or %d bytes in total", idMask, MaxLength, maxDataSize)

var hashSeed = maphash.MakeSeed()

func getHash(value []byte) uint32 {
	return uint32(maphash.Bytes(hashSeed, value))
}

type descriptor struct {
	offset     uint32
	length     uint16
	annotation uint16
}

// View reads the strings that existed when it was copied from a Store. It may
// be used concurrently with every method of the store.
type View struct {
	descriptors paged.Array[descriptor]
	data        paged.Array[byte]
}

// Get returns the string of id. The caller must not modify it.
func (v *View) Get(id uint32) []byte {
	descriptor := v.descriptors.At(id)
	return v.data.Slice(descriptor.offset, int(descriptor.length))
}

// Release frees the view that Compact returned, and invalidates all earlier ones.
func (v *View) Release() {
	v.descriptors.Release()
	v.data.Release()
}

// PrefetchDescriptor starts to load what PrefetchString reads.
func (v *View) PrefetchDescriptor(id uint32) {
	v.descriptors.Prefetch([]uint32{id})
}

// PrefetchString starts to load both ends and the middle of the string of id.
func (v *View) PrefetchString(id uint32) {
	descriptor := v.descriptors.At(id)
	v.data.Prefetch([]uint32{
		descriptor.offset, descriptor.offset + uint32(descriptor.length)/2, descriptor.offset + uint32(descriptor.length) - 1,
	})
}

// PrefetchDescriptors is PrefetchDescriptor for each of ids.
func (v *View) PrefetchDescriptors(ids []uint32) {
	v.descriptors.Prefetch(ids)
}

// PrefetchStrings starts to load both ends of the string of each of ids.
func (v *View) PrefetchStrings(ids []uint32) {
	var offsets [64]uint32
	for len(ids) > 0 { // slices.Chunk would move the caller's array to the heap.
		window := ids[:min(len(ids), len(offsets)/2)]
		for position, id := range window {
			descriptor := v.descriptors.At(id)
			offsets[2*position], offsets[2*position+1] = descriptor.offset, descriptor.offset+uint32(descriptor.length)-1
		}
		v.data.Prefetch(offsets[:2*len(window)])
		ids = ids[len(window):]
	}
}

// GetIDCapacity returns a positive value above every ID of the view.
func (v *View) GetIDCapacity() int {
	return max(1, v.descriptors.Len())
}

// Store is a set of non-empty strings. It is not safe for concurrent use.
type Store struct {
	View
	pool *paged.Pool
	// buckets is a hash table with linear probing.
	buckets paged.Array[bucket]
	// dataSize includes the unused ends of blocks, and stringSize does not.
	dataSize, stringSize int
	idLimit              uint32
	freeIDs              []uint32
	// largeSize is the total length of the large strings, and compactedLargeSize
	// its value after the last Compact.
	largeSize, compactedLargeSize int
	// replacedLargeSize sums up the calls of RecordReplacement since then.
	replacedLargeSize int
	// mayHaveDuplicates is set from AppendAll until FindCanonicalIDs.
	mayHaveDuplicates bool
}

// NewStore returns an empty store, which occupies no block.
func NewStore(pool *paged.Pool) Store {
	return Store{
		View:    View{descriptors: paged.NewArray[descriptor](pool, 0), data: paged.NewArray[byte](pool, 0)},
		pool:    pool,
		idLimit: 1,
	}
}

// Len returns the number of strings.
func (s *Store) Len() int {
	return int(s.idLimit) - 1 - len(s.freeIDs)
}

// GetSize returns the total length of the strings.
func (s *Store) GetSize() int {
	return s.stringSize
}

// GetIDLimit returns a value above every assigned ID.
func (s *Store) GetIDLimit() uint32 {
	return s.idLimit
}

// HasLargeSizeDoubled reports whether the large strings occupy twice as much as
// after the last Compact. Counting replaced strings underestimates their garbage.
func (s *Store) HasLargeSizeDoubled() bool {
	return s.largeSize > 2*s.compactedLargeSize+minLargeGrowth
}

// HasLargeGarbage reports whether half of the large strings may have been replaced.
func (s *Store) HasLargeGarbage() bool {
	return s.replacedLargeSize > s.largeSize/2+minLargeGrowth
}

// RecordReplacement tells HasLargeGarbage that a reference to id has gone. It reads
// no memory of the string unless the store has many large ones.
func (s *Store) RecordReplacement(id uint32) {
	if s.largeSize > minLargeGrowth {
		if length := int(s.descriptors.At(id).length); length > largeLength {
			s.replacedLargeSize += length
		}
	}
}

// GetAnnotation returns the address of 16 bits that the owner keeps with the
// string of id. They are zero for a new string.
func (s *Store) GetAnnotation(id uint32) *uint16 {
	return &s.descriptors.At(id).annotation
}

// ClearAnnotations zeroes every annotation.
func (s *Store) ClearAnnotations() {
	for id := uint32(1); id < s.idLimit; id++ {
		*s.GetAnnotation(id) = 0
	}
}

// InternAll stores in ids the ID of each of values, and copies the new ones. An
// empty value gets the ID 0. So does one that does not fit, and the result is
// then ErrFull.
func (s *Store) InternAll(values [][]byte, ids []uint32) (err error) {
	// The lines of a larger window would leave the cache or the TLB before their use.
	const windowSize = 128
	var hashes, scratch [windowSize]uint32
	for len(values) > 0 {
		window := values[:min(len(values), windowSize)]
		s.reserveBuckets(len(window))
		for position, value := range window {
			hashes[position] = getHash(value)
			scratch[position] = hashes[position] & uint32(s.buckets.Len()-1)
		}
		s.buckets.Prefetch(scratch[:len(window)])
		s.prefetchMatches(hashes[:len(window)], scratch[:0])
		for position, value := range window {
			ids[position] = s.intern(value, hashes[position])
			if ids[position] == 0 && len(value) > 0 {
				err = ErrFull
			}
		}
		values, ids = values[len(window):], ids[len(window):]
	}
	return err
}

// InternChanged is InternAll for a caller that has filled ids with a guess for each of values: an assigned ID, or 0.
func (s *Store) InternChanged(values [][]byte, ids []uint32) (err error) {
	const windowSize = 64
	var changedValues [windowSize][]byte
	var changedPositions, changedIDs [windowSize]uint32
	hasStrings := s.descriptors.Len() > 0
	s.PrefetchDescriptors(ids[:min(windowSize, len(values))])
	for window := range slices.Chunk(values, windowSize) {
		if hasStrings {
			s.PrefetchStrings(ids[:len(window)])
			s.PrefetchDescriptors(ids[len(window):min(len(window)+windowSize, len(ids))])
		}
		count := 0
		for position, value := range window {
			if len(value) == 0 {
				ids[position] = 0
			} else if ids[position] == 0 || !bytes.Equal(s.Get(ids[position]), value) {
				changedValues[count], changedPositions[count] = value, uint32(position)
				count++
			}
		}
		err = cmp.Or(err, s.InternAll(changedValues[:count], changedIDs[:]))
		for index, position := range changedPositions[:count] {
			ids[position] = changedIDs[index]
		}
		ids = ids[len(window):]
	}
	return err
}

// prefetchMatches starts to load the strings that intern will compare for hashes.
func (s *Store) prefetchMatches(hashes, matches []uint32) {
	for _, hash := range hashes {
		if bucket := s.getBucket(hash); bucket.matchTag(hash) != 0 {
			matches = append(matches, bucket.getID(bucket.matchTag(hash)))
		}
	}
	s.PrefetchDescriptors(matches)
	s.PrefetchStrings(matches)
}

func (s *Store) getBucket(position uint32) *bucket {
	return s.buckets.At(position & uint32(s.buckets.Len()-1))
}

// find returns the ID of value, or 0 and the bucket where it belongs.
func (s *Store) find(value []byte, hash uint32) (uint32, *bucket) {
	for position := hash; ; position++ {
		bucket := s.getBucket(position)
		for matches := bucket.matchTag(hash); matches != 0; matches &= matches - 1 {
			if id := bucket.getID(matches); bytes.Equal(s.Get(id), value) {
				return id, nil
			}
		}
		if !bucket.isFull() {
			return 0, bucket
		}
	}
}

func (s *Store) intern(value []byte, hash uint32) uint32 {
	id, bucket := s.find(value, hash)
	if id == 0 {
		id = s.storeString(value)
		if id != 0 {
			bucket.add(hash, id)
		}
	}
	return id
}

// AppendAll is InternAll without the search for equal strings. It drops the hash
// table, which the next InternAll builds again.
func (s *Store) AppendAll(values [][]byte, ids []uint32) (err error) {
	s.buckets.Release()
	s.mayHaveDuplicates = true
	for position, value := range values {
		ids[position] = s.storeString(value)
		if ids[position] == 0 && len(value) > 0 {
			err = ErrFull
		}
	}
	return err
}

// FindCanonicalIDs maps each ID to one that is the same for all equal strings, or returns nil if
// all strings are distinct. The caller must replace its IDs, and free the others with Compact.
func (s *Store) FindCanonicalIDs() []uint32 {
	if !s.mayHaveDuplicates {
		return nil
	}
	s.mayHaveDuplicates = false
	s.reserveBuckets(1)
	canonicalIDs := make([]uint32, s.idLimit)
	for id := uint32(1); id < s.idLimit; id++ {
		if s.descriptors.At(id).length > 0 {
			canonicalIDs[id], _ = s.find(s.Get(id), getHash(s.Get(id)))
		}
	}
	return canonicalIDs
}

// storeString returns 0 if value is empty or does not fit.
func (s *Store) storeString(value []byte) uint32 {
	if len(value) == 0 || len(value) > MaxLength || s.Len() == idMask || s.dataSize > maxDataSize-2*paged.BlockSize {
		return 0
	}
	id := s.allocateID()
	*s.descriptors.At(id) = descriptor{offset: s.appendData(value), length: uint16(len(value))}
	return id
}

// Compact moves the strings for whose IDs isLive is set to new memory, with their IDs
// and annotations, and frees the other IDs. Earlier views stay valid until the
// caller releases the returned one.
func (s *Store) Compact(isLive []bool) (previous View) {
	previous, mayHaveDuplicates := s.View, s.mayHaveDuplicates
	s.buckets.Release()
	*s = NewStore(s.pool)
	s.mayHaveDuplicates = mayHaveDuplicates
	var freeIDs []uint32
	for id := uint32(1); int(id) < len(isLive); id++ {
		if !isLive[id] {
			continue
		}
		for s.idLimit < id {
			freeIDs = append(freeIDs, s.allocateID())
		}
		moved := *previous.descriptors.At(id)
		moved.offset = s.appendData(previous.Get(id))
		*s.descriptors.At(s.allocateID()) = moved
	}
	s.freeIDs, s.compactedLargeSize = freeIDs, s.largeSize
	return previous
}

func (s *Store) allocateID() uint32 {
	if last := len(s.freeIDs) - 1; last >= 0 {
		id := s.freeIDs[last]
		s.freeIDs = s.freeIDs[:last]
		return id
	}
	if int(s.idLimit) >= s.descriptors.Len() {
		const idStep = 512
		s.descriptors.Grow(s.descriptors.Len() + idStep)
	}
	s.idLimit++
	return s.idLimit - 1
}

// appendData copies value into one block of the data array and returns its offset.
func (s *Store) appendData(value []byte) uint32 {
	if available := paged.BlockSize - s.dataSize%paged.BlockSize; len(value) > available {
		s.dataSize += available
	}
	offset := uint32(s.dataSize)
	s.dataSize += len(value)
	s.stringSize += len(value)
	if len(value) > largeLength {
		s.largeSize += len(value)
	}
	if s.dataSize > s.data.Len() {
		s.data.Grow((s.dataSize + growthStep - 1) / growthStep * growthStep)
	}
	copy(s.data.Slice(offset, len(value)), value)
	return offset
}

// Reserve spares the next addedCount strings a rebuild of the hash table, and reports whether it has rebuilt that itself.
func (s *Store) Reserve(addedCount int) (hasRebuilt bool) {
	bucketCount := s.buckets.Len()
	s.reserveBuckets(addedCount)
	return s.buckets.Len() != bucketCount
}

// reserveBuckets rebuilds the hash table unless it has room for addedCount more strings.
func (s *Store) reserveBuckets(addedCount int) {
	required := (s.Len() + addedCount) / maxBucketLoad
	if required < s.buckets.Len() {
		return
	}
	s.buckets.Release()
	s.buckets = paged.NewArray[bucket](s.pool, 1<<bits.Len(uint(required)))
	// The bucket of each string loads while the following strings are hashed.
	const distance = 16
	var hashes [distance]uint32
	for id := uint32(1); id < s.idLimit+distance; id++ {
		hash := &hashes[id%distance]
		if id > distance && s.descriptors.At(id-distance).length > 0 {
			position := *hash
			for s.getBucket(position).isFull() {
				position++
			}
			s.getBucket(position).add(*hash, id-distance)
		}
		if id < s.idLimit && s.descriptors.At(id).length > 0 {
			*hash = getHash(s.Get(id))
			s.buckets.Prefetch([]uint32{*hash & uint32(s.buckets.Len()-1)})
		}
	}
}
