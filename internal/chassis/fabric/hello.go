package fabric

import (
	"crypto/subtle"
	"errors"
	"fmt"
	"io"
)

// ProtocolVersion is the version of every service on the fabric. Processes
// with different versions refuse each other's connections.
const ProtocolVersion = 2

const (
	frameHello      FrameType = 0xFE
	frameHelloReply FrameType = 0xFF
	// maximumHelloSize is small because the sender has not authenticated yet.
	maximumHelloSize = 1024
)

// Service names the protocol that a connection speaks after the hello.
type Service string

// The services of a router.
const (
	// ServiceRedundancy carries heartbeats and votes between any two processes.
	ServiceRedundancy Service = "redundancy"
	// ServiceConfig carries config snapshots between the processors.
	ServiceConfig Service = "config"
	// ServiceCheckpoint carries session checkpoints to the standby processor.
	ServiceCheckpoint Service = "checkpoint"
	// ServiceCardControl carries FIB batches and port states.
	ServiceCardControl Service = "card-control"
	// ServiceRelay carries the bytes of one BGP connection.
	ServiceRelay Service = "relay"
	// ServiceSessionLog carries the session logs of a card to a processor.
	ServiceSessionLog Service = "session-log"
	// ServiceReplication carries copies of the Adj-RIBs-In to the standby processor.
	ServiceReplication Service = "replication"
)

// VersionError reports a process that speaks another ProtocolVersion.
type VersionError struct {
	RemoteVersion int
}

func (e *VersionError) Error() string {
	return fmt.Sprintf("fabric protocol version mismatch: the remote process speaks version %d, this process speaks version %d",
		e.RemoteVersion, ProtocolVersion)
}

// hello and helloReply keep their frame types and their version field in every
// protocol version, so that a mismatch is always reported as one.
type hello struct {
	Version int     `json:"version"`
	Token   string  `json:"token"`
	From    Member  `json:"from"`
	To      Member  `json:"to"`
	Service Service `json:"service"`
}

type helloReply struct {
	Version int    `json:"version"`
	Error   string `json:"error,omitempty"`
}

// validate checks a hello that self received in a router of memberCount processes.
func (h *hello) validate(self Member, memberCount int, token string) error {
	switch {
	case h.Version != ProtocolVersion:
		return &VersionError{RemoteVersion: h.Version}
	case subtle.ConstantTimeCompare([]byte(h.Token), []byte(token)) != 1:
		return errors.New("the token does not match the credentials of this router")
	case h.To != self:
		return fmt.Errorf("a connection for %s reached %s", h.To, self)
	case int(h.From) >= memberCount || h.From == self:
		return fmt.Errorf("sender %s is not another process of this router", h.From)
	}
	return nil
}

// exchangeHello performs the dialing side of the handshake.
func exchangeHello(connection io.ReadWriter, request hello) error {
	if err := WriteJSONFrame(connection, frameHello, request); err != nil {
		return err
	}
	var reply helloReply
	if err := readBoundedJSONFrame(connection, frameHelloReply, &reply, maximumHelloSize); err != nil {
		return err
	}
	if reply.Version != request.Version {
		return &VersionError{RemoteVersion: reply.Version}
	}
	if reply.Error != "" {
		return fmt.Errorf("refused: %s", reply.Error)
	}
	return nil
}
