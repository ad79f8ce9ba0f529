package emulator

import "runtime"

// workSlots admits speakers to bulk work, in order of arrival. Without it, on a
// saturated machine, every other goroutine of the process waits behind hundreds of them.
type workSlots chan struct{}

// Together these leave an eighth of Go's scheduler contexts free. In one common queue,
// the few speakers that send a table would wait behind all that receive a burst.
var (
	decodingSlots = make(workSlots, max(runtime.NumCPU()/2, 1))
	encodingSlots = make(workSlots, max(runtime.NumCPU()*3/8, 1))
)

// acquire must not be called with a mutex held.
func (s workSlots) acquire() { s <- struct{}{} }

func (s workSlots) release() { <-s }
