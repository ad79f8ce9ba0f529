package monotonic

import (
	"time"

	"golang.org/x/sys/unix"
)

// GetOrigin returns the zero Time as a reading of the machine's CLOCK_MONOTONIC.
func GetOrigin() time.Duration {
	const maxError = 20 * time.Microsecond
	for {
		var reading unix.Timespec
		before := Now()
		_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &reading) // That clock always exists.
		if Now().Sub(before) <= maxError {
			return time.Duration(reading.Nano()) - time.Duration(before)
		}
	}
}

// SetOrigin takes the GetOrigin of an earlier process, whose Times then have the same meaning in this one.
// It precedes every other use of the package.
func SetOrigin(reading time.Duration) { origin = origin.Add(reading - GetOrigin()) }
