package api

import (
	"errors"
	"net/netip"
	"slices"
	"testing"

	"nsfr/internal/chassis/fabric"
)

func (c memoryCard) LookupFIBBatch(prefixes []netip.Prefix) []FIBEntry {
	entries := make([]FIBEntry, len(prefixes))
	for index, prefix := range prefixes {
		if entry, found := c.LookupFIB(prefix); found {
			entries[index] = entry
		}
	}
	return entries
}

func TestFIBBatchHasOneEntryForEachDestination(t *testing.T) {
	router := newTestRouter(t)
	router.serve(t, fabric.CardMember(0), NewCardHandler(memoryCard{}))
	entries, err := router.LookupFIBBatch(t.Context(), 0, []netip.Prefix{netip.MustParsePrefix("2001:db8::/32"), testPrefix})
	if expected := []FIBEntry{{}, {Prefix: testPrefix}}; err != nil || !slices.Equal(entries, expected) {
		t.Errorf("LookupFIBBatch = %+v, %v, expected %+v", entries, err, expected)
	}
	if _, err := router.LookupFIBBatch(t.Context(), 0, slices.Repeat([]netip.Prefix{testPrefix}, MaximumFIBBatchSize+1)); !errors.Is(err, ErrTooLarge) {
		t.Errorf("LookupFIBBatch error = %v, expected ErrTooLarge", err)
	}
}
