package api

import (
	"context"
	"errors"
	"io"
	"net/netip"
	"net/url"
	"strconv"

	"nsfr/internal/chassis/fabric"
)

// GetProcess identifies one process.
func (c *Client) GetProcess(ctx context.Context, member fabric.Member) (Process, error) {
	return decodeResponse[Process](c.Open(ctx, member, "/v1/process"))
}

// GetRole returns the role of the processor in slot.
func (c *Client) GetRole(ctx context.Context, slot int) (ProcessorRole, error) {
	return decodeResponse[ProcessorRole](c.Open(ctx, fabric.ProcessorMember(slot), "/v1/role"))
}

// GetRedundancy returns the state of the chassis as the active processor sees it.
func (c *Client) GetRedundancy(ctx context.Context) (Redundancy, error) {
	return queryActive[Redundancy](ctx, c, "/v1/redundancy")
}

// GetProcessorRedundancy returns the state of the chassis as the processor in slot sees it.
func (c *Client) GetProcessorRedundancy(ctx context.Context, slot int) (Redundancy, error) {
	return decodeResponse[Redundancy](c.Open(ctx, fabric.ProcessorMember(slot), "/v1/redundancy"))
}

// Switchover makes the standby active, or fails with ErrRefused and the reason.
func (c *Client) Switchover(ctx context.Context) error {
	_, err := sendChange[struct{}](ctx, c, "/v1/switchover", switchoverRequest{})
	return err
}

// ForceSwitchover is Switchover, but proceeds even if sessions would be reset.
func (c *Client) ForceSwitchover(ctx context.Context) error {
	_, err := sendChange[struct{}](ctx, c, "/v1/switchover", switchoverRequest{Force: true})
	return err
}

// GetBGPSummary returns all sessions, ordered by address.
func (c *Client) GetBGPSummary(ctx context.Context) (BGPSummary, error) {
	return queryActive[BGPSummary](ctx, c, "/v1/bgp/summary")
}

// GetNeighbor returns one session.
func (c *Client) GetNeighbor(ctx context.Context, address netip.Addr) (Neighbor, error) {
	return queryActive[Neighbor](ctx, c, getNeighborPath(address))
}

// ClearNeighbor resets one session.
func (c *Client) ClearNeighbor(ctx context.Context, address netip.Addr, mode ClearMode) error {
	_, err := sendChange[struct{}](ctx, c, getNeighborPath(address)+"/clear", clearRequest{mode})
	return err
}

func getNeighborPath(address netip.Addr) string {
	return "/v1/bgp/neighbors/" + url.PathEscape(address.String())
}

// LookupRoute returns all paths of the longest prefix that covers destination.
func (c *Client) LookupRoute(ctx context.Context, destination netip.Prefix) (Route, error) {
	return queryActive[Route](ctx, c, "/v1/routes/"+destination.String())
}

// WalkRoutes streams the RIB in prefix order.
func (c *Client) WalkRoutes(ctx context.Context, filter RouteFilter, visit func(*Route) error) error {
	response, err := c.sendToActive(ctx, "/v1/routes?"+filter.encodeQuery(), nil)
	if err != nil {
		return err
	}
	return decodeLines(response, visit)
}

// OpenMRTDump streams the accepted paths of the RIB as an MRT TABLE_DUMP_V2 dump.
func (c *Client) OpenMRTDump(ctx context.Context, filter RouteFilter) (io.ReadCloser, error) {
	return c.sendToActive(ctx, "/v1/routes.mrt?"+filter.encodeQuery(), nil)
}

func (f RouteFilter) encodeQuery() string {
	query := url.Values{"best": {strconv.FormatBool(f.BestOnly)}}
	if f.Family != nil {
		query.Set("family", f.Family.String())
	}
	if f.Neighbor.IsValid() {
		query.Set("neighbor", f.Neighbor.String())
	}
	if f.AdvertisedTo.IsValid() {
		query.Set("advertised_to", f.AdvertisedTo.String())
	}
	for name, value := range f.ListParameters() {
		if *value != "" {
			query.Set(name, *value)
		}
	}
	return query.Encode()
}

