// Package importguard finds an UPDATE that kills the processor which applies it.
//
// While messages are imported, their fingerprints stand in a record that outlives
// the process. Its replacement reads them as suspects. Most are innocent, since a
// process can die at any time, so a suspect is applied again: but alone, and after
// the caller has arranged that a further death holds its neighbor down.
package importguard

import (
	"encoding/binary"
	"fmt"
	"net/netip"
	"os"
	"sync"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"

	"nsfr/internal/chassis/fib"
	"nsfr/internal/wire/bgp"
	"nsfr/internal/wire/route"
)

const (
	recordVersion = 1
	// maxMessageCount is the number of messages that are imported together.
	maxMessageCount = 4096
)

// record has one element for each source. Only the pages in use take memory.
type record struct {
	version uint32
	headers [fib.MaxSource + 1]struct {
		address      [16]byte
		messageCount atomic.Uint32
	}
	fingerprints [fib.MaxSource + 1][maxMessageCount]uint32
}

// Guard is safe for concurrent use by different sources.
type Guard struct {
	record *record
	// suspects is immutable.
	suspects map[[16]byte]map[uint32]bool
	// exclusion is held exclusively while a suspect is applied.
	exclusion sync.RWMutex
}

// Open reads the suspects from file, and keeps the record in it for the life of
// the process. With a nil file, nothing outlives the process.
func Open(file *os.File) (*Guard, error) {
	const size = int(unsafe.Sizeof(record{}))
	descriptor, flags := -1, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS
	if file != nil {
		if err := file.Truncate(int64(size)); err != nil {
			return nil, fmt.Errorf("size the import record: %w", err)
		}
		descriptor, flags = int(file.Fd()), unix.MAP_SHARED
	}
	memory, err := unix.Mmap(descriptor, 0, size, unix.PROT_READ|unix.PROT_WRITE, flags)
	if err != nil {
		return nil, fmt.Errorf("map the import record: %w", err)
	}
	g := &Guard{record: (*record)(unsafe.Pointer(&memory[0])), suspects: map[[16]byte]map[uint32]bool{}}
	for source := range g.record.headers {
		header := &g.record.headers[source]
		if count := header.messageCount.Swap(0); g.record.version == recordVersion && count > 0 && count <= maxMessageCount {
			g.suspects[header.address] = map[uint32]bool{}
			for _, fingerprint := range g.record.fingerprints[source][:count] {
				g.suspects[header.address][fingerprint] = true
			}
		}
	}
	g.record.version = recordVersion
	return g, nil
}

// Importer applies the UPDATEs of one neighbor through a Guard.
type Importer struct {
	Guard    *Guard
	Source   route.SourceID
	Neighbor netip.Addr
	// Apply imports whole UPDATE messages.
	Apply func(updates []byte) error
	// RunSuspect calls apply once a death would hold the neighbor down, or returns an error.
	RunSuspect func(apply func() error) error
}

// Import applies whole UPDATE messages in order.
func (i *Importer) Import(updates []byte) error {
	address := i.Neighbor.As16()
	header, fingerprints, suspects := &i.Guard.record.headers[i.Source], &i.Guard.record.fingerprints[i.Source], i.Guard.suspects[address]
	header.address = address
	for len(updates) > 0 {
		size, count, isSuspect := 0, 0, false
		for ; size < len(updates) && count < maxMessageCount; count++ {
			length := bgp.GetMessageLength(updates[size:])
			fingerprint := getFingerprint(updates[size : size+length])
			if suspects != nil && suspects[fingerprint] != isSuspect {
				if count > 0 {
					break
				}
				isSuspect = true
			}
			fingerprints[count], size = fingerprint, size+length
		}
		apply := func() error {
			header.messageCount.Store(uint32(count))
			defer header.messageCount.Store(0)
			return i.Apply(updates[:size])
		}
		if err := i.run(apply, isSuspect); err != nil {
			return err
		}
		updates = updates[size:]
	}
	return nil
}

func (i *Importer) run(apply func() error, isSuspect bool) error {
	if !isSuspect {
		i.Guard.exclusion.RLock()
		defer i.Guard.exclusion.RUnlock()
		return apply()
	}
	i.Guard.exclusion.Lock()
	defer i.Guard.exclusion.Unlock()
	return i.RunSuspect(apply)
}

// getFingerprint reads only the length and the end of message, which is usually
// its last prefixes. A collision merely makes another message a suspect.
func getFingerprint(message []byte) uint32 {
	const multiplier = 0x9e3779b97f4a7c15
	return uint32((binary.LittleEndian.Uint64(message[len(message)-8:]) + uint64(len(message))) * multiplier >> 32)
}
