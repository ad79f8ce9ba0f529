package api

import (
	"context"
	"errors"
	"testing"
	"time"

	"nsfr/internal/config"
)

func TestProcessorThatHasVotedForALaterRevisionAcceptsNoToken(t *testing.T) {
	backend, hash := newMemoryBackend(0), config.HashToken("secret")
	backend.configs[0].Text += "management: {tokens: [{name: alice, role: admin, sha256: '" + hash.String() + "'}]}"
	s := &server{tokens: &processorHandler{backend: backend}}
	if _, err := s.findToken(t.Context(), hash); err != nil {
		t.Fatalf("the token of the current revision has the error %v", err)
	}
	backend.votedRevision = 2
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	if _, err := s.findToken(ctx, hash); !errors.Is(err, ErrNotActive) {
		t.Errorf("the token of an outdated revision has the error %v, expected ErrNotActive", err)
	}
}

func TestCommitFailsIfItsTokenIsRevokedAfterTheHeader(t *testing.T) {
	h := &processorHandler{backend: newMemoryBackend(0)}
	token := config.Token{Name: "alice", Role: config.RoleAdmin, SHA256: config.HashToken("secret")}
	ctx := context.WithValue(t.Context(), tokenKey{}, token)
	if _, err := h.planCommit(ctx, CommitRequest{Text: "name: changed", Merge: true}); !errors.Is(err, ErrUnauthorized) {
		t.Errorf("the commit has the error %v, expected ErrUnauthorized", err)
	}
}
