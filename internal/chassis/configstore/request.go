package configstore

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"time"
	"unicode/utf8"
)

const (
	maximumRequestIDSize = 128
	// maximumCommentSize leaves room for the name of the user after the 1,024 bytes that the API accepts.
	maximumCommentSize = 1152
)

var (
	// ErrConflict means that a request does not fit the current revision.
	ErrConflict = errors.New("conflict")
	// ErrUnknownRevision means that the text of a revision is not stored.
	ErrUnknownRevision = errors.New("unknown revision")
)

// Request asks for a new revision. While a revision awaits confirmation, only three
// requests create one: ConfirmOnly, the text of the rollback, and a change with a
// ConfirmTimeout whose ExpectedRevision names the pending revision.
type Request struct {
	// RequestID, chosen by the client, makes a retry idempotent. It may be empty.
	RequestID string
	// Hash, unless zero, identifies the change as the client sent it. Unlike Text, it
	// is equal in every attempt, whichever revision is current.
	Hash Hash
	Text []byte
	// BaseRevision, unless 0, is the revision from which Text was derived and against
	// which it was validated. It must be the current revision.
	BaseRevision uint64
	// ConfirmOnly keeps the current text and ignores Text.
	ConfirmOnly bool
	// ExpectedRevision, unless 0, must be the current revision.
	ExpectedRevision uint64
	Comment          string
	// ConfirmTimeout, unless 0, rolls the change back after that duration.
	ConfirmTimeout time.Duration
}

// Result is the outcome of an accepted Request.
type Result struct {
	// Entry is the revision that holds the requested text.
	Entry
	// Duplicate means that an earlier attempt with the same ID created Entry.
	Duplicate bool
	// Unchanged means that Entry was current and already had the text.
	Unchanged bool
	// Confirmation is not nil if the router now awaits a confirmation.
	Confirmation *Confirmation
}

// Apply returns the snapshot that follows s after request. If the result is
// Duplicate or Unchanged, that is s itself.
func (s Snapshot) Apply(request Request, now time.Time) (Snapshot, Result, error) {
	if err := request.validate(); err != nil {
		return s, Result{}, err
	}
	latest := s.GetLatest()
	entry := Entry{
		RequestID: request.RequestID, Comment: request.Comment, Time: now.UTC(),
		TextHash: sha256.Sum256(request.Text), TextSize: len(request.Text), RequestHash: request.Hash,
	}
	switch earlier, found, err := FindAttempt(s.History, request); {
	case err != nil:
		return s, Result{}, err
	case found:
		return s, Result{Entry: earlier, Duplicate: true, Confirmation: s.Confirmation}, nil
	case request.BaseRevision != 0 && request.BaseRevision != latest.Revision:
		return s, Result{}, fmt.Errorf("%w: the current revision is %d, but the request was planned against %d", ErrConflict, latest.Revision, request.BaseRevision)
	case request.ExpectedRevision != 0 && request.ExpectedRevision != latest.Revision:
		return s, Result{}, fmt.Errorf("%w: the current revision is %d, expected %d", ErrConflict, latest.Revision, request.ExpectedRevision)
	case request.ConfirmOnly && s.Confirmation == nil:
		return s, Result{}, fmt.Errorf("%w: the current revision %d does not await confirmation", ErrConflict, latest.Revision)
	case request.ConfirmOnly:
		entry.TextHash, entry.TextSize = latest.TextHash, latest.TextSize
		entry.Comment = cmp.Or(entry.Comment, fmt.Sprintf("confirm revision %d", latest.Revision))
	case s.Confirmation != nil && request.ConfirmTimeout > 0 && request.ExpectedRevision != 0:
	case entry.TextHash == latest.TextHash:
		return s, Result{Entry: latest, Unchanged: true, Confirmation: s.Confirmation}, nil
	case s.Confirmation != nil && entry.TextHash != s.Confirmation.Rollback.TextHash:
		return s, Result{}, fmt.Errorf("%w: revision %d awaits confirmation until %s: first confirm it, or roll back to revision %d",
			ErrConflict, latest.Revision, s.Confirmation.Deadline.Format(time.RFC3339), s.Confirmation.Rollback.Revision)
	}
	next := s.appendEntry(entry)
	if request.ConfirmTimeout > 0 {
		next.Confirmation = &Confirmation{Deadline: entry.Time.Add(request.ConfirmTimeout), Rollback: latest}
		if s.Confirmation != nil {
			next.Confirmation.Rollback = s.Confirmation.Rollback
		}
	}
	return next, Result{Entry: next.GetLatest(), Confirmation: next.Confirmation}, nil
}

