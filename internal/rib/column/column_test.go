package column

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"nsfr/internal/rib/paged"
)

func TestColumnMatchesMap(t *testing.T) {
	var pool paged.Pool
	defer pool.Close()
	random, column, expected := rand.New(rand.NewPCG(1, 2)), New(&pool), make(map[uint32]uint32)
	ids, values, previous := make([]uint32, 100), make([]uint32, 100), make([]uint32, 100)
	for idLimit := uint32(100); idLimit < 40000; idLimit += 100 {
		for position := range ids {
			ids[position], values[position] = random.Uint32N(idLimit), random.Uint32N(3)
		}
		slices.Sort(ids)
		column.Swap(ids, values, previous, idLimit)
		for position, id := range ids {
			if previous[position] != expected[id] {
				t.Fatalf("Swap returned %d for ID %d, expected %d", previous[position], id, expected[id])
			}
			if expected[id] = values[position]; values[position] == 0 {
				delete(expected, id)
			}
		}
		column.Gather(ids, values)
		if !slices.EqualFunc(ids, values, func(id, value uint32) bool { return expected[id] == value }) {
			t.Fatalf("Gather(%v) returned wrong values %v", ids, values)
		}
		if idLimit%2000 == 0 && (column.Len() != len(expected) || !maps.Equal(maps.Collect(column.All()), expected)) {
			t.Fatalf("at idLimit %d the column differs from the map", idLimit)
		}
	}
	if !column.isDense() {
		t.Error("a well-filled column is still sparse")
	}
	if column.Release(); pool.GetUsedBytes() != 0 {
		t.Errorf("%d bytes are in use after Release", pool.GetUsedBytes())
	}
}

func TestPartialFeedStaysSparse(t *testing.T) {
	const idLimit, valueCount = 1_000_000, 20_000
	var pool paged.Pool
	defer pool.Close()
	column := New(&pool)
	for id := uint32(0); id < idLimit; id += idLimit / valueCount {
		column.Swap([]uint32{id}, []uint32{1}, []uint32{0}, idLimit)
	}
	if size := pool.GetUsedBytes(); size > 22*valueCount {
		t.Errorf("%d values occupy %d bytes", valueCount, size)
	}
}
