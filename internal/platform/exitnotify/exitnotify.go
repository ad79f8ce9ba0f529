// Package exitnotify tells other processes of the same host at once that this one
// has exited.
//
// Linux closes the sockets of a process, and signals its pidfd, only after the last
// thread has freed its memory, which can take 200 ms for 1 GiB. A thread with
// a descriptor table of its own closes that table when it exits, so only the last
// thread is late. Two such threads each hold a connection to every watcher, and at
// most one of them is the last (journal/takeover-latency.md).
package exitnotify

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"net"
	"os"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

const (
	threadCount = 2
	// retryDelay follows a failed system call, such as at the descriptor limit.
	retryDelay = 100 * time.Millisecond
)

// ID names the notifier of one process. The zero value names none.
type ID uint64

// The notifier of this process. Only Start changes it.
var (
	ownID     atomic.Uint64
	threadIDs []int
)

// Start starts the notifier of this process, which lasts until the process exits.
// Call it once, and before GetThreadIDs. The descriptors that are open at that
// time, except sockets and devices, stay open until the exit, even if they are closed.
func Start() error {
	// The runtime may use its poller on any thread, so the copies of the table must
	// have the poller's descriptors. The first timer creates them.
	time.Sleep(time.Nanosecond)
	id := ID(rand.Uint64() | 1)
	for index := range threadCount {
		result := make(chan error)
		go runThread(id.getAddress(index), result)
		if err := <-result; err != nil {
			return fmt.Errorf("start the exit notifier: %w", err)
		}
	}
	ownID.Store(uint64(id))
	return nil
}

// runThread sends one result, and returns only if that is an error.
func runThread(address string, result chan<- error) {
	// A locked thread runs no other goroutine, and the runtime clones no thread from it.
	runtime.LockOSThread()
	if unix.Gettid() == os.Getpid() { // The table of the main thread is the one that /proc/PID/fd shows.
		defer runtime.UnlockOSThread()
		nested := make(chan error)
		go runThread(address, nested)
		result <- <-nested
		return
	}
	listener, err := listenPrivately(address)
	threadIDs = append(threadIDs, unix.Gettid())
	if result <- err; err == nil {
		holdConnections(listener)
	}
}

// GetID returns the notifier of this process, or 0 if it has not been started.
func GetID() ID { return ID(ownID.Load()) }

// GetThreadIDs returns the threads of the notifier. They need a CPU only at the
// exit, but then before any other thread.
func GetThreadIDs() []int { return slices.Clone(threadIDs) }

// getAddress returns the name of an abstract Unix socket.
func (id ID) getAddress(index int) string {
	return fmt.Sprintf("@nsfr/exit/%016x/%d", uint64(id), index)
}

func listenPrivately(address string) (listener int, err error) {
	// This closes nothing. Unlike unshare, containers permit it by default.
	if err := unix.CloseRange(math.MaxInt32, math.MaxInt32, unix.CLOSE_RANGE_UNSHARE); err != nil {
		return 0, os.NewSyscallError("close_range", err)
	}
	if err := closeCopiedDescriptors(); err != nil {
		return 0, err
	}
	if listener, err = unix.Socket(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_NONBLOCK, 0); err != nil {
		return 0, os.NewSyscallError("socket", err)
	}
	if err := unix.Bind(listener, &unix.SockaddrUnix{Name: address}); err != nil {
		return 0, os.NewSyscallError("bind", err)
	}
	return listener, os.NewSyscallError("listen", unix.Listen(listener, unix.SOMAXCONN))
}

// closeCopiedDescriptors closes the sockets and devices in the private table of the calling thread, so that the
// process can still release them. A TUN device, for one, cannot be opened again before that.
func closeCopiedDescriptors() error {
	entries, err := os.ReadDir("/proc/thread-self/fd")
	for _, entry := range entries {
		var status unix.Stat_t
		descriptor, err := strconv.Atoi(entry.Name())
		// The standard error may be the socket of a journal.
		if err != nil || descriptor <= unix.Stderr || unix.Fstat(descriptor, &status) != nil {
			continue
		}
		if fileType := status.Mode & unix.S_IFMT; fileType == unix.S_IFSOCK || fileType == unix.S_IFCHR {
			_ = unix.Close(descriptor) // The descriptor is released after an error too.
		}
	}
	return err
}

// holdConnections keeps the connection of each watcher open until the watcher closes it.
func holdConnections(listener int) {
	sockets := []unix.PollFd{{Fd: int32(listener), Events: unix.POLLIN}}
	for {
		if _, err := unix.Poll(sockets, -1); err != nil {
			time.Sleep(retryDelay)
			continue
		}
		sockets = slices.DeleteFunc(sockets, func(socket unix.PollFd) bool {
			return socket.Revents&unix.POLLHUP != 0 && unix.Close(int(socket.Fd)) == nil
		})
		if sockets[0].Revents == 0 {
			continue
		}
		// A connection that stays in the backlog is also closed at the exit.
		if connection, _, err := unix.Accept(listener); err == nil {
			sockets = append(sockets, unix.PollFd{Fd: int32(connection)})
		} else {
			time.Sleep(retryDelay)
		}
	}
}

// Wait calls onExit, from another goroutine, when the process with the notifier id
// exits. It returns after that call or the end of ctx. It fails at once if that
// process is not running in this network namespace.
func Wait(ctx context.Context, id ID, onExit func()) error {
	var readers sync.WaitGroup
	defer readers.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	notify := sync.OnceFunc(onExit)
	for index := range threadCount {
		connection, err := new(net.Dialer).DialContext(ctx, "unix", id.getAddress(index))
		if err != nil {
			return err
		}
		context.AfterFunc(ctx, func() { connection.Close() })
		readers.Go(func() {
			defer cancel()
			if _, err := connection.Read(make([]byte, 1)); !errors.Is(err, net.ErrClosed) {
				notify()
			}
		})
	}
	<-ctx.Done()
	return nil
}
