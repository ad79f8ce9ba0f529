package dataplane

import (
	"errors"
	"fmt"
	"os"

	"golang.zx2c4.com/wireguard/tun"

	"nsfr/internal/packet"
)

// deviceMTU leaves room for GRE, UDP and IPv6 headers in a 1500-byte packet.
const deviceMTU = 1500 - packet.GREHeaderSize - 8 - 40

// attachDevice opens the port's TUN device, and creates it if it does not exist.
// The caller holds the plane's mutex.
func (p *Plane) attachDevice(port *localPort) (err error) {
	if port.device, err = tun.CreateTUN(port.TUN, deviceMTU); err != nil {
		return fmt.Errorf("open TUN device %q: %w", port.TUN, err)
	}
	p.forwarders.Go(func() { newForwarder(p, port.device.BatchSize()).serveDevice(port) })
	go discardEvents(port.device)
	return nil
}

// discardEvents keeps the device's monitor from blocking, until the device is closed.
func discardEvents(device tun.Device) {
	for isOpen := true; isOpen; {
		_, isOpen = <-device.Events()
	}
}

// serveDevice forwards the packets of a TUN device until it is closed or deleted.
func (f *forwarder) serveDevice(port *localPort) {
	sizes := make([]int, len(f.buffers))
	for {
		count, err := port.device.Read(f.buffers, sizes, headroom)
		if _, isFileError := errors.AsType[*os.PathError](err); isFileError || errors.Is(err, os.ErrClosed) {
			return // Any other error concerns only the packets beyond count.
		}
		port.receivedCount.Add(uint64(count))
		for index, size := range sizes[:count] {
			f.admit(index, f.buffers[index][headroom:][:size], packet.Parse)
		}
		f.routeAdmitted()
	}
}

func (f *forwarder) writeToDevice(device tun.Device, outgoing frame) {
	if _, err := device.Write([][]byte{outgoing}, headroom); err != nil {
		f.countDrop(dropSendFailed)
	}
}
