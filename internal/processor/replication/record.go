package replication

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/netip"
	"slices"

	"nsfr/internal/chassis/cardlink"
	"nsfr/internal/chassis/fabric"
	"nsfr/internal/chassis/fib"
	"nsfr/internal/processor/rib"
	"nsfr/internal/processor/session"
	"nsfr/internal/wire/bgp"
	"nsfr/internal/wire/route"
)

// LogID names the log of one neighbor within an epoch. It is never 0.
type LogID uint64

// RecordKind is what a Record does.
type RecordKind uint8

// These records delimit a connection. Its input lies between the second and the third.
const (
	// recordConfirm precedes the KEEPALIVE with which the router confirms the neighbor's OPEN.
	recordConfirm RecordKind = iota + 1
	recordEstablish
	recordClose
)

// Each of these records calls the method of rib.Neighbor with its name.
const (
	RecordMarkStale RecordKind = iota + recordClose + 1
	RecordSweepStale
	RecordExpireStale
	RecordFlush
	RecordFlushReceived
	RecordClearAdvertisedStale
	RecordPublishStaleMarks
	RecordPublishRecoveryMarks
)

// Record is an element of a neighbor's log that its input does not show.
//
// A record needs no input offset. RecordMarkStale and the flushes occur only between
// two connections, and the others have the same result before and after any input.
type Record struct {
	Kind   RecordKind
	Family route.Family `json:",omitzero"`
	// Connection belongs to recordConfirm. InputOffset is where the input starts for recordEstablish,
	// and for recordClose where the imported input ends, or 0 if that is unknown.
	Connection  *Connection `json:",omitempty"`
	InputOffset uint64      `json:",omitempty"`
}

// applyTo makes the change of r to routes, on either processor.
func (r Record) applyTo(routes *rib.Neighbor) {
	switch r.Kind {
	case RecordMarkStale:
		routes.MarkStale(r.Family)
	case RecordSweepStale:
		routes.SweepStale(r.Family)
	case RecordExpireStale:
		routes.ExpireStale(r.Family)
	case RecordFlush:
		routes.Flush(r.Family)
	case RecordFlushReceived:
		routes.FlushReceived(r.Family)
	case RecordClearAdvertisedStale:
		routes.ClearAdvertisedStale(r.Family)
	case RecordPublishStaleMarks:
		routes.PublishStaleMarks(r.Family)
	case RecordPublishRecoveryMarks:
		routes.PublishRecoveryMarks(r.Family)
	case recordConfirm, recordEstablish, recordClose:
	}
}

func (r Record) validate() error {
	if r.Kind < recordConfirm || r.Kind > RecordPublishRecoveryMarks || r.Family >= route.FamilyCount ||
		(r.Kind == recordConfirm) != (r.Connection != nil) {
		return fmt.Errorf("record %+v is malformed", r)
	}
	return nil
}

// Connection describes a BGP connection from the neighbor's OPEN on.
type Connection struct {
	ID         cardlink.ConnectionID
	Card       fabric.Member
	Negotiated session.Negotiated
	Input      session.InputState
	// IsEstablished is clear until the session has read the neighbor's KEEPALIVE, and during a trial.
	IsEstablished bool `json:",omitempty"`
}

// Description is a position in a neighbor's log, with what the log up to there implies apart from paths.
type Description struct {
	Neighbor    netip.Addr
	Log         LogID
	RecordCount uint64
	// Connection is zero between two connections.
	Connection `json:"Connection,omitzero"`
	// LastNegotiated belongs to the last established connection, which has sent the paths.
	LastNegotiated session.Negotiated `json:",omitzero"`
}

// advance moves d past record.
func (d *Description) advance(record Record) {
	d.RecordCount++
	switch record.Kind {
	case recordConfirm:
		d.Connection = *record.Connection
	case recordEstablish:
		d.IsEstablished, d.Input.Offset, d.LastNegotiated = true, record.InputOffset, d.Negotiated
	case recordClose:
		d.Connection = Connection{}
	default:
	}
}

// listMissedRecords returns the records of published that follow d. It reports false if some are gone.
func (d *Description) listMissedRecords(published fib.PathLog) (missed []Record, isComplete bool) {
	if LogID(published.ID) != d.Log || published.RecordCount < d.RecordCount {
		return nil, false
	}
	missedCount := published.RecordCount - d.RecordCount
	if missedCount == 0 {
		return nil, true
	}
	var records []Record
	if json.Unmarshal([]byte(published.Records), &records) != nil || missedCount > uint64(len(records)) {
		return nil, false
	}
	missed = records[uint64(len(records))-missedCount:]
	if slices.ContainsFunc(missed, func(record Record) bool { return record.validate() != nil }) {
		return nil, false
	}
	return missed, true
}

// hasClose reports whether records end the connection that precedes them.
func hasClose(records []Record) bool {
	return slices.ContainsFunc(records, func(record Record) bool { return record.Kind == recordClose })
}

// excludeFamilies returns those of families for which records have none of kinds.
func excludeFamilies(families route.FamilySet, records []Record, kinds ...RecordKind) route.FamilySet {
	for _, record := range records {
		families[record.Family] = families[record.Family] && !slices.Contains(kinds, record.Kind)
	}
	return families
}

// flushesFamilies reports whether records delete every path of families.
func flushesFamilies(records []Record, families route.FamilySet) bool {
	return excludeFamilies(families, records, RecordFlush, RecordFlushReceived) == route.FamilySet{}
}

// isMalformedInput reports whether an import has stopped at a faulty UPDATE, and has kept the paths from before it.
func isMalformedInput(importError error) bool {
	notification, isNotification := errors.AsType[*bgp.Notification](importError)
	return isNotification && !notification.Code.IsCease()
}

// termination is a NOTIFICATION that the card of a closed connection may not have yet.
type termination struct {
	ID           cardlink.ConnectionID
	Card         fabric.Member
	Notification []byte
}

// encodeText returns value as JSON. No type of this file can fail to encode.
func encodeText(value any) string {
	text, err := json.Marshal(value)
	if err != nil {
		panic(fmt.Sprintf("encode %T: %v", value, err))
	}
	return string(text)
}
