// Package testbed builds networks for tests from network namespaces, veth pairs, Linux hosts, BIRD, FRR
// and nsfr. It needs root. Everything ends with the test that created it, and no namespace has a link to the outside.
package testbed

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"nsfr/internal/testutil"
)

const (
	// HangTimeout is a time limit that only a hang exceeds.
	HangTimeout = 90 * time.Second
	// commandInterval spaces polls, most of which start a process.
	commandInterval = 50 * time.Millisecond
	// logTailSize is how much of each log a failed test prints.
	logTailSize = 6000
	// unprivilegedID is that of the user nobody and its group.
	unprivilegedID = "65534"
)

// WaitUntil polls condition until it holds, and fails the test after HangTimeout.
func WaitUntil(t *testing.T, description string, condition func() bool) {
	t.Helper()
	testutil.WaitWithin(t, HangTimeout, description, func() bool {
		time.Sleep(commandInterval)
		return condition()
	})
}

// RequireNoError ends the test if err is not nil.
func RequireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// Namespace is a network namespace that exists until the end of a test.
type Namespace struct {
	T    *testing.T
	Name string
	// Directory holds the files of its processes. A daemon that drops root can
	// write to it, and its path is short enough for Unix sockets.
	Directory string
	// startPrefix precedes the command line of each background process.
	startPrefix []string
}

// NewNamespace returns a namespace with only a loopback device. role is part of its name.
func NewNamespace(t *testing.T, role string) *Namespace {
	t.Helper()
	n := allocateNamespace(t, role)
	n.register("add", n.Name)
	return n
}

// NewUserNamespace returns a namespace that an unprivileged user has created together with a user
// namespace. The processes of Start run as that user.
func NewUserNamespace(t *testing.T, role string) *Namespace {
	t.Helper()
	n := allocateNamespace(t, role)
	dropRoot := []string{"setpriv", "--reuid", unprivilegedID, "--regid", unprivilegedID, "--clear-groups"}
	holder := exec.Command(dropRoot[0], append(dropRoot[1:], "unshare", "--map-root-user", "--net", "sh", "-c", "echo; exec cat")...)
	input, err := holder.StdinPipe()
	RequireNoError(t, err)
	output, err := holder.StdoutPipe()
	RequireNoError(t, err)
	RequireNoError(t, holder.Start())
	t.Cleanup(func() { RequireNoError(t, errors.Join(input.Close(), holder.Wait())) })
	if _, err := output.Read(make([]byte, 1)); err != nil {
		t.Fatalf("user %s cannot create a user namespace: %v", unprivilegedID, err)
	}
	pid := strconv.Itoa(holder.Process.Pid)
	n.register("attach", n.Name, pid)
	n.startPrefix = append(dropRoot, "nsenter", "--target", pid, "--user", "--preserve-credentials")
	return n
}

func allocateNamespace(t *testing.T, role string) *Namespace {
	t.Helper()
	directory, err := os.MkdirTemp("", "nsfr-"+role+"-")
	RequireNoError(t, err)
	t.Cleanup(func() { RequireNoError(t, os.RemoveAll(directory)) })
	RequireNoError(t, os.Chmod(directory, 0o777|os.ModeSticky))
	return &Namespace{T: t, Name: filepath.Base(directory), Directory: directory}
}

// register takes the arguments of the "ip netns" command that gives the namespace its name.
func (n *Namespace) register(arguments ...string) {
	n.T.Helper()
	_, err := RunCommand(exec.Command("ip", append([]string{"netns"}, arguments...)...))
	RequireNoError(n.T, err)
	n.T.Cleanup(func() {
		_, err := RunCommand(exec.Command("ip", "netns", "delete", n.Name))
		RequireNoError(n.T, err)
	})
	n.RunIP("link set lo up")
	n.Run("sh", "-c", "echo 0 > /proc/sys/net/ipv6/conf/default/accept_dad")
}

// lastDeviceIndex gives the two ends of a veth pair different indexes. The kernel would otherwise delay
// the report of a carrier change for up to a second.
var lastDeviceIndex atomic.Int32

// Connect joins two namespaces with a veth pair that is up. Its device has the same name in both.
func Connect(device string, first, second *Namespace) {
	first.T.Helper()
	index := 1000 + lastDeviceIndex.Add(2)
	first.RunIP(fmt.Sprintf("link add %s index %d type veth peer name %[1]s index %[3]d netns %s", device, index, index+1, second.Name),
		"link set "+device+" up")
	second.RunIP("link set " + device + " up")
}

// NewSwitch returns a namespace with a bridge. Connect it with AttachToSwitch.
func NewSwitch(t *testing.T) *Namespace {
	n := NewNamespace(t, "switch")
	n.RunIP("link add bridge0 type bridge mcast_snooping 0", "link set bridge0 up")
	return n
}

// AttachToSwitch gives n a device on the bridge of a result of NewSwitch, which has one of the same name.
func (n *Namespace) AttachToSwitch(device string, bridge *Namespace) {
	Connect(device, n, bridge)
	bridge.RunIP("link set " + device + " master bridge0")
}

