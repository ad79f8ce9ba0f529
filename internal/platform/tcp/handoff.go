package tcp

import (
	"errors"
	"fmt"
	"net"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"nsfr/internal/platform/inherit"
)

// handoffTimeout bounds the wait for the descriptor of a sender that has connected.
const handoffTimeout = time.Second

// HandOff passes connection to the process that has called ListenForHandoffs with name, and closes it here.
// It does not wait for that process. Both must have the same user and network namespace.
func HandOff(connection Conn, name string) error {
	if virtualNetwork != nil {
		return virtualNetwork.HandOff(connection, name)
	}
	channel, err := net.DialUnix("unix", nil, getHandoffAddress(name))
	if err != nil {
		return err
	}
	defer channel.Close()
	if err := checkPeerUser(channel); err != nil {
		return err
	}
	err = control(connection, func(descriptor int) error {
		_, _, err := channel.WriteMsgUnix([]byte{0}, unix.UnixRights(descriptor), nil)
		return err
	})
	if err != nil {
		return err
	}
	return connection.Close()
}

// ListenForHandoffs returns a listener that accepts the connections which HandOff passes to name.
func ListenForHandoffs(name string) (net.Listener, error) {
	if virtualNetwork != nil {
		return virtualNetwork.ListenForHandoffs(name)
	}
	open := func() (net.Listener, error) { return net.ListenUnix("unix", getHandoffAddress(name)) }
	listener, _, err := inherit.Listen("handoff "+name, open)
	if err != nil {
		return nil, err
	}
	return handoffListener{listener}, nil
}

func getHandoffAddress(name string) *net.UnixAddr {
	return &net.UnixAddr{Net: "unix", Name: "@nsfr/handoff/" + name}
}

// checkPeerUser replaces the file permissions that an abstract socket lacks.
func checkPeerUser(channel *net.UnixConn) error {
	return control(channel, func(descriptor int) error {
		peer, err := unix.GetsockoptUcred(descriptor, unix.SOL_SOCKET, unix.SO_PEERCRED)
		if err == nil && int(peer.Uid) != os.Geteuid() {
			err = fmt.Errorf("process %d has user ID %d, expected %d", peer.Pid, peer.Uid, os.Geteuid())
		}
		return err
	})
}

type handoffListener struct{ net.Listener }

// Accept skips a sender that passes no TCP connection.
func (l handoffListener) Accept() (net.Conn, error) {
	for {
		channel, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		if connection, err := receiveConnection(channel.(*net.UnixConn)); err == nil {
			return connection, nil
		}
	}
}

func receiveConnection(channel *net.UnixConn) (net.Conn, error) {
	defer channel.Close()
	if err := errors.Join(checkPeerUser(channel), channel.SetReadDeadline(time.Now().Add(handoffTimeout))); err != nil {
		return nil, err
	}
	descriptors, err := inherit.ReadRights(channel, make([]byte, 1), 1)
	if err != nil {
		return nil, err
	} else if len(descriptors) == 0 {
		return nil, errors.New("the message has no descriptor")
	}
	return OpenDescriptor(descriptors[0])
}

// OpenDescriptor consumes the descriptor of a TCP connection, and disables its keepalive probes.
func OpenDescriptor(descriptor int) (Conn, error) {
	file := os.NewFile(uintptr(descriptor), "tcp")
	defer file.Close()
	generic, err := net.FileConn(file)
	if err != nil {
		return nil, err
	}
	connection, isTCP := generic.(*net.TCPConn)
	if !isTCP {
		return nil, errors.Join(fmt.Errorf("the descriptor is a %T, expected a TCP connection", generic), generic.Close())
	}
	_ = connection.SetKeepAlive(false) // FileConn has enabled it. A failure shows in the first read.
	return connection, nil
}
