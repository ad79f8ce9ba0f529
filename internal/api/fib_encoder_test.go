package api

import (
	"encoding/json"
	"errors"
	"io"
	"net/netip"
	"strings"
	"testing"
)

func TestFIBEncoderMatchesTheLibraryWithoutAllocating(t *testing.T) {
	for _, entry := range []FIBEntry{
		{Prefix: netip.MustParsePrefix("0.0.0.0/0"), Port: PortDiscard},
		{Prefix: netip.MustParsePrefix("2001:db8::/32"), Port: `"<é>\`, Backup: "b", Source: netip.MustParseAddr("192.0.2.1"), Stale: true},
	} {
		var actual, expected strings.Builder
		err := errors.Join(newFIBEncoder(&actual).encode(entry), json.NewEncoder(&expected).Encode(entry))
		if err != nil || actual.String() != expected.String() {
			t.Errorf("encoded %s, %v, expected %s", &actual, err, &expected)
		}
		encoder := newFIBEncoder(io.Discard)
		if count := testing.AllocsPerRun(100, func() { _ = encoder.encode(entry) }); count != 0 {
			t.Errorf("encoding allocates %v times", count)
		}
	}
}
