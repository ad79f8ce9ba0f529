//go:build blackbox

package record

import (
	"fmt"
	"os"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// BFD goes on while a thread holds the kernel's lock of a card's TCP socket, as one does that loses its CPU in a read or write.
func TestLockedFabricSocketDelaysNoBFD(t *testing.T) {
	if !runInNamespace(t) {
		return
	}
	r := newRouter(t, true, 120*time.Second, 1000)
	source := r.addSpeaker(speakerOptions{card: 0, hasBFD: true})
	source.addStableRoutes(0, 1000, 1)
	r.startConverged()
	r.waitUntil(5*time.Second, "the BFD session", func() bool {
		source.bfd.mutex.Lock()
		defer source.bfd.mutex.Unlock()
		return source.bfd.isRouterUp
	})
	unlock := lockSocket(t, copyHeartbeatSocket(t, r.signalMember(2, syscall.SIGCONT)))
	time.Sleep(1200 * time.Millisecond) // A heartbeat is repeated after 600 ms.
	unlock()
	time.Sleep(200 * time.Millisecond)
	for _, failure := range source.bfd.takeFailures() {
		t.Errorf("BFD failed: %s", failure.cause)
	}
}

// copyHeartbeatSocket returns a descriptor of a TCP socket that the process has open twice.
func copyHeartbeatSocket(t *testing.T, pid int) (socket int) {
	process, err := unix.PidfdOpen(pid, 0)
	if err != nil {
		t.Fatal(err)
	}
	defer unix.Close(process)
	directory, isSeen := fmt.Sprintf("/proc/%d/fd/", pid), map[string]bool{}
	entries, _ := os.ReadDir(directory)
	for _, entry := range entries {
		target, _ := os.Readlink(directory + entry.Name())
		if isSeen[target] && strings.HasPrefix(target, "socket:") {
			descriptor, _ := strconv.Atoi(entry.Name())
			if socket, err = unix.PidfdGetfd(process, descriptor, 0); err != nil {
				t.Fatal(err)
			}
			info, err := unix.GetsockoptTCPInfo(socket, unix.IPPROTO_TCP, unix.TCP_INFO)
			if err == nil && info.State == unix.BPF_TCP_ESTABLISHED {
				return socket
			}
			unix.Close(socket)
		}
		isSeen[target] = true
	}
	t.Fatalf("process %d has no TCP connection with two descriptors", pid)
	return 0
}

// lockSocket holds the lock of socket until unlock, which also closes it. The kernel reads the second half of SO_LINGER
// under that lock, here from a page whose fault waits for a userfaultfd. The option keeps its default.
func lockSocket(t *testing.T, socket int) (unlock func()) {
	const apiVersion, setAPI, registerRange, missingMode = 0xaa, 0xc018aa3f, 0xc020aa00, 1
	pageSize := os.Getpagesize()
	pages, err := unix.Mmap(-1, 0, 2*pageSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	faults, _, errno := unix.Syscall(unix.SYS_USERFAULTFD, unix.O_CLOEXEC, 0, 0)
	if err != nil || errno != 0 {
		t.Fatalf("mmap returned %v, and userfaultfd the error number %d", err, errno)
	}
	sendRequest := func(request uintptr, argument [4]uint64) {
		if _, _, errno := unix.Syscall(unix.SYS_IOCTL, faults, request, uintptr(unsafe.Pointer(&argument))); errno != 0 {
			t.Fatalf("ioctl %#x of the userfaultfd: %v", request, errno)
		}
	}
	secondPage := uintptr(unsafe.Pointer(&pages[pageSize]))
	sendRequest(setAPI, [4]uint64{apiVersion})
	sendRequest(registerRange, [4]uint64{uint64(secondPage), uint64(pageSize), missingMode})
	go func() {
		option := secondPage - unix.SizeofLinger/2
		unix.Syscall6(unix.SYS_SETSOCKOPT, uintptr(socket), unix.SOL_SOCKET, unix.SO_LINGER, option, unix.SizeofLinger, 0)
		unix.Close(socket)
	}()
	unix.Read(int(faults), make([]byte, 32)) // It returns the event of the fault.
	return func() { unix.Close(int(faults)) }
}
