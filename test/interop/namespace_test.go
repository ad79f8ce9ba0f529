//go:build interop

package interop

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

// logTailSize is how much of each log a failed test prints.
const logTailSize = 6000

// namespace is a network namespace that exists until the end of a test.
type namespace struct {
	t    *testing.T
	name string
	// directory holds the files of its processes. A daemon that drops root can
	// write to it, and its path is short enough for Unix sockets.
	directory string
}

func newNamespace(t *testing.T, role string) *namespace {
	t.Helper()
	directory, err := os.MkdirTemp("", "nsfr-"+role+"-")
	requireNoError(t, err)
	t.Cleanup(func() { os.RemoveAll(directory) })
	requireNoError(t, os.Chmod(directory, 0o777|os.ModeSticky))
	n := &namespace{t: t, name: filepath.Base(directory), directory: directory}
	_, err = runCommand(exec.Command("ip", "netns", "add", n.name))
	requireNoError(t, err)
	t.Cleanup(func() {
		_, err := runCommand(exec.Command("ip", "netns", "delete", n.name))
		requireNoError(t, err)
	})
	n.run("ip", "link", "set", "lo", "up")
	n.run("sh", "-c", "echo 0 > /proc/sys/net/ipv6/conf/default/accept_dad")
	return n
}

// connectNamespaces joins two namespaces with a veth pair, whose device has the
// same name in both.
func connectNamespaces(device string, first, second *namespace) {
	first.run("ip", "link", "add", device, "type", "veth", "peer", "name", device, "netns", second.name)
	first.run("ip", "link", "set", device, "up")
	second.run("ip", "link", "set", device, "up")
}

// addAddress takes an address with a prefix length, such as "192.0.2.1/30".
func (n *namespace) addAddress(device, address string) {
	n.run("ip", "address", "add", address, "dev", device)
}

func (n *namespace) newCommand(arguments ...string) *exec.Cmd {
	return exec.Command("ip", append([]string{"netns", "exec", n.name}, arguments...)...)
}

// run returns the standard output of a command, and fails the test on an error.
func (n *namespace) run(arguments ...string) string {
	n.t.Helper()
	output, err := n.tryRun(arguments...)
	requireNoError(n.t, err)
	return output
}

func (n *namespace) tryRun(arguments ...string) (string, error) {
	return runCommand(n.newCommand(arguments...))
}

func runCommand(command *exec.Cmd) (string, error) {
	var standardError bytes.Buffer
	command.Stderr = &standardError
	output, err := command.Output()
	if err != nil {
		err = fmt.Errorf("%s: %w\n%s%s", strings.Join(command.Args, " "), err, output, &standardError)
	}
	return string(output), err
}

func (n *namespace) getPath(fileName string) string { return filepath.Join(n.directory, fileName) }

// writeFile returns the path of the new file.
func (n *namespace) writeFile(fileName, content string) string {
	requireNoError(n.t, os.WriteFile(n.getPath(fileName), []byte(content), 0o644))
	return n.getPath(fileName)
}

// start runs a command in the background with its output in the file logName.
// kill sends SIGKILL to its process group, and also runs when the test ends.
func (n *namespace) start(logName string, arguments ...string) (kill func()) {
	n.t.Helper()
	log, err := os.OpenFile(n.getPath(logName), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o644)
	requireNoError(n.t, err)
	defer log.Close()
	command := n.newCommand(arguments...)
	command.Stdout, command.Stderr, command.Dir = log, log, n.directory
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	requireNoError(n.t, command.Start())
	kill = sync.OnceFunc(func() {
		requireNoError(n.t, syscall.Kill(-command.Process.Pid, syscall.SIGKILL))
		_ = command.Wait() // The error reports the signal.
	})
	n.t.Cleanup(kill)
	printLogOnFailure(n.t, log.Name())
	return kill
}

// signalProcesses sends signal to every process in the namespace.
func (n *namespace) signalProcesses(signal syscall.Signal) {
	n.t.Helper()
	pids, err := runCommand(exec.Command("ip", "netns", "pids", n.name))
	requireNoError(n.t, err)
	for field := range strings.FieldsSeq(pids) {
		pid, err := strconv.Atoi(field)
		requireNoError(n.t, err)
		requireNoError(n.t, syscall.Kill(pid, signal))
	}
}

// enter calls run on a thread inside the namespace, so that its sockets belong to it.
func (n *namespace) enter(run func() error) error {
	handle, err := os.Open(filepath.Join("/run/netns", n.name))
	if err != nil {
		return err
	}
	defer handle.Close()
	var group errgroup.Group
	group.Go(func() error {
		runtime.LockOSThread() // The thread ends with this goroutine.
		if err := unix.Setns(int(handle.Fd()), unix.CLONE_NEWNET); err != nil {
			return err
		}
		return run()
	})
	return group.Wait()
}

// dial opens a socket inside the namespace.
func (n *namespace) dial(ctx context.Context, network string, remote netip.AddrPort) (connection net.Conn, err error) {
	err = n.enter(func() (err error) {
		connection, err = new(net.Dialer).DialContext(ctx, network, remote.String())
		return err
	})
	return connection, err
}

func printLogOnFailure(t *testing.T, path string) {
	t.Cleanup(func() {
		if content, err := os.ReadFile(path); err == nil && t.Failed() {
			t.Logf("end of %s:\n%s", path, content[max(0, len(content)-logTailSize):])
		}
	})
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
