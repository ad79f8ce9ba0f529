package rib

import (
	"context"
	"iter"
	"time"

	"nsfr/internal/wire/route"
)

// Watermark tells a successor what one connection has been sent in one family.
type Watermark struct {
	Sequence       uint64
	Export         uint64
	Refresh        uint64
	IsEndOfRIBSent bool
}

// WatermarkWriter is an optional interface of the writer of Stream.Export.
type WatermarkWriter interface {
	WriteWatermarks([route.FamilyCount]Watermark) error
}

// Promotion is the state with which a standby RIB becomes active.
type Promotion struct {
	FIB           FIB
	SetInputDelay func(time.Duration)
	Sequence      uint64
	Resumed       map[*Stream][route.FamilyCount]Watermark
	Awaited       map[*Neighbor]route.FamilySet
}

// CopyInstalled returns the installed entries as of sequence.
func (r *RIB) CopyInstalled() (sequence uint64, batches iter.Seq[[]route.Change]) {
	panic("not implemented")
}

// MirrorInstalled records changes that the active processor programmed at sequence.
func (r *RIB) MirrorInstalled(sequence uint64, changes []route.Change) error {
	panic("not implemented")
}

// TrimJournal states that every watermark has reached sequence.
func (r *RIB) TrimJournal(sequence uint64) { panic("not implemented") }

// WaitSelected returns once everything imported so far is selected.
func (r *RIB) WaitSelected(ctx context.Context) error { panic("not implemented") }

// Promote makes a standby RIB active.
func (r *RIB) Promote(promotion Promotion) { panic("not implemented") }

// RefreshFor is Refresh for a ROUTE-REFRESH.
func (s *Stream) RefreshFor(family route.Family, request uint64) { panic("not implemented") }
