// Package virtual provides processes and TCP inside one testing/synctest bubble. It knows nothing about routing.
//
// A process is a set of goroutines with the same profile labels. With the runtime of package overlay, a paused or
// killed process runs no instruction, as after SIGSTOP or SIGKILL.
package virtual

import (
	"context"
	"runtime/pprof"
	"slices"
	"unsafe"
)

type runtimeControl struct {
	start       func(seed uint64, shuffleRate uint32)
	setStopped  func(labels []unsafe.Pointer)
	setLockHook func(hook func())
}

// patchedRuntime is nil in a build without the overlay.
var patchedRuntime *runtimeControl

//go:linkname getLabels runtime/pprof.runtime_getProfLabel
func getLabels() unsafe.Pointer

//go:linkname setLabels runtime/pprof.runtime_setProfLabel
func setLabels(labels unsafe.Pointer)

// HasOverlay reports whether seeds repeat, processes can be paused, and a goroutine may sleep while it holds a mutex.
func HasOverlay() bool { return patchedRuntime != nil }

// SeedRuntime fixes all choices of the Go runtime and of math/rand. shuffleRate is the probability, in 256ths,
// that a random runnable goroutine runs next. beforeLock precedes every Lock and RLock.
func SeedRuntime(seed uint64, shuffleRate uint32, beforeLock func()) {
	if HasOverlay() {
		patchedRuntime.start(seed, shuffleRate)
		patchedRuntime.setLockHook(beforeLock)
	}
}

// IsInProcess reports whether the calling goroutine belongs to a Process.
func IsInProcess() bool { return getLabels() != nil }

// runWithLabels gives labels to the goroutines and timers that action creates. action must not block.
func runWithLabels(labels unsafe.Pointer, action func()) {
	defer setLabels(getLabels())
	setLabels(labels)
	action()
}

// GoOutside starts a goroutine that belongs to no process.
func GoOutside(run func()) {
	runWithLabels(nil, func() { go run() })
}

// Process owns goroutines and sockets.
type Process struct {
	// Host is the endpoint of cuts. It is the same for a process and its replacement.
	Host    string
	network *Network
	labels  unsafe.Pointer
	ctx     context.Context
	cancel  context.CancelFunc
	// The network's mutex guards these.
	isPaused, isKilled bool
	delaysReads        func(*Link) bool
}

// NewProcess returns a process without goroutines.
func (n *Network) NewProcess(host string) *Process {
	p := &Process{Host: host, network: n}
	p.ctx, p.cancel = context.WithCancel(context.Background())
	runWithLabels(nil, func() {
		pprof.SetGoroutineLabels(pprof.WithLabels(context.Background(), pprof.Labels("process", host)))
		p.labels = getLabels()
	})
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.processes = append(n.processes, p)
	return p
}

// IsCaller reports whether the calling goroutine belongs to p, which may be nil.
func (p *Process) IsCaller() bool { return p != nil && p.labels == getLabels() }

// Go runs a goroutine of p. ctx ends only in a build without the overlay, where it stands for the kill.
func (p *Process) Go(run func(ctx context.Context)) {
	runWithLabels(p.labels, func() { go run(p.ctx) })
}

// SetPaused stops or continues the goroutines of p. Its sockets still accept connections and data.
func (p *Process) SetPaused(isPaused bool) {
	p.network.mutex.Lock()
	defer p.network.mutex.Unlock()
	p.isPaused = isPaused
	p.network.publishStopped()
}

// DelayReads keeps p from reading the links that match, until a call with nil. Their sockets still accept data.
func (p *Process) DelayReads(matches func(*Link) bool) {
	p.network.mutex.Lock()
	defer p.network.mutex.Unlock()
	p.delaysReads = matches
	for _, c := range p.network.connections {
		if c.owner == p {
			c.changed.Broadcast()
		}
	}
}

// Kill stops p for good and closes its sockets. With losesOutput, the data that they have not delivered is lost.
func (p *Process) Kill(losesOutput bool) {
	n := p.network
	n.mutex.Lock()
	defer n.mutex.Unlock()
	p.isKilled = true
	n.publishStopped()
	for _, l := range slices.Clone(n.listeners) {
		if l.owner == p {
			l.closeLocked()
		}
	}
	for _, c := range slices.Clone(n.connections) {
		if c.owner == p {
			c.resetsOnClose = c.resetsOnClose || losesOutput
			c.closeLocked()
		}
	}
	if !HasOverlay() {
		p.cancel()
	}
}

func (n *Network) publishStopped() {
	var stopped []unsafe.Pointer
	for _, p := range n.processes {
		if p.isPaused || p.isKilled {
			stopped = append(stopped, p.labels)
		}
	}
	if HasOverlay() {
		patchedRuntime.setStopped(stopped)
	}
}

// findCaller returns the process of the calling goroutine, or nil.
func (n *Network) findCaller() *Process {
	labels := getLabels()
	if index := slices.IndexFunc(n.processes, func(p *Process) bool { return p.labels == labels }); index >= 0 {
		return n.processes[index]
	}
	return nil
}
