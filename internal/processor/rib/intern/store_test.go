package intern

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"nsfr/internal/processor/rib/paged"
)

func internValue(store *Store, value []byte) (uint32, error) {
	var ids [2]uint32
	err := store.InternAll([][]byte{nil, value}, ids[:])
	return ids[1], err
}

func TestStoreMatchesMap(t *testing.T) {
	var pool paged.Pool
	defer pool.Close()
	random, store, ids := rand.New(rand.NewPCG(1, 2)), NewStore(&pool), make(map[string]uint32)
	for range 20 {
		for range 2000 {
			number := random.IntN(5000)
			value := bytes.Repeat(fmt.Append(nil, number, ","), 1+number%40)
			id, err := internValue(&store, value)
			if known := ids[string(value)]; err != nil || known != 0 && known != id {
				t.Fatalf("InternAll returned %d, %v for the string with ID %d", id, err, known)
			}
			ids[string(value)] = id
		}
		isLive := make([]bool, store.GetIDLimit())
		divisor := 2 + random.Uint32N(3)
		for value, id := range ids {
			if id%divisor == 0 {
				delete(ids, value)
			} else {
				isLive[id] = true
			}
		}
		previous := store.Compact(isLive)
		if previous.Release(); store.Len() != len(ids) {
			t.Fatalf("Len is %d, expected %d", store.Len(), len(ids))
		}
		for value, id := range ids {
			if string(store.Get(id)) != value {
				t.Fatalf("Get(%d) returned %q, expected %q", id, store.Get(id), value)
			}
		}
	}
	previous := store.Compact(nil)
	if previous.Release(); pool.GetUsedBytes() != 0 {
		t.Errorf("an empty store occupies %d bytes", pool.GetUsedBytes())
	}
}

func TestLengthLimit(t *testing.T) {
	var pool paged.Pool
	defer pool.Close()
	store := NewStore(&pool)
	for _, length := range []int{5, MaxLength, MaxLength - 1} {
		value := bytes.Repeat([]byte{7}, length)
		if id, err := internValue(&store, value); err != nil || !bytes.Equal(store.Get(id), value) {
			t.Errorf("a string of %d bytes was not stored: %v", length, err)
		}
	}
	if _, err := internValue(&store, make([]byte, MaxLength+1)); !errors.Is(err, ErrFull) {
		t.Errorf("InternAll of %d bytes returned %v, expected ErrFull", MaxLength+1, err)
	}
}

func TestInternChangedCorrectsEveryGuessWithoutAllocating(t *testing.T) {
	var pool paged.Pool
	defer pool.Close()
	store, values := NewStore(&pool), make([][]byte, 300)
	for index := range values[1:] {
		values[index] = fmt.Append(nil, index%200)
	}
	expected, ids := make([]uint32, len(values)), make([]uint32, len(values))
	if err := store.InternChanged(values, expected); err != nil || store.Len() != 200 {
		t.Fatalf("InternChanged returned %v and stored %d strings, expected 200", err, store.Len())
	}
	allocationCount := testing.AllocsPerRun(3, func() {
		for index := range ids {
			ids[index] = [...]uint32{expected[index], 0, expected[index/2]}[index%3]
		}
		if err := store.InternChanged(values, ids); err != nil || !slices.Equal(ids, expected) {
			t.Errorf("InternChanged returned %v and the IDs %v, expected %v", err, ids, expected)
		}
	})
	if allocationCount != 0 {
		t.Errorf("InternChanged made %v allocations, expected 0", allocationCount)
	}
}
