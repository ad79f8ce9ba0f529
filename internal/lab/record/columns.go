package record

import (
	"bufio"
	"encoding/binary"
	"slices"
	"time"

	"nsfr/internal/lab/topology"
)

const blockRowCount = 1 << 15

// columnFormat converts the events of a high-volume stream to rows of integers.
// Column 0 is a Time.
type columnFormat[Event any] struct {
	// The first differenceCount of the columnCount columns are stored as differences from the previous row.
	columnCount, differenceCount int
	// resolution is the precision of column 0, which is rounded down.
	resolution time.Duration
	appendRow  func(rows []int64, event Event, network *topology.Topology) []int64
	decodeRow  func(row []int64, network *topology.Topology) Event
}

// newColumnStream stores blocks of events column by column, which compresses well.
func newColumnStream[Event any](name string, getEvents func(*Record) *[]Event, format columnFormat[Event]) stream {
	created := newStream(name+".columns.gz", getEvents)
	created.write = func(writer *bufio.Writer, source *Record) error {
		for events := range slices.Chunk(*getEvents(source), blockRowCount) {
			if _, err := writer.Write(format.encodeBlock(events, source.Topology)); err != nil {
				return err
			}
		}
		return nil
	}
	created.read = func(reader *bufio.Reader, destination *Record, offset time.Duration) error {
		for events := getEvents(destination); ; {
			var rowCount uint16
			if err := binary.Read(reader, binary.BigEndian, &rowCount); err != nil {
				return ignoreEOF(err)
			}
			rows, err := format.readRows(reader, int(rowCount))
			if err != nil {
				return err
			}
			for row := range slices.Chunk(rows, format.columnCount) {
				row[0] += offset.Microseconds()
				*events = append(*events, format.decodeRow(row, destination.Topology))
			}
		}
	}
	return created
}

func (f columnFormat[Event]) getUnit(column int) int64 {
	if column == 0 {
		return f.resolution.Microseconds()
	}
	return 1
}

// encodeBlock returns the row count and then each column as varints.
func (f columnFormat[Event]) encodeBlock(events []Event, network *topology.Topology) []byte {
	rows := make([]int64, 0, len(events)*f.columnCount)
	for _, event := range events {
		rows = f.appendRow(rows, event, network)
	}
	block := binary.BigEndian.AppendUint16(nil, uint16(len(events)))
	for column := range f.columnCount {
		for index, previous, unit := column, int64(0), f.getUnit(column); index < len(rows); index += f.columnCount {
			block = binary.AppendVarint(block, rows[index]/unit-previous)
			if column < f.differenceCount {
				previous = rows[index] / unit
			}
		}
	}
	return block
}

func (f columnFormat[Event]) readRows(reader *bufio.Reader, rowCount int) ([]int64, error) {
	rows := make([]int64, rowCount*f.columnCount)
	for column := range f.columnCount {
		for index, previous, unit := column, int64(0), f.getUnit(column); index < len(rows); index += f.columnCount {
			stored, err := binary.ReadVarint(reader)
			if err != nil {
				return nil, err
			}
			rows[index] = (previous + stored) * unit
			if column < f.differenceCount {
				previous += stored
			}
		}
	}
	return rows, nil
}
