package record

import "time"

// DelayKind identifies what a MachineDelay measured.
type DelayKind string

// The kinds of delay.
const (
	// CPUStall means that CPU served no timer for the whole period.
	CPUStall DelayKind = "cpu-stall"
	// StealTime means that the hypervisor reported Steal as taken from CPU.
	StealTime DelayKind = "steal-time"
	// LinkStall means that the network delayed or lost every beacon from the machine Sender.
	LinkStall DelayKind = "link-stall"
)

// MachineDelay is time that a machine lost between Start and End. It is evidence
// for people, and no verdict depends on it.
type MachineDelay struct {
	Kind    DelayKind     `json:"kind"`
	Machine int           `json:"machine"`
	CPU     int           `json:"cpu"`
	Sender  int           `json:"sender"`
	Start   Time          `json:"start"`
	End     Time          `json:"end"`
	Steal   time.Duration `json:"steal,omitempty"`
}
