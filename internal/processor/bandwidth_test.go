package processor

import (
	"io"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"nsfr/internal/chassis/bandwidth"
)

// exportTable writes 80 Mbit, in writes that exceed the burst of the limiter.
func exportTable(writer io.Writer) (err error) {
	for count := 0; count < 50 && err == nil; count++ {
		_, err = writer.Write(make([]byte, 200_000))
	}
	return err
}

func TestPacedSessionsShareTheTotalBandwidth(t *testing.T) {
	for _, test := range []struct {
		name     string
		mbps     float64
		isPaced  bool
		expected time.Duration
	}{
		{"paced ports", 40, true, 6 * time.Second},
		{"other ports", 40, false, 0},
		{"no total", 0, true, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			writer := pacedWriter{t.Context(), io.Discard, bandwidth.NewLimiter(), func() bool { return test.isPaced }}
			writer.bandwidth.SetMbps(test.mbps)
			start := time.Now()
			var sessions sync.WaitGroup
			for range 3 {
				sessions.Go(func() {
					err := exportTable(writer)
					if elapsed := time.Since(start); err != nil || (elapsed-test.expected).Abs() > test.expected/20 {
						t.Errorf("%s: the export took %s with error %v, expected %s", test.name, elapsed, err, test.expected)
					}
				})
			}
			sessions.Wait()
		})
	}
}
