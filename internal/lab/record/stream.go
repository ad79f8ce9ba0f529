package record

import (
	"bufio"
	"encoding/json"
	"errors"
	"io"
	"reflect"
	"slices"
	"time"
)

// stream describes one slice of Record and its file. A new kind of event is a new row of streams.
type stream struct {
	fileName string
	// count returns the length of the slice, and concatenate appends to it those of parts.
	count       func(source *Record) int
	concatenate func(destination *Record, parts []*Record)
	write       func(writer *bufio.Writer, source *Record) error
	// read appends to destination, and adds offset to every time.
	read func(reader *bufio.Reader, destination *Record, offset time.Duration) error
}

func getFlows(r *Record) *[]Flow { return &r.Flows }

func getArrivals(r *Record) *[]Arrival { return &r.Arrivals }

// commonStreams are the same in every version.
var commonStreams = []stream{
	newJSONStream("faults", func(r *Record) *[]Fault { return &r.Faults }),
	newJSONStream("sessions", func(r *Record) *[]SessionEvent { return &r.SessionEvents }),
	newJSONStream("bfd", func(r *Record) *[]BFDEvent { return &r.BFDEvents }),
	newJSONStream("dumps", func(r *Record) *[]Dump { return &r.Dumps }),
	newJSONStream("stalls", func(r *Record) *[]Stall { return &r.Stalls }),
	newJSONStream("config-operations", func(r *Record) *[]ConfigOperation { return &r.ConfigOperations }),
	newJSONStream("reconfigurations", func(r *Record) *[]Reconfiguration { return &r.Reconfigurations }),
	newJSONStream("statuses", func(r *Record) *[]Status { return &r.Statuses }),
	newJSONStream("card-statuses", func(r *Record) *[]CardStatus { return &r.CardStatuses }),
	newJSONStream("recovery-steps", func(r *Record) *[]RecoveryStep { return &r.RecoverySteps }),
	newJSONStream("measurements", func(r *Record) *[]Measurement { return &r.Measurements }),
	newColumnStream("changes", func(r *Record) *[]Change { return &r.Changes }, changeColumns),
	newColumnStream("routes", func(r *Record) *[]RouteEvent { return &r.RouteEvents }, routeEventColumns),
}

// streams are those of version 2 and later.
var streams = slices.Concat(commonStreams, []stream{
	newColumnStream("flows", getFlows, flowColumns),
	newColumnStream("arrivals", getArrivals, arrivalColumns),
	newJSONStream("machine-delays", func(r *Record) *[]MachineDelay { return &r.MachineDelays }),
})

var streamsByVersion = map[int][]stream{
	1:       slices.Concat(commonStreams, []stream{newJSONStream("flows", getFlows), newJSONStream("arrivals", getArrivals)}),
	2:       streams,
	3:       streams,
	Version: streams,
}

// newStream returns a stream without write and read.
func newStream[Event any](fileName string, getEvents func(*Record) *[]Event) stream {
	return stream{
		fileName: fileName,
		count:    func(source *Record) int { return len(*getEvents(source)) },
		concatenate: func(destination *Record, parts []*Record) {
			lists := [][]Event{*getEvents(destination)}
			for _, part := range parts {
				lists = append(lists, *getEvents(part))
			}
			*getEvents(destination) = slices.Concat(lists...)
		},
	}
}

// newJSONStream stores one event on each line.
func newJSONStream[Event any](name string, getEvents func(*Record) *[]Event) stream {
	created := newStream(name+".jsonl.gz", getEvents)
	created.write = func(writer *bufio.Writer, source *Record) error {
		encoder := json.NewEncoder(writer)
		for _, event := range *getEvents(source) {
			if err := encoder.Encode(event); err != nil {
				return err
			}
		}
		return nil
	}
	created.read = func(reader *bufio.Reader, destination *Record, offset time.Duration) error {
		for decoder := json.NewDecoder(reader); ; {
			var event Event
			if err := decoder.Decode(&event); err != nil {
				return ignoreEOF(err)
			}
			shiftTimes(&event, offset)
			*getEvents(destination) = append(*getEvents(destination), event)
		}
	}
	return created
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
