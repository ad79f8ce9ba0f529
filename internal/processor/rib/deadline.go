package rib

import "time"

// workDeadline bounds a loop whose steps are usually cheaper than a reading of the clock.
type workDeadline struct {
	// timeout starts at the first reading, so a short loop takes none.
	timeout   time.Duration
	startTime time.Time
	stepCount int
	isExpired bool
}

// hasPassed is called before each step.
func (d *workDeadline) hasPassed() bool {
	const stepsPerReading = 64
	if d.stepCount++; d.stepCount == stepsPerReading {
		d.startTime = time.Now()
	} else if d.stepCount%stepsPerReading == 0 && !d.isExpired {
		d.isExpired = time.Since(d.startTime) > d.timeout
	}
	return d.isExpired
}
