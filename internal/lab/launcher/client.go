// Package launcher runs the processes and proxies of a lab in a helper process
// that outlives the lab just long enough to end them.
//
// The launcher is a child of the lab process, joined to it by a socket pair. It
// is a subreaper, so every descendant stays below it even when its parent dies.
// When the socket closes, for whatever reason, it kills all descendants and
// exits. It has normal priority, which its children and proxies need and the
// lab process has given up. All of them stay in the lab's session, because
// nice values rank only the threads of one session.
package launcher

import (
	"fmt"
	"net"
	"net/rpc"
	"os"
	"os/exec"
	"syscall"

	"nsfr/internal/lab/topology"
	"nsfr/internal/platform/scheduling"
)

// Process describes a child of the launcher.
type Process struct {
	// Arguments starts with the absolute path of the program.
	Arguments []string
	// LogPath receives the standard output and standard error.
	LogPath string
	// Environment is added to that of the launcher.
	Environment []string
	// CPUs restricts the process and its descendants, unless it is empty.
	CPUs []int
}

// Client controls one launcher process. It is safe for concurrent use.
type Client struct {
	command *exec.Cmd
	rpc     *rpc.Client
}

// Start runs command, which must call Serve.
func Start(command *exec.Cmd) (*Client, error) {
	descriptors, err := syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM|syscall.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, fmt.Errorf("create the launcher's socket pair: %w", err)
	}
	near, far := os.NewFile(uintptr(descriptors[0]), "launcher"), os.NewFile(uintptr(descriptors[1]), "lab")
	defer near.Close()
	defer far.Close()
	connection, err := net.FileConn(near)
	if err != nil {
		return nil, err
	}
	command.Stdin, command.Stderr = far, os.Stderr
	// In its own process group, the launcher survives a signal to the lab's group.
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	if err := scheduling.RunOnReservedThread(command.Start); err != nil {
		connection.Close()
		return nil, fmt.Errorf("start the launcher: %w", err)
	}
	return &Client{command: command, rpc: rpc.NewClient(connection)}, nil
}

// StartProcess starts process and returns its ID.
func (c *Client) StartProcess(process Process) (pid int, err error) {
	err = c.rpc.Call(serviceName+".StartProcess", process, &pid)
	return pid, err
}

// StartProxy starts a proxy that lasts as long as the launcher.
func (c *Client) StartProxy(spec topology.Proxy) error {
	return c.rpc.Call(serviceName+".StartProxy", spec, nil)
}

// Impair applies all impairments or none, until heal is called. It fails if a path has no
// proxy, or if those with OnlyEstablished together select no connection.
func (c *Client) Impair(impairments []Impairment) (heal func() error, err error) {
	var id int
	err = c.rpc.Call(serviceName+".Impair", impairments, &id)
	return func() error { return c.rpc.Call(serviceName+".Heal", id, nil) }, err
}

// Close ends the launcher. If it returns nil, every descendant has exited.
func (c *Client) Close() error {
	c.rpc.Close()
	if err := c.command.Wait(); err != nil {
		// The launcher was killed. Its children are still in its process group.
		_ = syscall.Kill(-c.command.Process.Pid, syscall.SIGKILL) // The group may be empty.
		return fmt.Errorf("launcher: %w", err)
	}
	return nil
}
