package supervisor

import (
	"errors"
	"io"
	"net"
	"os"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"nsfr/internal/chassis/fabric"
	"nsfr/internal/config"
	"nsfr/internal/platform/inherit"
)

const (
	// A process sends its member number at every heartbeatInterval, and the supervisor returns it.
	heartbeatInterval = 5 * time.Second
	replyTimeout      = heartbeatInterval + 2*time.Second
	redialDelay       = 200 * time.Millisecond
)

var errNoSupervisor = errors.New("the supervisor does not respond, so no process would be replaced")

// getLinkAddress returns the abstract socket of the supervisor on machine, which has the scope of the fabric's ports.
func getLinkAddress(chassis config.Chassis, machine fabric.Machine) *net.UnixAddr {
	endpoint := chassis.Fabric
	if chassis.HasMachines() {
		endpoint = fabric.GetSupervisorAddress(chassis, machine)
	}
	return &net.UnixAddr{Net: "unix", Name: "@nsfr/supervisor/" + endpoint.String()}
}

// Link is the connection of a process to its supervisor. It is safe for concurrent use.
type Link struct {
	isAnswered atomic.Bool
}

// Connect sends the heartbeats of member, to any later supervisor too, until this process exits.
func Connect(chassis config.Chassis, member fabric.Member) *Link {
	link := new(Link)
	go func() {
		for ; ; time.Sleep(redialDelay) {
			if connection, err := net.DialUnix("unix", nil, getLinkAddress(chassis, member.GetMachine())); err == nil {
				link.sendHeartbeats(connection, member)
			}
		}
	}()
	return link
}

// Check returns an error unless a supervisor answers.
func (l *Link) Check() error {
	if !l.isAnswered.Load() {
		return errNoSupervisor
	}
	return nil
}

func (l *Link) sendHeartbeats(connection net.Conn, member fabric.Member) {
	defer connection.Close()
	defer l.isAnswered.Store(false)
	silence := time.AfterFunc(replyTimeout, func() { l.isAnswered.Store(false) })
	defer silence.Stop()
	closed := make(chan struct{})
	go func() {
		defer close(closed)
		for reply := make([]byte, 1); ; silence.Reset(replyTimeout) {
			if _, err := connection.Read(reply); err != nil {
				return
			}
			l.isAnswered.Store(true)
		}
	}()
	for {
		_, _ = connection.Write([]byte{byte(member)}) // The reader notices a failure.
		select {
		case <-time.After(heartbeatInterval):
		case <-closed:
			return
		}
	}
}

// serveLinks passes each heartbeat to its child, until listener closes.
func serveLinks(listener *net.UnixListener, children []*child) {
	for {
		switch connection, err := listener.AcceptUnix(); {
		case errors.Is(err, net.ErrClosed):
			return
		case err != nil:
			time.Sleep(redialDelay)
		default:
			go serveLink(connection, children)
		}
	}
}

// serveLink answers only processes of the supervisor's own user.
func serveLink(connection *net.UnixConn, children []*child) {
	defer connection.Close()
	peer, err := getPeerCredentials(connection)
	if err != nil || int(peer.Uid) != os.Geteuid() {
		return
	}
	heartbeat := make([]byte, 1)
	rights, err := inherit.ReadRights(connection, heartbeat, 1)
	var channel *os.File
	if len(rights) > 0 {
		channel = os.NewFile(uintptr(rights[0]), "handover")
		defer channel.Close()
	}
	if err != nil || int(heartbeat[0]) >= len(children) {
		return
	}
	child := children[heartbeat[0]]
	if channel != nil {
		child.serveSuccessor(connection, int(peer.Pid), channel)
		return
	}
	defer child.linkedPID.CompareAndSwap(peer.Pid, 0)
	for err == nil {
		child.linkedPID.CompareAndSwap(0, peer.Pid) // A duplicate that fails to start must not displace the running process.
		child.heartbeatCount.Add(1)
		if _, err = connection.Write(heartbeat); err == nil {
			_, err = io.ReadFull(connection, heartbeat)
		}
	}
}

func getPeerCredentials(connection *net.UnixConn) (peer *unix.Ucred, err error) {
	raw, err := connection.SyscallConn()
	if err != nil {
		return nil, err
	}
	controlError := raw.Control(func(socket uintptr) { peer, err = unix.GetsockoptUcred(int(socket), unix.SOL_SOCKET, unix.SO_PEERCRED) })
	return peer, errors.Join(controlError, err)
}