// RollBack returns the snapshot that follows s when s.Confirmation, which must
// not be nil, expires. It depends only on s, so a processor that stores s also
// stores its rollback, and the rollback needs no standby at the deadline.
func (s Snapshot) RollBack() Snapshot {
	target := s.Confirmation.Rollback
	return s.appendEntry(Entry{
		Comment: fmt.Sprintf("automatic rollback to revision %d: revision %d was not confirmed", target.Revision, s.GetLatest().Revision),
		Time:    s.Confirmation.Deadline, TextHash: target.TextHash, TextSize: target.TextSize,
	})
}

// GetTimeUntilRollback is valid if s.Confirmation is not nil. It never exceeds the
// requested timeout, also if the clock has stepped back since the commit.
func (s Snapshot) GetTimeUntilRollback(now time.Time) time.Duration {
	return min(s.Confirmation.Deadline.Sub(now), s.Confirmation.Deadline.Sub(s.GetLatest().Time))
}

// FindAttempt returns the entry of history that an earlier attempt of request created.
// It returns ErrConflict if a different request has used request.RequestID.
func FindAttempt(history []Entry, request Request) (earlier Entry, found bool, err error) {
	index := slices.IndexFunc(history, func(entry Entry) bool { return entry.RequestID == request.RequestID })
	if request.RequestID == "" || index < 0 {
		return Entry{}, false, nil
	}
	earlier = history[index]
	// A confirmation repeats the text of its predecessor, which the oldest entry lacks.
	wasConfirmation := request.ConfirmOnly && earlier.RequestHash == Hash{}
	if index > 0 {
		wasConfirmation = earlier.TextHash == history[index-1].TextHash && earlier.RequestHash == Hash{}
	}
	var usage string
	switch {
	case wasConfirmation && (!request.ConfirmOnly || request.ExpectedRevision != 0 && request.ExpectedRevision != earlier.Revision-1):
		usage = fmt.Sprintf("confirmed revision %d", earlier.Revision-1)
	case wasConfirmation:
		return earlier, true, nil
	case request.ConfirmOnly:
		usage = fmt.Sprintf("committed revision %d", earlier.Revision)
	case request.Hash != Hash{} && request.Hash == earlier.RequestHash:
		return earlier, true, nil
	case earlier.TextHash != sha256.Sum256(request.Text):
		usage = fmt.Sprintf("created revision %d with a different text", earlier.Revision)
	case request.Hash != Hash{} && earlier.RequestHash != Hash{}:
		usage = fmt.Sprintf("created revision %d with different parameters", earlier.Revision)
	default:
		return earlier, true, nil
	}
	return Entry{}, false, fmt.Errorf("%w: request ID %q %s: this request needs another ID", ErrConflict, request.RequestID, usage)
}

func (r *Request) validate() error {
	switch {
	case len(r.Text) > MaximumTextSize:
		return fmt.Errorf("config text has %d bytes, the limit is %d", len(r.Text), MaximumTextSize)
	case len(r.RequestID) > maximumRequestIDSize:
		return fmt.Errorf("request ID has %d bytes, the limit is %d", len(r.RequestID), maximumRequestIDSize)
	case len(r.Comment) > maximumCommentSize:
		return fmt.Errorf("comment has %d bytes, the limit is %d", len(r.Comment), maximumCommentSize)
	case !utf8.ValidString(r.RequestID) || !utf8.ValidString(r.Comment):
		return fmt.Errorf("request ID %q or comment %q is not valid UTF-8", r.RequestID, r.Comment)
	case r.ConfirmTimeout < 0:
		return fmt.Errorf("confirm timeout %s is negative", r.ConfirmTimeout)
	}
	return nil
}
