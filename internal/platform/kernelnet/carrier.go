package kernelnet

import (
	"maps"
	"sync"
	"syscall"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"nsfr/internal/platform/linkstate"
)

// linkReporter calls Options.OnLinks. A read of the kernel's state takes a dozen system calls, and after each the manager
// waits for a thread that may be programming the FIB. Packets are lost until a failed link is reported, so that takes
// only its event. A fault from an event lasts until a read that has begun after it. It is safe for concurrent use.
type linkReporter struct {
	onLinks func(*Links)

	mutex          sync.Mutex
	read, reported *Links
	// eventFaults has those since the latest read began, by device index.
	eventFaults map[int]string
}

func (r *linkReporter) beginRead() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.read = r.reported
	clear(r.eventFaults)
}

func (r *linkReporter) finishRead(links *Links) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.read = links
	r.report()
}

// handleEvent ignores any datagram but that of a device without a carrier.
func (r *linkReporter) handleEvent(datagram []byte) {
	messages, err := syscall.ParseNetlinkMessage(datagram)
	if err != nil || len(messages) != 1 || messages[0].Header.Type != unix.RTM_NEWLINK {
		return
	}
	link, err := netlink.LinkDeserialize(nil, messages[0].Data)
	if err != nil {
		return
	}
	if fault := linkstate.CheckCarrier(link.Attrs()); fault != "" {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.eventFaults[link.Attrs().Index] = fault
		r.report()
	}
}

// report needs the mutex.
func (r *linkReporter) report() {
	links := &Links{Devices: maps.Clone(r.read.Devices), LocalAddresses: r.read.LocalAddresses}
	for name, device := range links.Devices {
		if device.Fault == "" {
			device.Fault = r.eventFaults[device.Index]
			links.Devices[name] = device
		}
	}
	if !maps.Equal(links.Devices, r.reported.Devices) || !maps.Equal(links.LocalAddresses, r.reported.LocalAddresses) {
		r.reported = links
		r.onLinks(links)
	}
}
