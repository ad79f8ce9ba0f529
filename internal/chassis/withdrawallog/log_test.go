package withdrawallog

import (
	"bytes"
	"math/rand/v2"
	"runtime"
	"testing"
)

func TestLogMatchesSlice(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var log Log
	var appended []byte
	var start, rotationOffset int
	for range 500 {
		nlri := bytes.Repeat([]byte{byte(random.Uint32())}, random.IntN(2<<random.IntN(12)))
		appended = append(appended, nlri...)
		if random.IntN(4) == 0 {
			var other Log
			other.Append(nlri)
			other.Rotate()
			log.MoveFrom(&other)
		} else {
			log.Append(nlri)
		}
		clear(nlri) // The log has its own copy.
		if random.IntN(8) == 0 {
			log.Rotate()
			start, rotationOffset = rotationOffset, len(appended)
		}
		offset := len(appended) + 1 - random.IntN(len(appended)+1)>>random.IntN(8)
		expected := appended[min(max(offset, start), len(appended)):]
		if actual := log.ReadAfter(uint64(offset)); !bytes.Equal(actual, expected) {
			t.Fatalf("the log has %d bytes after offset %d, expected %d", len(actual), offset, len(expected))
		}
	}
}

func TestLogsShareLargeWithdrawals(t *testing.T) {
	const logCount, messageCount, messageSize = 100, 250, 4000
	measureHeap := func() int {
		var statistics runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&statistics)
		return int(statistics.HeapAlloc)
	}
	logs, before := make([]Log, logCount), measureHeap()
	for index := range logCount * messageCount {
		logs[index/messageCount].Append(bytes.Repeat([]byte{byte(index % messageCount)}, messageSize))
	}
	if size, limit := measureHeap()-before, 4*messageCount*messageSize; size > limit {
		t.Errorf("%d equal logs take %d bytes, expected at most %d", logCount, size, limit)
	}
	runtime.KeepAlive(logs)
}
