package record

import (
	"bufio"
	"encoding/binary"
	"encoding/json"
	"errors"
	"io"
	"reflect"
	"slices"
	"time"

	"nsfr/internal/emulator"
	"nsfr/internal/workload"
)

// stream describes one slice of Record and its file. A new kind of event is a new row of streams.
type stream struct {
	fileName string
	append   func(destination, source *Record)
	write    func(writer *bufio.Writer, source *Record) error
	// read appends to destination, and adds offset to every time.
	read func(reader *bufio.Reader, destination *Record, offset time.Duration) error
}

var streams = []stream{
	newJSONStream("faults", func(r *Record) *[]Fault { return &r.Faults }),
	newJSONStream("sessions", func(r *Record) *[]SessionEvent { return &r.SessionEvents }),
	newJSONStream("bfd", func(r *Record) *[]BFDEvent { return &r.BFDEvents }),
	newJSONStream("dumps", func(r *Record) *[]Dump { return &r.Dumps }),
	newJSONStream("flows", func(r *Record) *[]Flow { return &r.Flows }),
	newJSONStream("arrivals", func(r *Record) *[]Arrival { return &r.Arrivals }),
	newJSONStream("stalls", func(r *Record) *[]Stall { return &r.Stalls }),
	newJSONStream("config-operations", func(r *Record) *[]ConfigOperation { return &r.ConfigOperations }),
	newJSONStream("reconfigurations", func(r *Record) *[]Reconfiguration { return &r.Reconfigurations }),
	newJSONStream("statuses", func(r *Record) *[]Status { return &r.Statuses }),
	newJSONStream("card-statuses", func(r *Record) *[]CardStatus { return &r.CardStatuses }),
	newJSONStream("recovery-steps", func(r *Record) *[]RecoveryStep { return &r.RecoverySteps }),
	newJSONStream("measurements", func(r *Record) *[]Measurement { return &r.Measurements }),
	newColumnStream("changes", func(r *Record) *[]Change { return &r.Changes },
		func(c Change) row {
			return row{int64(c.Time), int64(c.Neighbor), int64(c.PrefixIndex), int64(c.Variant)}
		},
		func(r row) Change { return Change{Time(r[0]), uint32(r[2]), uint16(r[1]), workload.Variant(r[3])} }),
	newColumnStream("routes", func(r *Record) *[]RouteEvent { return &r.RouteEvents },
		func(e RouteEvent) row {
			return row{int64(e.Time), int64(e.Neighbor), int64(e.PrefixIndex), int64(e.Action)}
		},
		func(r row) RouteEvent {
			return RouteEvent{Time(r[0]), uint32(r[2]), uint16(r[1]), emulator.RouteAction(r[3])}
		}),
}

func newAppendFunction[Event any](getEvents func(*Record) *[]Event) func(destination, source *Record) {
	return func(destination, source *Record) {
		*getEvents(destination) = append(*getEvents(destination), *getEvents(source)...)
	}
}

// newJSONStream stores one event on each line.
func newJSONStream[Event any](name string, getEvents func(*Record) *[]Event) stream {
	write := func(writer *bufio.Writer, source *Record) error {
		encoder := json.NewEncoder(writer)
		for _, event := range *getEvents(source) {
			if err := encoder.Encode(event); err != nil {
				return err
			}
		}
		return nil
	}
	read := func(reader *bufio.Reader, destination *Record, offset time.Duration) error {
		for decoder := json.NewDecoder(reader); ; {
			var event Event
			if err := decoder.Decode(&event); err != nil {
				return ignoreEOF(err)
			}
			shiftTimes(&event, offset)
			*getEvents(destination) = append(*getEvents(destination), event)
		}
	}
	return stream{name + ".jsonl.gz", newAppendFunction(getEvents), write, read}
}

func ignoreEOF(err error) error {
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

// shiftTimes adds offset to each nonzero Time field of the struct that event points to.
func shiftTimes(event any, offset time.Duration) {
	for _, field := range reflect.ValueOf(event).Elem().Fields() {
		if instant, isTime := field.Addr().Interface().(*Time); isTime && *instant != 0 {
			*instant = instant.Add(offset)
		}
	}
}

// row is an event of a high-volume stream. Its first column is a Time.
type row [4]int64

// ColumnResolution is the precision of the times of saved changes and route
// events. They are rounded down.
const ColumnResolution = time.Millisecond

const (
	microsecondsPerUnit = int64(ColumnResolution / time.Microsecond)
	blockRowCount       = 1 << 15
)

// newColumnStream stores blocks of events column by column, which compresses to
// about 4 bytes for each event.
func newColumnStream[Event any](name string, getEvents func(*Record) *[]Event, encode func(Event) row, decode func(row) Event) stream {
	write := func(writer *bufio.Writer, source *Record) error {
		for events := range slices.Chunk(*getEvents(source), blockRowCount) {
			rows := make([]row, len(events))
			for index, event := range events {
				rows[index] = encode(event)
			}
			if _, err := writer.Write(encodeBlock(rows)); err != nil {
				return err
			}
		}
		return nil
	}
	read := func(reader *bufio.Reader, destination *Record, offset time.Duration) error {
		for {
			var rowCount uint16
			if err := binary.Read(reader, binary.BigEndian, &rowCount); err != nil {
				return ignoreEOF(err)
			}
			rows := make([]row, rowCount)
			if err := decodeBlock(reader, rows); err != nil {
				return err
			}
			for _, decoded := range rows {
				decoded[0] += offset.Microseconds()
				*getEvents(destination) = append(*getEvents(destination), decode(decoded))
			}
		}
	}
	return stream{name + ".columns.gz", newAppendFunction(getEvents), write, read}
}

// encodeBlock returns the row count and then each column as varints, with times
// as differences. It overwrites rows.
func encodeBlock(rows []row) []byte {
	previous := int64(0)
	for index := range rows {
		current := rows[index][0] / microsecondsPerUnit
		rows[index][0], previous = current-previous, current
	}
	block := binary.BigEndian.AppendUint16(nil, uint16(len(rows)))
	for column := range len(row{}) {
		for index := range rows {
			block = binary.AppendVarint(block, rows[index][column])
		}
	}
	return block
}

func decodeBlock(reader *bufio.Reader, rows []row) (err error) {
	for column := range len(row{}) {
		for index := range rows {
			if rows[index][column], err = binary.ReadVarint(reader); err != nil {
				return err
			}
		}
	}
	current := int64(0)
	for index := range rows {
		current += rows[index][0]
		rows[index][0] = current * microsecondsPerUnit
	}
	return nil
}