// GetConfig returns a revision without its secrets. Revision 0 is the committed one.
func (c *Client) GetConfig(ctx context.Context, revision uint64) (Config, error) {
	return decodeResponse[Config](c.sendToActive(ctx, "/v1/config?revision="+strconv.FormatUint(revision, 10), nil))
}

// GetConfigHistory returns the retained revisions, oldest first.
func (c *Client) GetConfigHistory(ctx context.Context) ([]Revision, error) {
	return decodeResponse[[]Revision](c.sendToActive(ctx, "/v1/config/history", nil))
}

// DiffConfig returns the effect that committing text would have.
func (c *Client) DiffConfig(ctx context.Context, text string) (DiffResult, error) {
	return decodeResponse[DiffResult](c.sendToActive(ctx, "/v1/config/diff", CommitRequest{Text: text}))
}

// DiffRollback returns the effect that a rollback to revision would have.
func (c *Client) DiffRollback(ctx context.Context, revision uint64) (DiffResult, error) {
	return decodeResponse[DiffResult](c.sendToActive(ctx, "/v1/config/diff", CommitRequest{RollbackTo: revision}))
}

// Commit makes one attempt to commit. After any error but ErrOutcomeUnknown,
// this attempt has applied nothing.
func (c *Client) Commit(ctx context.Context, request CommitRequest) (CommitResult, error) {
	return sendChange[CommitResult](ctx, c, "/v1/config/commit", request)
}

// ConfirmCommit cancels the rollback of the committed revision.
func (c *Client) ConfirmCommit(ctx context.Context, requestID string) (Revision, error) {
	return c.ConfirmRevision(ctx, requestID, 0)
}

// ConfirmRevision is ConfirmCommit, but fails if revision is not 0 and not the committed one.
func (c *Client) ConfirmRevision(ctx context.Context, requestID string, revision uint64) (Revision, error) {
	return sendChange[Revision](ctx, c, "/v1/config/confirm", confirmRequest{requestID, revision})
}

// sendChange reports a request that may have arrived, but got no complete
// response, as ErrOutcomeUnknown.
func sendChange[Result any](ctx context.Context, c *Client, path string, body any) (Result, error) {
	result, err := decodeResponse[Result](c.sendToActive(ctx, path, body))
	if _, isDefinite := errors.AsType[*Error](err); err != nil && !isDefinite {
		err = Errorf(ErrOutcomeUnknown, "outcome unknown: %v", err)
	}
	return result, err
}

// GetCardStatus returns the state of the line card in slot.
func (c *Client) GetCardStatus(ctx context.Context, slot int) (CardStatus, error) {
	return decodeResponse[CardStatus](c.Open(ctx, fabric.CardMember(slot), "/v1/card"))
}

// LookupFIB returns the longest entry of the card in slot that covers destination.
func (c *Client) LookupFIB(ctx context.Context, slot int, destination netip.Prefix) (FIBEntry, error) {
	return decodeResponse[FIBEntry](c.Open(ctx, fabric.CardMember(slot), "/v1/fib/"+destination.String()))
}

// WalkFIB streams the FIB of the card in slot.
func (c *Client) WalkFIB(ctx context.Context, slot int, visit func(FIBEntry) error) error {
	response, err := c.Open(ctx, fabric.CardMember(slot), "/v1/fib")
	if err != nil {
		return err
	}
	return decodeLines(response, func(entry *FIBEntry) error { return visit(*entry) })
}

// OpenFIBDump streams the binary dump, in the format of package fib, of the card in slot.
func (c *Client) OpenFIBDump(ctx context.Context, slot int) (io.ReadCloser, error) {
	return c.Open(ctx, fabric.CardMember(slot), "/v1/fib.bin")
}
