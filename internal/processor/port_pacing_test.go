package processor

import (
	"io"
	"testing"
	"testing/synctest"
	"time"
)

func TestOutputStaysJustAheadOfAPacedPort(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const bytesPerSecond, writeSize = 25_000, 8000
		start := time.Now()
		writer := portPacedWriter{ctx: t.Context(), writer: io.Discard, getBytesPerSecond: func() int { return bytesPerSecond }}
		for size := writeSize; size < 10*bytesPerSecond; size += writeSize {
			_, err := writer.Write(make([]byte, writeSize))
			if lead := time.Duration(size)*time.Second/bytesPerSecond - time.Since(start); err != nil || lead < 0 || lead > maxPortQueueTime {
				t.Fatalf("after %d bytes the output is %s ahead with error %v, expected 0 to %s", size, lead, err, maxPortQueueTime)
			}
		}

		removalTime := time.Now().Add(time.Second)
		writer.getBytesPerSecond = func() int { return max(removalTime.Compare(time.Now()), 0) }
		if _, err := writer.Write(make([]byte, writeSize)); err != nil || time.Since(removalTime) > maxPortQueueTime {
			t.Errorf("a write ended %s after the removal of the limit, with error %v", time.Since(removalTime), err)
		}
	})
}
