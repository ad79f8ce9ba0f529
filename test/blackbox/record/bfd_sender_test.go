//go:build blackbox

package record

import (
	"encoding/binary"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// bfdSenderVariable makes this executable a BFD sender. Its value is the destination.
	bfdSenderVariable = "RECORD_BFD_DESTINATION"
	// bfdSenderPriority is above that of the router's real-time threads.
	bfdSenderPriority   = 2
	bfdSenderSocket     = 3
	bfdPacketSize       = 24
	bfdTransmitInterval = 40 * time.Millisecond
	// minReportedBFDGap is twice the transmit interval that both sides advertise.
	minReportedBFDGap = 100 * time.Millisecond
)

func init() {
	if destination, err := netip.ParseAddrPort(os.Getenv(bfdSenderVariable)); err == nil {
		runBFDSender(&unix.SockaddrInet4{Addr: destination.Addr().As4(), Port: int(destination.Port())})
		os.Exit(0)
	}
}

// startBFDSender starts a real-time process that sends each packet of input on socket, and repeats the last one until
// input is closed. A goroutine would wait for the test's other goroutines, its collector and the busy processes of a test.
// reportGap gets each interval between two packets that exceeds minReportedBFDGap.
func startBFDSender(socket *net.UDPConn, destination netip.AddrPort, reportGap func(time.Duration)) (input *os.File) {
	raw, _ := socket.SyscallConn() // The socket is open.
	var duplicate int
	// The result of socket.File would become blocking in the child, and so would socket.
	raw.Control(func(descriptor uintptr) { duplicate, _ = unix.FcntlInt(descriptor, unix.F_DUPFD_CLOEXEC, 0) })
	socketFile := os.NewFile(uintptr(duplicate), "bfd-socket")
	defer socketFile.Close()
	packets, input, err := os.Pipe()
	if err != nil {
		panic(err)
	}
	defer packets.Close()
	command := exec.Command("/proc/self/exe")
	command.Env = append(os.Environ(), bfdSenderVariable+"="+destination.String(), "GOMAXPROCS=1", "GOGC=off")
	command.Stdin, command.ExtraFiles = packets, []*os.File{socketFile}
	gaps, _ := command.StdoutPipe() // Start then fails too.
	if err := command.Start(); err != nil {
		panic(err)
	}
	go func() {
		for gap := time.Duration(0); binary.Read(gaps, binary.NativeEndian, &gap) == nil; {
			reportGap(gap)
		}
		command.Wait()
	}()
	return input
}

func runBFDSender(destination unix.Sockaddr) {
	threads, _ := os.ReadDir("/proc/self/task")
	for _, thread := range threads {
		threadID, _ := strconv.Atoi(thread.Name())
		// Without the privilege, the reported gaps show the effect.
		unix.SchedSetAttr(threadID, &unix.SchedAttr{Policy: unix.SCHED_FIFO, Priority: bfdSenderPriority}, 0)
	}
	packet, input := make([]byte, bfdPacketSize), []unix.PollFd{{Fd: int32(unix.Stdin), Events: unix.POLLIN}}
	var sendTime time.Time
	for {
		if count, _ := unix.Poll(input, int(bfdTransmitInterval.Milliseconds())); count > 0 {
			if size, _ := unix.Read(unix.Stdin, packet); size < bfdPacketSize {
				return
			}
		} else if sendTime.IsZero() {
			continue
		}
		unix.Sendto(bfdSenderSocket, packet, 0, destination)
		packet[1] &^= bfdFinalBit
		previousTime := sendTime
		if sendTime = time.Now(); !previousTime.IsZero() && sendTime.Sub(previousTime) > minReportedBFDGap {
			binary.Write(os.Stdout, binary.NativeEndian, sendTime.Sub(previousTime))
		}
	}
}
