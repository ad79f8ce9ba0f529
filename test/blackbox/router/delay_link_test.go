//go:build blackbox

package router

import (
	"os"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// delayLink relays Ethernet frames between two TAP devices, with a delay in each direction.
type delayLink struct {
	roundTripTime atomic.Int64
}

func openTAPDevice(t *testing.T, name string) *os.File {
	descriptor, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_CLOEXEC|unix.O_NONBLOCK, 0)
	if err != nil {
		t.Fatal(err)
	}
	request, _ := unix.NewIfreq(name)
	request.SetUint16(unix.IFF_TAP | unix.IFF_NO_PI)
	if err := unix.IoctlIfreq(descriptor, unix.TUNSETIFF, request); err != nil {
		t.Fatal(err)
	}
	device := os.NewFile(uintptr(descriptor), name)
	t.Cleanup(func() { device.Close() })
	return device
}

// installDelayLink replaces the daemon's veth pair by a delayLink with the same addresses.
func (d *daemon) installDelayLink(roundTripTime time.Duration) {
	runProgram(d.t, "ip", "link", "delete", d.name)
	daemonDevice := openTAPDevice(d.t, d.name)
	runProgram(d.t, "ip", "link", "set", d.name, "netns", d.name)
	routerDevice := openTAPDevice(d.t, d.name)
	runProgram(d.t, "sh", "-ec", d.expandText(`
		ip address add $ROUTER4/30 dev $LINK; ip address add $ROUTER6/64 dev $LINK nodad; ip link set $LINK up
		ip -n $LINK address add $DAEMON4/30 dev $LINK; ip -n $LINK address add $DAEMON6/64 dev $LINK nodad
		ip -n $LINK link set $LINK up; ip -n $LINK link set lo up`))
	link := &delayLink{}
	link.roundTripTime.Store(int64(roundTripTime))
	go link.relayFrames(routerDevice, daemonDevice)
	go link.relayFrames(daemonDevice, routerDevice)
}

func (l *delayLink) relayFrames(source, destination *os.File) {
	type queuedFrame struct {
		data         []byte
		deliveryTime time.Time
	}
	queue := make(chan queuedFrame, 1<<16)
	defer close(queue)
	go func() {
		for frame := range queue {
			time.Sleep(time.Until(frame.deliveryTime))
			destination.Write(frame.data)
		}
	}()
	for {
		buffer := make([]byte, 2048)
		size, err := source.Read(buffer)
		if err != nil {
			return
		}
		queue <- queuedFrame{buffer[:size], time.Now().Add(time.Duration(l.roundTripTime.Load()) / 2)}
	}
}
