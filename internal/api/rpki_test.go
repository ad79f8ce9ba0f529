package api

import (
	"context"
	"errors"
	"net/netip"
	"testing"
)

func (b *memoryBackend) GetRPKI(context.Context) (RPKIStatus, error) {
	return RPKIStatus{Caches: []RPKICache{{Address: netip.MustParseAddrPort("127.0.0.1:3323")}}}, nil
}

func TestRouteSearchRefusesInvalidConditions(t *testing.T) {
	for _, search := range []RouteSearch{
		{Community: "64500"}, {Community: "70000:1"}, {ASPath: "("}, {ASPath: "AS174"}, {ASPath: "[1-1023]"},
		{RPKI: "good"}, {Within: "10/8"},
	} {
		if _, _, err := search.Parse(); !errors.Is(err, ErrInvalid) {
			t.Errorf("%+v gives error %v, expected ErrInvalid", search, err)
		}
	}
}
