// Package api is the management interface of a router: the JSON types, the
// HTTP server that each process runs, and the client.
//
//	Client --HTTP--> NewProcessorHandler --> Backend      (package processor)
//	       --HTTP--> NewCardHandler      --> CardBackend  (package linecard)
//
// The backends own all state. The server owns what does not depend on routing:
// authentication, limits, config validation, diffs, secret redaction, attribute
// formatting and metrics. JSON field names are stable: version 1 only gains fields.
package api

import (
	"context"
	"io"
	"net/netip"

	"nsfr/internal/config"
)

// Backend is the state of a route processor. Its methods are called
// concurrently. All but GetRole and GetRedundancy return ErrNotActive on a
// processor that is not active. An error that wraps no *Error is reported as
// ErrInternal, or by Commit and ConfirmRevision as ErrOutcomeUnknown. The server
// modifies results, so they must share no memory with the backend's state.
type Backend interface {
	// GetRole must not block: clients call it to find the active processor.
	GetRole() ProcessorRole
	// ConfirmEpoch returns ErrNotActive if this processor acts as the active one, but another may have replaced it.
	ConfirmEpoch(ctx context.Context) error
	GetRedundancy(ctx context.Context) (Redundancy, error)
	// Switchover makes this processor resign, or returns ErrRefused with the reason.
	Switchover(ctx context.Context) error
	// ForceSwitchover is Switchover, but proceeds even if sessions would be reset.
	ForceSwitchover(ctx context.Context) error

	// GetBGPSummary reads maintained counters and walks no table.
	GetBGPSummary(ctx context.Context) (BGPSummary, error)
	// ClearNeighbor returns ErrNotFound for an address that is not configured.
	ClearNeighbor(ctx context.Context, address netip.Addr, mode ClearMode) error
	// LookupRoute returns all paths of exactly prefix, or ErrNotFound. The
	// server calls it once for each length to find a longest match.
	LookupRoute(ctx context.Context, prefix netip.Prefix) (Route, error)
	// WalkRoutes calls visit, in prefix order, for each prefix that has a path
	// that passes filter, and stops at the first error. visit may block on a slow
	// client, so no lock is held during the call. It does not retain its argument.
	WalkRoutes(ctx context.Context, filter RouteFilter, visit func(*Route) error) error

	// ExplainExport returns prefix with the one path that Client.ExplainExport describes.
	ExplainExport(ctx context.Context, prefix netip.Prefix, neighbor netip.Addr) (Route, error)

	GetRPKI(ctx context.Context) (RPKIStatus, error)
	// ListRPKIRecords returns those that cover prefix, the longest first.
	ListRPKIRecords(ctx context.Context, prefix netip.Prefix) ([]RPKIRecord, error)

	// GetISISDatabase and ListISISRoutes return ErrNotFound if IS-IS is not configured.
	GetISISDatabase(ctx context.Context) (ISISDatabase, error)
	ListISISRoutes(ctx context.Context) ([]ISISRoute, error)

	ListBMPStations(ctx context.Context) ([]BMPStation, error)
	// GetManagement returns the settings of the latest committed config that this processor has, in any role.
	// changed is closed when it gets another config.
	GetManagement() (settings ManagementSettings, changed <-chan struct{})
	// GetRevisionBound returns a revision after which no commit has been acknowledged, in any role, or 0 if it knows none.
	GetRevisionBound() uint64

	// ParseConfig is config.ParseCommitted. The result may be shared, and must not be modified.
	ParseConfig(name string, text []byte) (*config.Router, error)
	// ListLimitResets returns the sessions that candidate would end, because they
	// hold more routes than its maximum_prefixes.
	ListLimitResets(candidate *config.Router) []config.Reset
	// GetConfig returns a revision with its secrets, or ErrNotFound. Revision 0
	// is a linearizable read of the committed config.
	GetConfig(ctx context.Context, revision uint64) (Config, error)
	// GetConfigHistory returns the retained revisions, oldest first.
	GetConfigHistory(ctx context.Context) ([]Revision, error)
	// FindCommit returns the revision that an earlier attempt of request created. It
	// returns ErrConflict if a different request has used request.RequestID.
	FindCommit(ctx context.Context, request PlannedCommit) (revision Revision, found bool, err error)
	// WaitUntilStored returns nil once revision, which is in effect, may be acknowledged, and otherwise ErrOutcomeUnknown.
	WaitUntilStored(ctx context.Context, revision uint64) error
	// Commit replicates request.Text, which the server has validated. It returns
	// ErrRefused or ErrConflict only if nothing was or will be applied. A
	// repeated RequestID returns the revision of the first attempt.
	Commit(ctx context.Context, request PlannedCommit) (Revision, error)
	// ConfirmRevision cancels the rollback of revision, or returns ErrConflict if
	// another revision awaits confirmation.
	ConfirmRevision(ctx context.Context, requestID string, revision uint64) (Revision, error)
}

// CardBackend is the state of a line card. Its methods are called concurrently.
type CardBackend interface {
	// GetCardStatus reads maintained counters and walks no table.
	GetCardStatus() CardStatus
	// LookupFIB returns the longest entry that covers prefix, which is a host
	// prefix when the client looks up an address.
	LookupFIB(prefix netip.Prefix) (FIBEntry, bool)
	// LookupFIBBatch returns the result of LookupFIB for each prefix, or the zero FIBEntry.
	LookupFIBBatch(prefixes []netip.Prefix) []FIBEntry
	// WalkFIB calls visit for each entry and stops at the first error. visit may
	// block on a slow client, so no lock is held during the call.
	WalkFIB(visit func(FIBEntry) error) error
	// WriteFIBDump writes the binary dump of package fib. writer may block.
	WriteFIBDump(writer io.Writer) error
}
