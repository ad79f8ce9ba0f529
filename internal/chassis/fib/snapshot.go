package fib

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"

	"golang.org/x/sys/unix"

	"nsfr/internal/platform/binarycodec"
	"nsfr/internal/wire/route"
)

const (
	snapshotVersion = 2
	// maxSnapshotSize allows about 100 million IPv4 routes.
	maxSnapshotSize    = 1 << 30
	snapshotHeaderSize = 12
	fingerprintsField  = "Fingerprints"
)

// Snapshot is the whole state of a replica at one position.
//
// Its encoding is three big-endian 32-bit numbers (version, metadata size,
// routes size), the metadata (package binarycodec), Routes, Records and Annotations.Words.
// Annotations.Fingerprints is the last field of the metadata, which a reader may skip.
type Snapshot struct {
	Position  Position  `json:"position"`
	Directory Directory `json:"directory"`
	Routes    Changes   `json:"-"`
	// Expired holds the removals of expired routes that neighbors may still hold.
	// A prefix that has another source now has that entry instead, and is also in Routes.
	Expired Changes `json:"expired,omitempty"`
	// Records is set by Replica.AddRecords, and may be omitted for a replica that has RecordDigest.
	Records      Records `json:"-"`
	RecordDigest uint64  `json:"record_digest,omitempty"`
	// RecordsSize is the length of Records in the encoding. WriteTo sets it.
	RecordsSize int `json:"records_size,omitempty"`
	// Annotations belong to Routes. WriteTo sets AnnotationsSize to the length of their Words.
	Annotations     Annotations `json:"-"`
	AnnotationsSize int         `json:"annotations_size,omitempty"`
	// RouteCounts and digest are set by CountRoutes.
	RouteCounts [route.FamilyCount]int `json:"-"`
	digest      uint64
	// filter and nextHops are those of the replica's lookups. They are not encoded.
	filter   *expiryFilter
	nextHops *nextHopTable
}

// CountRoutes validates Routes and Expired, and sets RouteCounts.
func (s *Snapshot) CountRoutes() error {
	var totals Table
	err := s.Routes.walkValues(func(prefix route.Prefix, value uint64) { totals.recordChange(prefix, 0, value) })
	s.RouteCounts, s.digest = totals.counts, totals.digest
	skipValue := func(route.Prefix, uint64) {}
	err = errors.Join(err, s.Annotations.checkCount(totals.countRoutes()))
	return errors.Join(err, s.Expired.walkValues(skipValue))
}

// TakeSnapshot copies the whole replica. It delays updates but not forwarding.
func (r *Replica) TakeSnapshot() Snapshot {
	r.lockTable()
	defer r.mutex.Unlock()
	return r.encodeSnapshot(make([]byte, r.getSnapshotBufferSize()))
}

// WriteSnapshot writes a snapshot to writer, which may block.
func (r *Replica) WriteSnapshot(writer io.Writer) error {
	return r.BorrowSnapshot(func(snapshot Snapshot) error {
		_, err := snapshot.WriteTo(writer)
		return err
	})
}

