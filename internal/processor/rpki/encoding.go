package rpki

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"time"

	"nsfr/internal/config"
	"nsfr/internal/wire/route"
)

// An encoded snapshot is one line of JSON, then each record followed by its cacheMask, and then the CRC-32 of all that.

const formatVersion = 1

// recordSizes holds the size of an encoded record in each family.
var recordSizes = [route.FamilyCount]int{12, 24}

type snapshotHeader struct {
	FormatVersion int
	Time          time.Time
	Slots         [config.MaximumCacheCount]Version
	RecordCount   int
	Generation    int64
}

func (s *snapshot) encode(now time.Time) ([]byte, error) {
	records := s.table.tree.GetEntries()
	header, err := json.Marshal(snapshotHeader{formatVersion, now, s.shiftTimes(now, now.Round(0)), len(records), s.generation})
	if err != nil {
		return nil, err
	}
	size := len(header) + 1 + crc32.Size
	for family, count := range s.table.counts {
		size += count * recordSizes[family]
	}
	data := append(append(make([]byte, 0, size), header...), '\n')
	for index := range records {
		data = append(appendRecord(data, &records[index]), records[index].Value.cacheMask)
	}
	return binary.BigEndian.AppendUint32(data, crc32.ChecksumIEEE(data)), nil
}

// shiftTimes converts the times of the slots from a clock that shows from to one that shows to.
func (s *snapshot) shiftTimes(from, to time.Time) [config.MaximumCacheCount]Version {
	slots := s.slots
	for slot := range slots {
		if version := &slots[slot]; version.Cache.IsValid() {
			version.UpdateTime, version.ExpiryTime = to.Add(version.UpdateTime.Sub(from)), to.Add(version.ExpiryTime.Sub(from))
		}
	}
	return slots
}

// decodeSnapshot takes the age of stored data from the wall clock. Data from the
// other processor is new, whatever the clock of its machine shows. The result has the table known if that has the same records.
func decodeSnapshot(data []byte, now time.Time, isStored bool, known *Table) (*snapshot, error) {
	end := len(data) - crc32.Size
	if end < 0 || crc32.ChecksumIEEE(data[:end]) != binary.BigEndian.Uint32(data[end:]) {
		return nil, fmt.Errorf("the checksum of its %d bytes is wrong", len(data))
	}
	line, body, _ := bytes.Cut(data[:end], []byte("\n"))
	var header snapshotHeader
	if err := json.Unmarshal(line, &header); err != nil {
		return nil, err
	}
	if header.FormatVersion != formatVersion || header.RecordCount < 0 || header.RecordCount > len(body) {
		return nil, fmt.Errorf("it has format version %d and %d records, expected version %d",
			header.FormatVersion, header.RecordCount, formatVersion)
	}
	table, err := decodeTable(body, header.RecordCount, known)
	if err != nil {
		return nil, err
	}
	decoded := &snapshot{table: table, slots: header.Slots, generation: header.Generation}
	writeTime := now
	if isStored {
		writeTime = now.Add(-max(now.Sub(header.Time), 0))
	}
	decoded.slots = decoded.shiftTimes(header.Time, writeTime)
	return decoded, nil
}

// decodeTable allocates nothing if body has the records of known, as it usually has after a takeover or a refresh.
func decodeTable(body []byte, recordCount int, known *Table) (*Table, error) {
	knownRecords := known.tree.GetEntries()
	var records []Record // It stays nil while each record equals that of known.
	if recordCount != len(knownRecords) {
		records = make([]Record, 0, recordCount)
	}
	for index := range recordCount {
		if len(body) == 0 || body[0] >= route.FamilyCount || len(body) < recordSizes[body[0]] {
			return nil, errors.New("a record is truncated")
		}
		size := recordSizes[body[0]]
		record := decodeRecord(body[:size])
		body = body[size:]
		if records == nil && record != knownRecords[index] {
			records = append(make([]Record, 0, recordCount), knownRecords[:index]...)
		}
		if records != nil {
			records = append(records, record)
		}
	}
	if records == nil {
		return known, nil
	}
	return newSortedTable(records), nil
}

func decodeRecord(data []byte) Record {
	const addressOffset = 7
	record := Record{
		Prefix: route.Prefix{Family: route.Family(data[0]), Length: data[1]},
		Value:  Authorization{MaxLength: data[2], AS: binary.BigEndian.Uint32(data[3:]), cacheMask: data[len(data)-1]},
	}
	if address := data[addressOffset:]; record.Prefix.Family == route.IPv4 {
		record.Prefix.High = uint64(binary.BigEndian.Uint32(address)) << 32
	} else {
		record.Prefix.High, record.Prefix.Low = binary.BigEndian.Uint64(address), binary.BigEndian.Uint64(address[8:])
	}
	return record
}
