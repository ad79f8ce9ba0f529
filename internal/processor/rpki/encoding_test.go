package rpki

import (
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"nsfr/internal/wire/route"
)

func TestDecodedSnapshotSharesOnlyAnEqualTable(t *testing.T) {
	records := rapid.Custom(func(t *rapid.T) Record {
		prefix := rapid.SampledFrom([]string{"10.0.0.0/8", "10.1.0.0/16", "2001:db8::/32"}).Draw(t, "prefix")
		value := Authorization{AS: 64500, MaxLength: 32, cacheMask: rapid.Uint8Range(1, 2).Draw(t, "cacheMask")}
		return Record{Prefix: route.MustParsePrefix(prefix), Value: value}
	})
	lists := rapid.SliceOfDistinct(records, func(record Record) route.Prefix { return record.Prefix })
	rapid.Check(t, func(t *rapid.T) {
		known, sent := NewTable(lists.Draw(t, "known")), NewTable(lists.Draw(t, "sent"))
		data, err := (&snapshot{table: sent}).encode(time.Now())
		if err != nil {
			t.Fatal(err)
		}
		decoded, err := decodeSnapshot(data, time.Now(), false, known)
		if err != nil {
			t.Fatal(err)
		}
		expected := sent.tree.GetEntries()
		if actual := decoded.table.tree.GetEntries(); !slices.Equal(actual, expected) {
			t.Fatalf("decoded the records %v, expected %v", actual, expected)
		}
		if isShared := decoded.table == known; isShared != slices.Equal(known.tree.GetEntries(), expected) {
			t.Fatalf("sharing the known table is %t", isShared)
		}
	})
}
