package emulator

import "runtime"

// workSlots admits speakers to decoding and to encoding tables, in order of arrival.
// It leaves a quarter of Go's scheduler contexts free. Otherwise, on a saturated
// machine, every other goroutine of the process waits behind hundreds of speakers.
var workSlots = make(chan struct{}, runtime.NumCPU()-runtime.NumCPU()/4)

// acquireWorkSlot must not be called with a mutex held.
func acquireWorkSlot() { workSlots <- struct{}{} }

func releaseWorkSlot() { <-workSlots }
