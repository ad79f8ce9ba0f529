package fib

import (
	"bytes"
	"testing"

	"nsfr/internal/wire/route"
)

func TestReadBackHasTheLastRemovalsOfAbsentPrefixes(t *testing.T) {
	const removalCount = 2*maxLoggedRemovalCount + 10
	replica, _ := newFilledReplica(t)
	var expected Changes
	for index := range removalCount {
		prefix := route.PrefixFromIPv4(200<<24+uint32(index)<<8, 24)
		applyChanges(t, replica, route.Change{Prefix: prefix, Entry: neighborEntry}, route.Change{Prefix: prefix})
		if index == removalCount-1 {
			applyChanges(t, replica, route.Change{Prefix: prefix, Entry: neighborEntry})
		} else if index >= removalCount-maxLoggedRemovalCount {
			expected = expected.Append(route.Change{Prefix: prefix})
		}
	}
	var encoded bytes.Buffer
	if err := replica.WriteSnapshot(&encoded); err != nil {
		t.Fatal(err)
	}
	snapshot, err := ReadSnapshot(&encoded)
	if err != nil {
		t.Fatal(err)
	}
	restored := NewReplica()
	if err := restored.Restore(snapshot); err != nil {
		t.Fatal(err)
	}
	if actual := restored.ListRemoved(); !bytes.Equal(actual, expected) {
		t.Errorf("ListRemoved differs, with %d bytes, expected %d", len(actual), len(expected))
	}
}
