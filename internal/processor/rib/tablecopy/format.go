package tablecopy

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"

	"nsfr/internal/processor/rib/hotloop"
	"nsfr/internal/wire/route"
)

// A copy consists of one section of prefixes and one section of paths for each
// neighbor. A section is a series of records, with little-endian numbers:
//
//	kind (1) | family (1) | length of the payload (4) | payload | checksum (4)
//
// The checksum is the CRC-32C of all headers and payloads of the section so far.
//
//	prefixes  startPrefixes, for each family [prefixCount, prefixes...], end
//	paths     startPaths, for each family [feed, (sets | classes | numberedPaths | listedPaths)..., staleMarks...]
//	          and baselinePathCount, end
//
// The prefixes of a family are numbered from 0 in their order, and the sets of
// a feed from 1. A run is 4 bytes: a set number (24 bits), which is 0 for no
// path, above the number of consecutive paths that have it, minus 1 (8 bits).
const formatVersion = 1

type recordKind uint8

const (
	// recordStartPrefixes and recordStartPaths hold formatVersion (4).
	recordStartPrefixes recordKind = iota + 1
	recordStartPaths
	recordEnd
	// recordPrefixCount holds an estimate of the number of prefixes (4).
	recordPrefixCount
	// recordPrefixes holds NLRI.
	recordPrefixes
	// recordFeed holds an estimate of the number of paths (4), and the FirstAS (4),
	// NextHop (16) and IsIdentity (1) of the setcodec.Codec of its sets.
	recordFeed
	// recordSets holds compact attribute sets, each after its length (2).
	recordSets
	// recordNumberedPaths holds the number of its first prefix (4) and runs.
	recordNumberedPaths
	// recordListedPaths holds the length of its NLRI (4), the NLRI and runs.
	recordListedPaths
	// recordClasses may directly precede a record of paths. It holds a Digest (32),
	// the number of classes (4), the classes (8 each) and a class index for each run (1).
	recordClasses
	// recordStaleMarks holds marksArePublished and marksAreSpared (4), and the NLRI of stale paths.
	recordStaleMarks
	// recordBaselinePathCount holds the neighbor's baseline for the shared prefix limit (4).
	recordBaselinePathCount
)

const (
	recordHeaderSize = 6
	// writeSize is the number of buffered bytes at which a copy is written.
	writeSize = 128 << 10
	// maxRecordSize limits a payload, and maxRecordPathCount its paths or prefixes.
	maxRecordSize      = 256 << 10
	maxRecordPathCount = 4096
	runLengthBits      = 8
	maxRunLength       = 1 << runLengthBits
)

// ErrInvalid reports a copy that is damaged or has an unknown version.
var ErrInvalid = errors.New("invalid copy of an Adj-RIB-In")

func newError(format string, arguments ...any) error {
	return fmt.Errorf("%w: %s", ErrInvalid, fmt.Sprintf(format, arguments...))
}

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// recordWriter buffers the records of one section. The caller appends a payload
// to data between begin and end.
type recordWriter struct {
	output      io.Writer
	data        []byte
	recordStart int
	checksum    uint32
}

func (w *recordWriter) startSection(output io.Writer, kind recordKind) {
	w.output, w.data, w.checksum = output, w.data[:0], 0
	w.begin(kind, 0)
	w.appendNumber(formatVersion)
	w.end()
}

func (w *recordWriter) begin(kind recordKind, family route.Family) {
	w.recordStart = len(w.data)
	w.data = append(w.data, byte(kind), byte(family), 0, 0, 0, 0)
}

func (w *recordWriter) appendNumber(number uint32) {
	w.data = binary.LittleEndian.AppendUint32(w.data, number)
}

func (w *recordWriter) end() {
	record := w.data[w.recordStart:]
	binary.LittleEndian.PutUint32(record[2:], uint32(len(record)-recordHeaderSize))
	w.checksum = crc32.Update(w.checksum, castagnoliTable, record)
	w.appendNumber(w.checksum)
}

// flush writes the records if they have at least minSize bytes. The caller holds no lock.
func (w *recordWriter) flush(minSize int) error {
	if len(w.data) < minSize {
		return nil
	}
	_, err := w.output.Write(w.data)
	w.data = w.data[:0]
	return err
}

func (w *recordWriter) finishSection() error {
	w.begin(recordEnd, 0)
	w.end()
	return w.flush(0)
}

type sectionRecord struct {
	kind    recordKind
	family  route.Family
	payload []byte
}

// cutNumber removes a number from the start of the payload.
func (r *sectionRecord) cutNumber() (uint32, error) {
	if len(r.payload) < 4 {
		return 0, newError("a record of kind %d is truncated", r.kind)
	}
	number := binary.LittleEndian.Uint32(r.payload)
	r.payload = r.payload[4:]
	return number, nil
}

// recordReader reads and verifies the records of one section.
type recordReader struct {
	data     []byte
	checksum uint32
}

// readSection calls visit for each record between the start and the end of a
// section. A payload is valid until visit returns.
func (r *recordReader) readSection(input *bufio.Reader, kind recordKind, visit func(sectionRecord) error) error {
	r.checksum = 0
	record, err := r.readRecord(input)
	if err != nil {
		return err
	}
	if version, _ := record.cutNumber(); record.kind != kind || version != formatVersion {
		return newError("a section has kind %d and version %d, expected %d and %d", record.kind, version, kind, formatVersion)
	}
	for {
		if record, err = r.readRecord(input); err != nil || record.kind == recordEnd {
			return err
		}
		if err = visit(record); err != nil {
			return err
		}
	}
}

func (r *recordReader) readRecord(input *bufio.Reader) (sectionRecord, error) {
	header, err := input.Peek(recordHeaderSize)
	if err != nil {
		return sectionRecord{}, fmt.Errorf("read the header of a copy's record: %w", err)
	}
	kind, family, size := recordKind(header[0]), header[1], binary.LittleEndian.Uint32(header[2:])
	if size > maxRecordSize || family >= route.FamilyCount {
		return sectionRecord{}, newError("a record has %d bytes and family %d", size, family)
	}
	end := recordHeaderSize + int(size)
	r.data = hotloop.Resize(r.data, end+4)
	if _, err := io.ReadFull(input, r.data); err != nil {
		return sectionRecord{}, fmt.Errorf("read a copy's record of %d bytes: %w", size, err)
	}
	r.checksum = crc32.Update(r.checksum, castagnoliTable, r.data[:end])
	if expected := binary.LittleEndian.Uint32(r.data[end:]); r.checksum != expected {
		return sectionRecord{}, newError("a record has checksum %#08x, expected %#08x", r.checksum, expected)
	}
	return sectionRecord{kind, route.Family(family), r.data[recordHeaderSize:end]}, nil
}
