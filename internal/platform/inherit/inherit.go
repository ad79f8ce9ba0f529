// Package inherit lets a process pass its sockets to a successor.
//
// A constructor first tries Take, and calls Offer with the descriptor that it ends up with. The name says which socket it
// is, and is part of the format of a handover. Invariant: a descriptor is offered exactly while its owner has it open.
//
// The package does nothing until Enable.
package inherit

import (
	"maps"
	"slices"
	"sync"

	"golang.org/x/sys/unix"
)

// Descriptor is a file descriptor with its name.
type Descriptor struct {
	Name   string
	Number int
}

// registry keeps its lists in the order of opening, so that descriptors with one name keep their roles.
var registry struct {
	sync.Mutex
	isEnabled bool
	offered   []Descriptor
	// inherited has the numbers by name, since a card with many ports takes thousands while its sessions wait.
	inherited map[string][]int
}

// Enable precedes the first socket of a process that may get a successor.
func Enable() {
	registry.Lock()
	defer registry.Unlock()
	registry.isEnabled = true
}

func isEnabled() bool {
	registry.Lock()
	defer registry.Unlock()
	return registry.isEnabled
}

// Add makes the descriptors of a predecessor available to Take.
func Add(descriptors []Descriptor) {
	registry.Lock()
	defer registry.Unlock()
	if registry.inherited == nil {
		registry.inherited = map[string][]int{}
	}
	for _, descriptor := range descriptors {
		registry.inherited[descriptor.Name] = append(registry.inherited[descriptor.Name], descriptor.Number)
	}
}

// Take returns the first inherited descriptor with name, which the caller then owns.
func Take(name string) (number int, isFound bool) {
	registry.Lock()
	defer registry.Unlock()
	numbers := registry.inherited[name]
	if len(numbers) == 0 {
		return 0, false
	}
	registry.inherited[name] = numbers[1:]
	return numbers[0], true
}

// CloseUnused closes the inherited descriptors that no constructor has taken, and returns their names.
func CloseUnused() (names []string) {
	registry.Lock()
	unused := registry.inherited
	registry.inherited = nil
	registry.Unlock()
	for _, name := range slices.Sorted(maps.Keys(unused)) {
		for _, number := range unused[name] {
			_ = unix.Close(number) // This process has written nothing to it.
			names = append(names, name)
		}
	}
	return names
}

// Offer lists an open descriptor for a successor, until Withdraw.
func Offer(name string, number int) {
	registry.Lock()
	defer registry.Unlock()
	if registry.isEnabled {
		registry.offered = append(registry.offered, Descriptor{name, number})
	}
}

// Withdraw precedes the close of a descriptor. It ignores one that is not offered.
func Withdraw(number int) {
	registry.Lock()
	defer registry.Unlock()
	registry.offered = slices.DeleteFunc(registry.offered, func(d Descriptor) bool { return d.Number == number })
}

// UseOffered calls use with the offered descriptors, which stay open until it returns.
func UseOffered(use func([]Descriptor) error) error {
	registry.Lock()
	defer registry.Unlock()
	return use(slices.Clone(registry.offered))
}
