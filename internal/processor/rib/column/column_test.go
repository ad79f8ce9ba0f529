package column

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"nsfr/internal/processor/rib/paged"
)

func readValues(column *Column, ids, values []uint32) {
	var reader Reader
	if reader.Reset(ids); column.IsDense() {
		reader.ReadDense(column, values)
	} else {
		reader.ReadSparse(column, values)
	}
}

func TestConsecutiveIDsCrossBlocksAndTheEnd(t *testing.T) {
	const idLimit = paged.BlockSize/4 + 100
	var pool paged.Pool
	defer pool.Close()
	column, ids, expected := New(&pool), make([]uint32, idLimit+50), make([]uint32, idLimit+50)
	for id := range ids {
		ids[id] = uint32(id)
	}
	copy(expected, ids[:idLimit])
	column.Swap(ids[:idLimit], expected, make([]uint32, idLimit), idLimit)
	values := slices.Repeat([]uint32{1}, len(ids)-7)
	if readValues(&column, ids[7:], values); !slices.Equal(values, expected[7:]) {
		t.Error("the values differ from those stored")
	}
}

func TestExpectedCountSelectsTheFormUntilItEnds(t *testing.T) {
	const idLimit = 1 << 20
	var pool paged.Pool
	defer pool.Close()
	column := New(&pool)
	column.Expect(idLimit)
	for id := range uint32(2) {
		if column.Swap([]uint32{id}, []uint32{7}, []uint32{0}, (id+1)*idLimit); !column.IsDense() {
			t.Errorf("the column is sparse after ID %d, expected an array", id)
		}
	}
	if column.EndExpectation(2 * idLimit); column.IsDense() || !maps.Equal(maps.Collect(column.All()), map[uint32]uint32{0: 7, 1: 7}) {
		t.Errorf("IsDense is %t with %d values, expected a sparse column with 2", column.IsDense(), column.Len())
	}
}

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
		ids := slices.Compact(ids)
		values := values[:len(ids)]
		readValues(&column, ids, values)
		if !slices.EqualFunc(ids, values, func(id, value uint32) bool { return expected[id] == value }) {
			t.Fatalf("reading %v returned wrong values %v", ids, values)
		}
		if idLimit%2000 == 0 && (column.Len() != len(expected) || !maps.Equal(maps.Collect(column.All()), expected)) {
			t.Fatalf("at idLimit %d the column differs from the map", idLimit)
		}
	}
	if !column.IsDense() {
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

func TestColumnFollowsItsDensity(t *testing.T) {
	const valueCount, idLimit = 20_000, 1_000_000
	var pool paged.Pool
	defer pool.Close()
	column := New(&pool)
	store := func(start, count, value, idLimit uint32) {
		for id := start; id < start+count; id++ {
			column.Swap([]uint32{id}, []uint32{value}, []uint32{0}, idLimit)
		}
	}
	assertSize := func(step string, isDense bool, maxSize int) {
		if size := pool.GetUsedBytes(); column.IsDense() != isDense || size > maxSize || column.Get(valueCount-1) != 1 {
			t.Fatalf("%s: IsDense is %t with %d bytes, expected %t with at most %d", step, column.IsDense(), size, isDense, maxSize)
		}
	}
	store(0, valueCount, 1, valueCount)
	assertSize("the first feed", true, 2*paged.BlockSize)
	store(0, 1, 1, idLimit)
	assertSize("after other feeds", false, 22*valueCount)
	store(0, 10*valueCount, 1, idLimit)
	store(idLimit/2, 10*valueCount, 1, idLimit)
	store(idLimit/2, 10*valueCount, 0, idLimit)
	column.Shrink(idLimit)
	assertSize("after a withdrawal", true, 4*10*valueCount+paged.BlockSize)
	store(valueCount, 9*valueCount, 0, idLimit)
	column.Shrink(idLimit)
	assertSize("after another withdrawal", false, 22*valueCount)
}
