package api

import (
	"crypto/sha256"
	"time"

	"nsfr/internal/chassis/fabric"
	"nsfr/internal/config"
)

// Revision describes one committed config.
type Revision struct {
	Revision  uint64       `json:"revision"`
	Epoch     fabric.Epoch `json:"epoch"`
	Time      time.Time    `json:"time"`
	RequestID string       `json:"request_id"`
	Comment   string       `json:"comment"`
	// User is the name of the token that committed it, or "local:" and a user of the router's own token.
	// It is empty for the startup config, an automatic rollback and a revision of an earlier release.
	User string `json:"user"`
	// ConfirmDeadline is when the router rolls this revision back unless it is confirmed.
	ConfirmDeadline time.Time `json:"confirm_deadline,omitzero"`
	// RollbackRevision is set with ConfirmDeadline: the last confirmed revision.
	RollbackRevision uint64 `json:"rollback_revision,omitempty"`
}

// Config is a revision and its YAML text. The server redacts its secrets.
type Config struct {
	Revision
	Text string `json:"text"`
	// Warnings say why the committed config would now be refused. The server derives them.
	Warnings []string `json:"warnings,omitempty"`
}

// CommitRequest replaces the committed config.
type CommitRequest struct {
	// RequestID makes a retry safe. The server generates one if it is empty.
	RequestID string `json:"request_id"`
	Text      string `json:"text"`
	// Merge makes Text a change to the committed config, as in config.Merge.
	Merge bool `json:"merge,omitempty"`
	// RollbackTo names an earlier revision whose text replaces Text. The server
	// resolves it before it calls the Backend.
	RollbackTo uint64 `json:"rollback_to,omitempty"`
	// RestoreDrain makes a rollback also end the drains that its revision does not have.
	RestoreDrain bool `json:"restore_drain,omitempty"`
	// Drain and Undrain replace Text too. They add targets to the committed config's drain, and remove them.
	Drain   *config.Drain `json:"drain,omitempty"`
	Undrain *config.Drain `json:"undrain,omitempty"`
	// ExpectedRevision, unless 0, must be the committed revision.
	ExpectedRevision uint64 `json:"expected_revision,omitempty"`
	Comment          string `json:"comment,omitempty"`
	// ConfirmSeconds, unless 0, is the time until an automatic rollback.
	ConfirmSeconds float64 `json:"confirm_seconds,omitempty"`
}

// GetConfirmTimeout returns ConfirmSeconds as a duration.
func (r *CommitRequest) GetConfirmTimeout() time.Duration {
	return time.Duration(r.ConfirmSeconds * float64(time.Second))
}

// PlannedCommit is a CommitRequest whose Text the server has resolved.
type PlannedCommit struct {
	CommitRequest
	// Hash identifies Text and RollbackTo as the client sent them.
	Hash [sha256.Size]byte
	// BaseRevision supplied the redacted passwords, and must still be the committed revision.
	BaseRevision uint64
	User         string
}

// CommitResult acknowledges a commit.
type CommitResult struct {
	Revision
	// Unchanged reports that the config already had these settings, so that no
	// revision was created.
	Unchanged bool `json:"unchanged"`
	// Duplicate reports that an earlier request with this ID created Revision,
	// which a later one may have replaced.
	Duplicate bool `json:"duplicate"`
	config.Diff
	// Warnings names each removal in a merge that matches nothing, each token that a rollback
	// does not restore, and each one whose revocation awaits confirmation.
	Warnings []string `json:"warnings,omitempty"`
}

// DiffResult compares a candidate with the committed Revision.
type DiffResult struct {
	Revision uint64 `json:"revision"`
	config.Diff
	// Warnings is as in CommitResult.
	Warnings []string `json:"warnings,omitempty"`
}
