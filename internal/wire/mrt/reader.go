package mrt

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/netip"
	"os"
	"slices"
	"strings"
	"time"

	"nsfr/internal/platform/decompress"
	"nsfr/internal/wire/bgp"
	"nsfr/internal/wire/route"
)

const (
	maximumRecordSize = 16 << 20
	// maximumRecordType is the highest type that RFC 6396 defines.
	maximumRecordType = 49
	readBufferSize    = 256 << 10
)

// errUnsupported makes the reader count a record and skip it.
var errUnsupported = errors.New("unsupported record")

var unsupportedRecordNames = map[[2]uint16]string{
	{typeTableDumpV2, subtypeRIBGeneric}: " (RIB_GENERIC)",
	{typeBGP4MP, subtypeEntry}:           " (BGP4MP_ENTRY)",
}

// ReadFile is Read on the file at path.
func ReadFile(path string, visit func(*Entry) error) (Summary, error) {
	file, err := os.Open(path)
	if err != nil {
		return Summary{}, err
	}
	defer file.Close()
	summary, err := Read(file, visit)
	if err != nil {
		err = fmt.Errorf("%s: %w", path, err)
	}
	return summary, err
}

// Read calls visit for each entry of a plain, gzip or bzip2 dump, and stops at
// the first error. The entry and its attributes are valid only during the call.
// A dump without any supported record is an error.
func Read(source io.Reader, visit func(*Entry) error) (Summary, error) {
	source, err := decompress.NewReader(source)
	if err != nil {
		return Summary{}, err
	}
	r := reader{
		source:        bufio.NewReaderSize(source, readBufferSize),
		visit:         visit,
		summary:       Summary{Notes: map[string]int{}},
		seenPrefixes:  map[route.Prefix]struct{}{},
		addPathOffers: map[netip.Addr]route.FamilySet{},
	}
	for err == nil {
		err = r.readRecord()
	}
	switch {
	case !errors.Is(err, io.EOF):
		return r.summary, fmt.Errorf("record %d: %w", r.summary.RecordCount+1, err)
	case r.summary.RecordCount == 0:
		return r.summary, errors.New("the file is empty")
	case r.summary.RecordCount == r.unsupportedCount:
		return r.summary, fmt.Errorf("no record can be read: %s", strings.Join(slices.Sorted(maps.Keys(r.summary.Notes)), "; "))
	}
	return r.summary, nil
}

// reader holds the state that records share, and reusable buffers.
type reader struct {
	source           io.Reader
	visit            func(*Entry) error
	summary          Summary
	unsupportedCount int
	peers            []Peer
	// addPathOffers holds the families for which a peer's OPEN offered to send ADD-PATH.
	addPathOffers  map[netip.Addr]route.FamilySet
	seenPrefixes   map[route.Prefix]struct{}
	previousPrefix route.Prefix

	header      [headerSize]byte
	body, block []byte
	parser      bgp.Parser
	update      bgp.Update
	entry       Entry
}

// readRecord returns io.EOF only between two records.
func (r *reader) readRecord() error {
	if count, err := io.ReadFull(r.source, r.header[:]); errors.Is(err, io.ErrUnexpectedEOF) {
		return fmt.Errorf("the file is truncated after %d of %d header bytes", count, headerSize)
	} else if err != nil {
		return err
	}
	header := cursor{data: r.header[:]}
	seconds, recordType, subtype, size := header.readUint32(), header.readUint16(), header.readUint16(), header.readUint32()
	if recordType > maximumRecordType || size > maximumRecordSize {
		return fmt.Errorf("type %d with %d bytes is not an MRT record", recordType, size)
	}
	r.body = slices.Grow(r.body[:0], int(size))[:size]
	if count, err := io.ReadFull(r.source, r.body); errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, io.EOF) {
		return fmt.Errorf("the file is truncated after %d of %d bytes", count, size)
	} else if err != nil {
		return err
	}
	r.entry = Entry{Time: time.Unix(int64(seconds), 0)}
	body := cursor{data: r.body}
	switch err := r.decodeRecord(recordType, subtype, &body); {
	case errors.Is(err, errUnsupported) && !body.hasFailed:
		r.unsupportedCount++
		r.addNote("skipped unsupported records of type %d, subtype %d%s", recordType, subtype, unsupportedRecordNames[[2]uint16{recordType, subtype}])
	case body.hasFailed || err == nil && len(body.data) > 0:
		return fmt.Errorf("the fields of type %d, subtype %d do not fit the record's %d bytes", recordType, subtype, size)
	case err != nil:
		return err
	}
	r.summary.RecordCount++
	return nil
}

func (r *reader) decodeRecord(recordType, subtype uint16, body *cursor) error {
	switch recordType {
	case typeTableDump:
		return r.decodeTableDump(subtype, body)
	case typeTableDumpV2:
		return r.decodeTableDumpV2(subtype, body)
	case typeBGP4MPET:
		r.entry.Time = r.entry.Time.Add(time.Duration(body.readUint32()) * time.Microsecond)
		return r.decodeBGP4MP(subtype, body)
	case typeBGP4MP:
		return r.decodeBGP4MP(subtype, body)
	default:
		return errUnsupported
	}
}

func (r *reader) addNote(format string, arguments ...any) {
	r.summary.Notes[fmt.Sprintf(format, arguments...)]++
}

// emitEntry counts r.entry and passes it to the visitor.
func (r *reader) emitEntry(kind Kind) error {
	if kind != StateChange {
		r.countPrefix(r.entry.Prefix)
	}
	switch r.entry.Kind = kind; kind {
	case RIBRoute:
		r.summary.RouteCount++
	case Announcement:
		r.summary.AnnouncementCount++
		if r.entry.Attributes == nil { // Treat-as-withdraw (RFC 7606).
			r.entry.Kind = Withdrawal
		}
	case Withdrawal:
		r.summary.WithdrawalCount++
	case StateChange:
		r.summary.StateChangeCount++
	}
	return r.visit(&r.entry)
}

func (r *reader) countPrefix(prefix route.Prefix) {
	previousCount := len(r.seenPrefixes)
	if prefix == r.previousPrefix && previousCount > 0 { // A RIB dump lists the routes of a prefix together.
		return
	}
	r.previousPrefix, r.seenPrefixes[prefix] = prefix, struct{}{}
	if prefix.Family == route.IPv4 {
		r.summary.IPv4PrefixCount += len(r.seenPrefixes) - previousCount
	} else {
		r.summary.IPv6PrefixCount += len(r.seenPrefixes) - previousCount
	}
}
