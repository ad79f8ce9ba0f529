package emulator

import "runtime"

// workSlots admits speakers to bulk work, in order of arrival. Without it, on a
// saturated machine, every other goroutine of the process waits behind hundreds of them.
type workSlots chan struct{}

// Either kind of work can keep every thread busy, because the kernel shares the CPUs among
// busy threads. In one queue, the few speakers that send a table would wait behind all that receive a burst.
var decodingSlots, encodingSlots = make(workSlots, runtime.NumCPU()), make(workSlots, runtime.NumCPU())

// acquire must not be called with a mutex held.
func (s workSlots) acquire() { s <- struct{}{} }

func (s workSlots) release() { <-s }
