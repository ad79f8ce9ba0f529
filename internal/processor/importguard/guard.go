// Package importguard finds an UPDATE that kills the processor which applies it.
//
// While messages are imported, their fingerprints stand in a record that both
// processors share and that outlives them. A process can die at any time, so only
// a message that was being applied at two deaths is a suspect. It is applied once
// more, alone. A process that dies then has found the fatal one. A kill from
// outside the router does not count as a death.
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

	"nsfr/internal/chassis/fabric"
	"nsfr/internal/chassis/fib"
	"nsfr/internal/wire/bgp"
	"nsfr/internal/wire/route"
)

const (
	// recordOffset differs for each layout of record, so that two versions can share the file.
	recordOffset = 1 << 30
	// maxMessageCount is the number of messages that are imported together.
	maxMessageCount = 4096
	// generationCount covers the running process of a slot and its last two predecessors.
	generationCount = 3
)

// record is the file's content. Only the pages in use take memory.
type record struct {
	startCounts [fabric.ProcessorCount]uint32
	processes   [fabric.ProcessorCount * generationCount]processRecord
}

// processRecord has one element for each source.
type processRecord struct {
	headers      [fib.MaxSource + 1]header
	fingerprints [fib.MaxSource + 1][maxMessageCount]uint32
}

type header struct {
	address      [16]byte
	messageCount uint32
	isAlone      bool
	isApplying   atomic.Bool
}

// Guard is safe for concurrent use by different sources.
type Guard struct {
	record        *record
	own, previous *processRecord
	// FatalNeighbor is valid if the previous process died of that neighbor's suspect.
	FatalNeighbor netip.Addr
	// exclusion is held exclusively while a suspect is applied.
	exclusion sync.RWMutex
}

// Open keeps the record of the processor in slot in file, for the life of the
// process. With a nil file, nothing outlives the process.
func Open(file *os.File, slot int) (*Guard, error) {
	const size = int(unsafe.Sizeof(record{}))
	descriptor, offset, flags := -1, int64(0), unix.MAP_PRIVATE|unix.MAP_ANONYMOUS
	if file != nil {
		descriptor, offset, flags = int(file.Fd()), recordOffset, unix.MAP_SHARED
		// Unlike a truncation, this never shrinks the other processor's mapping.
		if _, err := file.WriteAt([]byte{0}, offset+int64(size)); err != nil {
			return nil, fmt.Errorf("size the import record: %w", err)
		}
	}
	memory, err := unix.Mmap(descriptor, offset, size, unix.PROT_READ|unix.PROT_WRITE, flags)
	if err != nil {
		return nil, fmt.Errorf("map the import record: %w", err)
	}
	shared := (*record)(unsafe.Pointer(&memory[0]))
	generations, startCount := shared.processes[slot*generationCount:], &shared.startCounts[slot]
	g, previous := &Guard{record: shared, own: &generations[(*startCount+1)%generationCount]}, &generations[*startCount%generationCount]
	g.previous = previous
	clear(g.own.headers[:])
	*startCount++
	for source := range previous.headers {
		if header := &previous.headers[source]; header.isAlone && header.isApplying.Load() {
			g.FatalNeighbor = netip.AddrFrom16(header.address).Unmap()
		}
	}
	return g, nil
}

// ClearPreviousDeath states that no UPDATE has caused the death of the previous process
// in this slot. Call it before any other use of g.
func (g *Guard) ClearPreviousDeath() {
	g.FatalNeighbor = netip.Addr{}
	for source := range g.previous.headers {
		g.previous.headers[source].isApplying.Store(false)
	}
}

// listSuspects returns the fingerprints that two other processes were applying for a neighbor.
func (g *Guard) listSuspects(source route.SourceID, address [16]byte) map[uint32]bool {
	var lists [][]uint32
	for index := range g.record.processes {
		other := &g.record.processes[index]
		if header := &other.headers[source]; other != g.own && header.isApplying.Load() && header.address == address {
			lists = append(lists, other.fingerprints[source][:min(header.messageCount, maxMessageCount)])
		}
	}
	suspects, firstLists := map[uint32]bool{}, map[uint32]int{}
	if len(lists) < 2 {
		return suspects
	}
	for index, list := range lists {
		for _, fingerprint := range list {
			if first, isKnown := firstLists[fingerprint]; !isKnown {
				firstLists[fingerprint] = index
			} else if first != index {
				suspects[fingerprint] = true
			}
		}
	}
	return suspects
}

// Importer applies the UPDATEs of one neighbor through a Guard.
type Importer struct {
	Guard    *Guard
	Source   route.SourceID
	Neighbor netip.Addr
	// Apply imports whole UPDATE messages, and sets isApplying except while it waits.
	Apply func(updates []byte, isApplying *atomic.Bool) error
	// BeforeSuspect precedes each suspect, and may refuse it.
	BeforeSuspect func() error

	// suspects is nil before the first Import. A message leaves it once it has been applied.
	suspects  map[uint32]bool
	hasFailed bool
}

// ClearEarlierDeaths states that Import has been given everything that earlier
// processes may have been applying. Unless it failed, none of that is fatal.
func (i *Importer) ClearEarlierDeaths() {
	if i.hasFailed {
		return
	}
	for index := range i.Guard.record.processes {
		if header := &i.Guard.record.processes[index].headers[i.Source]; header.address == i.Neighbor.As16() {
			header.isApplying.Store(false)
		}
	}
}

// Import applies whole UPDATE messages in order.
func (i *Importer) Import(updates []byte) error {
	if i.suspects == nil {
		i.suspects = i.Guard.listSuspects(i.Source, i.Neighbor.As16())
	}
	fingerprints := &i.Guard.own.fingerprints[i.Source]
	for len(updates) > 0 {
		size, count, isSuspect := 0, 0, false
		for ; size < len(updates) && count < maxMessageCount && !isSuspect; count++ {
			length := bgp.GetMessageLength(updates[size:])
			fingerprint := getFingerprint(updates[size : size+length])
			if len(i.suspects) > 0 && i.suspects[fingerprint] {
				if count > 0 {
					break
				}
				isSuspect = true
			}
			fingerprints[count], size = fingerprint, size+length
		}
		if err := i.applyRecorded(updates[:size], count, isSuspect); err != nil {
			i.hasFailed = true
			return err
		}
		if isSuspect {
			delete(i.suspects, fingerprints[0])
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
	header := &i.Guard.own.headers[i.Source]
	header.address, header.messageCount, header.isAlone = i.Neighbor.As16(), uint32(messageCount), isSuspect
	return i.Apply(updates, &header.isApplying)
}

// getFingerprint reads only the length and the end of message, which is usually
// its last prefixes. A collision merely makes another message a suspect.
func getFingerprint(message []byte) uint32 {
	const multiplier = 0x9e3779b97f4a7c15
	return uint32((binary.LittleEndian.Uint64(message[len(message)-8:]) + uint64(len(message))) * multiplier >> 32)
}
