package api

import (
	"context"
	"net/http"
	"net/netip"

	"nsfr/internal/chassis/fabric"
)

// MaximumFIBBatchSize is the largest number of destinations in one lookup.
const MaximumFIBBatchSize = 10_000

type fibBatchRequest struct {
	Destinations []string `json:"destinations"`
}

type fibBatchResponse struct {
	// Entries is indexed like the destinations.
	Entries []FIBEntry `json:"entries"`
}

func (h cardHandler) lookupFIBBatch(_ *http.Request, request fibBatchRequest) (response fibBatchResponse, err error) {
	if count := len(request.Destinations); count > MaximumFIBBatchSize {
		return response, Errorf(ErrTooLarge, "the request has %d destinations, but the limit is %d", count, MaximumFIBBatchSize)
	}
	prefixes := make([]netip.Prefix, len(request.Destinations))
	for index, text := range request.Destinations {
		if prefixes[index], err = ParseDestination(text); err != nil {
			return response, err
		}
	}
	return fibBatchResponse{h.backend.LookupFIBBatch(prefixes)}, nil
}

// LookupFIBBatch is LookupFIB for several destinations. One that no entry covers gets the zero FIBEntry.
func (c *Client) LookupFIBBatch(ctx context.Context, slot int, destinations []netip.Prefix) ([]FIBEntry, error) {
	request := fibBatchRequest{make([]string, len(destinations))}
	for index, destination := range destinations {
		request.Destinations[index] = destination.String()
	}
	response, err := decodeResponse[fibBatchResponse](c.send(ctx, fabric.CardMember(slot), "/v1/fib/lookup", request))
	return response.Entries, err
}
