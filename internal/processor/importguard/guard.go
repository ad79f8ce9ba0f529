// Package importguard finds an UPDATE that kills the processor which applies it.
//
// While messages are imported, their fingerprints stand in a record that outlives
// the process. Its replacement reads them as suspects. Most are innocent, since a
// process can die at any time, so each is applied once more, alone. A process
// that dies then has found the fatal one.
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
		isAlone      atomic.Bool
	}
	fingerprints [fib.MaxSource + 1][maxMessageCount]uint32
}

// Guard is safe for concurrent use by different sources.
type Guard struct {
	record *record
	// FatalNeighbor is valid if the previous process died of that neighbor's suspect.
	FatalNeighbor netip.Addr
	// suspects has a map[uint32]bool for each netip.Addr, which only that neighbor's Importer changes.
	suspects sync.Map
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
	g := &Guard{record: (*record)(unsafe.Pointer(&memory[0]))}
	for source := range g.record.headers {
		header := &g.record.headers[source]
		if count := header.messageCount.Swap(0); g.record.version == recordVersion && count > 0 && count <= maxMessageCount {
			neighbor, suspects := netip.AddrFrom16(header.address).Unmap(), map[uint32]bool{}
			if header.isAlone.Load() {
				g.FatalNeighbor = neighbor
			}
			for _, fingerprint := range g.record.fingerprints[source][:count] {
				suspects[fingerprint] = true
			}
			g.suspects.Store(neighbor, suspects)
		}
	}
	g.record.version = recordVersion
	return g, nil
}

// ClearSuspects records that another processor has survived the neighbor's input.
func (g *Guard) ClearSuspects(neighbor netip.Addr) { g.suspects.Delete(neighbor) }

// Importer applies the UPDATEs of one neighbor through a Guard.
type Importer struct {
	Guard    *Guard
	Source   route.SourceID
	Neighbor netip.Addr
	// Apply imports whole UPDATE messages.
	Apply func(updates []byte) error
	// BeforeSuspect precedes each suspect, and may refuse it.
	BeforeSuspect func() error
}

// Import applies whole UPDATE messages in order.
func (i *Importer) Import(updates []byte) error {
	stored, _ := i.Guard.suspects.Load(i.Neighbor)
	suspects, _ := stored.(map[uint32]bool)
	fingerprints := &i.Guard.record.fingerprints[i.Source]
	for len(updates) > 0 {
		size, count, isSuspect := 0, 0, false
		for ; size < len(updates) && count < maxMessageCount && !isSuspect; count++ {
			length := bgp.GetMessageLength(updates[size:])
			fingerprint := getFingerprint(updates[size : size+length])
			if suspects != nil && suspects[fingerprint] {
				if count > 0 {
					break
				}
				isSuspect = true
			}
			fingerprints[count], size = fingerprint, size+length
		}
		if err := i.applyRecorded(updates[:size], count, isSuspect); err != nil {
			return err
		}
		if isSuspect {
			delete(suspects, fingerprints[0])
		}
		updates = updates[size:]
	}
	return nil
}

func (i *Importer) applyRecorded(updates []byte, messageCount int, isSuspect bool) error {
	lock := i.Guard.exclusion.RLocker()
	if isSuspect {
		if err := i.BeforeSuspect(); err != nil {
			return err
		}
		lock = &i.Guard.exclusion
	}
	lock.Lock()
	defer lock.Unlock()
	header := &i.Guard.record.headers[i.Source]
	header.address = i.Neighbor.As16()
	header.isAlone.Store(isSuspect)
	header.messageCount.Store(uint32(messageCount))
	defer header.messageCount.Store(0)
	return i.Apply(updates)
}

// getFingerprint reads only the length and the end of message, which is usually
// its last prefixes. A collision merely makes another message a suspect.
func getFingerprint(message []byte) uint32 {
	const multiplier = 0x9e3779b97f4a7c15
	return uint32((binary.LittleEndian.Uint64(message[len(message)-8:]) + uint64(len(message))) * multiplier >> 32)
}