// AddAddresses takes addresses with a prefix length, such as "192.0.2.1/30".
func (n *Namespace) AddAddresses(device string, addresses ...string) {
	n.T.Helper()
	for _, address := range addresses {
		n.RunIP("address add " + address + " dev " + device)
	}
}

// AddDefaultRoutes takes one gateway for each family.
func (n *Namespace) AddDefaultRoutes(gateways ...string) {
	n.T.Helper()
	for _, gateway := range gateways {
		n.RunIP("route add default via " + gateway)
	}
}

// EnableForwarding makes the namespace's kernel a router, whose ICMP errors have no rate limit.
func (n *Namespace) EnableForwarding() {
	n.Run("sh", "-ec", "cd /proc/sys/net; echo 1 > ipv4/ip_forward; echo 1 > ipv6/conf/all/forwarding; "+
		"echo 0 > ipv4/icmp_ratelimit; echo 0 > ipv6/icmp/ratelimit")
}

// NewCommand returns a command that runs in the namespace, as root.
func (n *Namespace) NewCommand(arguments ...string) *exec.Cmd {
	return exec.Command("ip", append([]string{"netns", "exec", n.Name}, arguments...)...)
}

// Run returns the standard output of a command, and fails the test on an error.
func (n *Namespace) Run(arguments ...string) string {
	n.T.Helper()
	output, err := n.TryRun(arguments...)
	RequireNoError(n.T, err)
	return output
}

// RunIP runs commands of iproute2, such as "link set lo up", and returns the output of the last.
func (n *Namespace) RunIP(commands ...string) (output string) {
	n.T.Helper()
	for _, command := range commands {
		output = n.Run(append([]string{"ip"}, strings.Fields(command)...)...)
	}
	return output
}

// TryRun returns the standard output of a command.
func (n *Namespace) TryRun(arguments ...string) (string, error) {
	return RunCommand(n.NewCommand(arguments...))
}

// RunCommand returns the standard output of command. An error includes both outputs.
func RunCommand(command *exec.Cmd) (string, error) {
	var standardError bytes.Buffer
	command.Stderr = &standardError
	output, err := command.Output()
	if err != nil {
		err = fmt.Errorf("%s: %w\n%s%s", strings.Join(command.Args, " "), err, output, &standardError)
	}
	return string(output), err
}

// GetPath returns the path of a file in Directory.
func (n *Namespace) GetPath(fileName string) string { return filepath.Join(n.Directory, fileName) }

// WriteFile returns the path of the new file.
func (n *Namespace) WriteFile(fileName, content string) string {
	RequireNoError(n.T, os.WriteFile(n.GetPath(fileName), []byte(content), 0o644))
	return n.GetPath(fileName)
}

// Start runs a command in the background with its output in the file logName.
// kill sends SIGKILL to its process group, and also runs when the test ends.
func (n *Namespace) Start(logName string, arguments ...string) (kill func()) {
	n.T.Helper()
	log, err := os.OpenFile(n.GetPath(logName), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o644)
	RequireNoError(n.T, err)
	defer log.Close()
	command := n.NewCommand(slices.Concat(n.startPrefix, arguments)...)
	command.Stdout, command.Stderr, command.Dir = log, log, n.Directory
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	RequireNoError(n.T, command.Start())
	kill = sync.OnceFunc(func() {
		RequireNoError(n.T, syscall.Kill(-command.Process.Pid, syscall.SIGKILL))
		_ = command.Wait() // The error reports the signal.
	})
	n.T.Cleanup(kill)
	PrintLogOnFailure(n.T, log.Name())
	return kill
}

// SignalProcesses sends signal to every process in the namespace.
func (n *Namespace) SignalProcesses(signal syscall.Signal) {
	n.T.Helper()
	pids, err := RunCommand(exec.Command("ip", "netns", "pids", n.Name))
	RequireNoError(n.T, err)
	for field := range strings.FieldsSeq(pids) {
		pid, err := strconv.Atoi(field)
		RequireNoError(n.T, err)
		RequireNoError(n.T, syscall.Kill(pid, signal))
	}
}

// Call runs function on a thread inside the namespace, so the sockets that it opens belong to that.
func (n *Namespace) Call(function func() error) error {
	handle, err := os.Open(filepath.Join("/run/netns", n.Name))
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
		return function()
	})
	return group.Wait()
}

// Dial opens a socket inside the namespace.
func (n *Namespace) Dial(ctx context.Context, network string, remote netip.AddrPort) (connection net.Conn, err error) {
	err = n.Call(func() (err error) {
		connection, err = new(net.Dialer).DialContext(ctx, network, remote.String())
		return err
	})
	return connection, err
}

// PrintLogOnFailure prints the end of the file at path if the test fails.
func PrintLogOnFailure(t *testing.T, path string) {
	t.Cleanup(func() {
		if content, err := os.ReadFile(path); err == nil && t.Failed() {
			t.Logf("end of %s:\n%s", path, content[max(0, len(content)-logTailSize):])
		}
	})
}