// BorrowSnapshot calls use, with no lock held, on a snapshot whose routes are
// valid until use returns. They are outside the Go heap, where they would start
// a collection and then stay resident, nearly doubling the memory of a card.
func (r *Replica) BorrowSnapshot(use func(Snapshot) error) error {
	r.lockTable()
	buffer, err := unix.Mmap(-1, 0, max(r.getSnapshotBufferSize(), 1), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil {
		r.mutex.Unlock()
		return fmt.Errorf("allocate FIB snapshot: %w", err)
	}
	snapshot := r.encodeSnapshot(buffer)
	r.mutex.Unlock()
	err = use(snapshot)
	return errors.Join(err, unix.Munmap(buffer))
}

func (t *Table) countRoutes() int { return t.counts[route.IPv4] + t.counts[route.IPv6] }

func (r *Replica) getSnapshotBufferSize() int {
	return r.getRoutesSize() + r.table.countRoutes()*(AnnotationSize+FingerprintSize)
}

func (r *Replica) getRoutesSize() int {
	return r.table.counts[route.IPv4]*ipv4ChangeSize + r.table.counts[route.IPv6]*ipv6ChangeSize + r.table.wideCount*wideValueSize
}

// encodeSnapshot returns a snapshot whose routes are in buffer. The caller holds mutex.
func (r *Replica) encodeSnapshot(buffer []byte) Snapshot {
	routesSize := r.getRoutesSize()
	wordsEnd := routesSize + r.table.countRoutes()*AnnotationSize
	routes := Changes(buffer[:0:routesSize])
	annotations := r.table.appendAnnotations(Annotations{buffer[routesSize:routesSize:wordsEnd], buffer[wordsEnd:wordsEnd]})
	for _, family := range route.Families {
		r.table.walkValues(family, func(prefix route.Prefix, value uint64) { routes = routes.appendValue(prefix, value) })
	}
	snapshot := Snapshot{Position: r.position, Directory: r.directory.clone(), Routes: routes, filter: r.table.filter.Load()}
	snapshot.Annotations, snapshot.Expired = annotations, r.expiryLog.listPrefixes(r.table)
	r.addRecords(&snapshot, 0)
	return snapshot
}

// WriteTo implements io.WriterTo.
func (s Snapshot) WriteTo(writer io.Writer) (int64, error) {
	s.RecordsSize, s.AnnotationsSize = len(s.Records), len(s.Annotations.Words)
	metadata, fingerprints := binarycodec.Append(nil, s), s.Annotations.Fingerprints
	if len(fingerprints) > 0 {
		metadata = binarycodec.AppendFieldHeader(metadata, fingerprintsField, len(fingerprints))
	}
	header := binary.BigEndian.AppendUint32(nil, snapshotVersion)
	header = binary.BigEndian.AppendUint32(header, uint32(len(metadata)+len(fingerprints)))
	header = binary.BigEndian.AppendUint32(header, uint32(len(s.Routes)))
	buffers := net.Buffers{header, metadata, fingerprints, s.Routes, s.Records, s.Annotations.Words}
	buffers = slices.DeleteFunc(buffers, func(part []byte) bool { return len(part) == 0 })
	return buffers.WriteTo(writer)
}

// ReadSnapshot reads exactly one snapshot from reader.
func ReadSnapshot(reader io.Reader) (Snapshot, error) {
	var header [snapshotHeaderSize]byte
	if _, err := io.ReadFull(reader, header[:]); err != nil {
		return Snapshot{}, fmt.Errorf("read FIB snapshot header: %w", err)
	}
	if version := binary.BigEndian.Uint32(header[:]); version != snapshotVersion {
		return Snapshot{}, fmt.Errorf("FIB snapshot has version %d, expected %d", version, snapshotVersion)
	}
	metadataSize := int64(binary.BigEndian.Uint32(header[4:]))
	size := metadataSize + int64(binary.BigEndian.Uint32(header[8:]))
	if size > maxSnapshotSize {
		return Snapshot{}, fmt.Errorf("FIB snapshot has %d bytes, the limit is %d", size, maxSnapshotSize)
	}
	// Deadlines are relative, so reading the fingerprints or the routes first would postpone them.
	metadata, fingerprintsSize, err := binarycodec.ReadFieldsBefore(reader, int(metadataSize), fingerprintsField)
	if err != nil {
		return Snapshot{}, fmt.Errorf("read FIB snapshot metadata of %d bytes: %w", metadataSize, err)
	}
	snapshot, err := binarycodec.Decode[Snapshot](metadata)
	if err != nil {
		return Snapshot{}, fmt.Errorf("decode FIB snapshot metadata: %w", err)
	}
	if snapshot.Annotations.Fingerprints, err = readSection(reader, "fingerprints", fingerprintsSize); err != nil {
		return Snapshot{}, err
	}
	snapshot.Routes = make(Changes, size-metadataSize)
	if _, err := io.ReadFull(reader, snapshot.Routes); err != nil {
		return Snapshot{}, fmt.Errorf("read FIB snapshot of %d bytes: %w", size, err)
	}
	snapshot.Records, err = readSection(reader, "records", snapshot.RecordsSize)
	if err == nil {
		snapshot.Annotations.Words, err = readSection(reader, "annotations", snapshot.AnnotationsSize)
	}
	if err != nil {
		return Snapshot{}, err
	}
	return snapshot, nil
}

// readSection returns nil if size is 0.
func readSection(reader io.Reader, name string, size int) ([]byte, error) {
	if size < 0 || size > maxSnapshotSize {
		return nil, fmt.Errorf("FIB snapshot has %d bytes of %s, the limit is %d", size, name, maxSnapshotSize)
	}
	section := append([]byte(nil), make([]byte, size)...)
	if _, err := io.ReadFull(reader, section); err != nil {
		return nil, fmt.Errorf("read FIB %s of %d bytes: %w", name, size, err)
	}
	return section, nil
}
