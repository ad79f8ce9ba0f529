//go:build audit

package audit

import (
	"context"
	"fmt"
	"net"
	"os"
	"os/exec"
	"runtime"
	"testing"

	"golang.org/x/sys/unix"
)

const threadNamespacePath = "/proc/thread-self/ns/net"

// namespace is a network namespace without a link to the outside. It ends with the test.
type namespace struct{ file *os.File }

func newNamespace(t *testing.T) *namespace {
	n, result := &namespace{}, make(chan error)
	go func() {
		runtime.LockOSThread() // The thread ends with this goroutine.
		err := unix.Unshare(unix.CLONE_NEWNET)
		if err == nil {
			n.file, err = os.Open(threadNamespacePath)
		}
		result <- err
	}()
	if err := <-result; err != nil {
		t.Fatalf("create a network namespace, which needs root: %v", err)
	}
	n.runCommand(t, "ip", "link", "set", "lo", "up")
	return n
}

func (n *namespace) getPath() string { return fmt.Sprintf("/proc/%d/fd/%d", os.Getpid(), n.file.Fd()) }

// enterThread moves the calling thread, to which the goroutine must be locked.
func (n *namespace) enterThread() {
	if err := unix.Setns(int(n.file.Fd()), unix.CLONE_NEWNET); err != nil {
		panic(fmt.Sprintf("enter the network namespace %s: %v", n.getPath(), err))
	}
}

// runFunction makes the sockets that open creates belong to n.
func (n *namespace) runFunction(open func()) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	file, err := os.Open(threadNamespacePath)
	if err != nil {
		panic(err)
	}
	defer file.Close()
	defer (&namespace{file}).enterThread()
	n.enterThread()
	open()
}

func (n *namespace) dial(ctx context.Context, network, address string) (connection net.Conn, err error) {
	n.runFunction(func() { connection, err = new(net.Dialer).DialContext(ctx, network, address) })
	return connection, err
}

// wrapCommand returns a command line that runs arguments in n, or in the test's namespace if n is nil.
func (n *namespace) wrapCommand(arguments ...string) []string {
	if n == nil {
		return arguments
	}
	return append([]string{"nsenter", "--net=" + n.getPath()}, arguments...)
}

func (n *namespace) runCommand(t *testing.T, arguments ...string) {
	t.Helper()
	wrapped := n.wrapCommand(arguments...)
	if output, err := exec.Command(wrapped[0], wrapped[1:]...).CombinedOutput(); err != nil {
		t.Fatalf("%q: %v: %s", arguments, err, output)
	}
}
