package fabric

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
)

// ProtocolVersion is the version of every service on the fabric. Processes
// with different versions refuse each other's connections.
const ProtocolVersion = 4

const (
	frameProof      FrameType = 0xFD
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
	// ServiceLiveness carries the probes that ask whether a processor runs.
	ServiceLiveness Service = "liveness"
	// ServiceBeats carries the beats of the active processor to the standby.
	ServiceBeats Service = "beats"
	// ServiceConfig carries config snapshots between the processors.
	ServiceConfig Service = "config"
	// ServicePreparation carries the text of a confirmed commit to the standby before its deadline is chosen.
	ServicePreparation Service = "preparation"
	// ServiceRestore submits a config that the standby has found on its disk.
	ServiceRestore Service = "restore"
	// ServiceCheckpoint carries session checkpoints to the standby processor.
	ServiceCheckpoint Service = "checkpoint"
	// ServiceCardControl carries FIB batches and port states.
	ServiceCardControl Service = "card-control"
	// ServiceProcessorLoss tells a card when another card lost its processor.
	ServiceProcessorLoss Service = "processor-loss"
	// ServiceRelay carries the bytes of one BGP connection.
	ServiceRelay Service = "relay"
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

// errWrongProof means that the other end does not hold this router's token.
var errWrongProof = errors.New("the token does not match the credentials of this router")

// The handshake is hello, helloReply and the dialer's proof. Neither end sends the
// token. hello and helloReply keep their frame types and their version field in
// every protocol version, so that a mismatch is always reported as one.
type hello struct {
	Version int     `json:"version"`
	From    Member  `json:"from"`
	To      Member  `json:"to"`
	Service Service `json:"service"`
	Nonce   string  `json:"nonce"`
}

type helloReply struct {
	Version int    `json:"version"`
	Error   string `json:"error,omitempty"`
	Nonce   string `json:"nonce,omitempty"`
	Proof   []byte `json:"proof,omitempty"`
}

// computeProof covers both nonces, both members and the prover, so a proof is
// valid for one end of one connection.
func (h *hello) computeProof(token string, prover Member, listenerNonce string) []byte {
	mac := hmac.New(sha256.New, []byte(token))
	fmt.Fprintf(mac, "nsfr fabric %d %d %d %d %q %q %q", h.Version, prover, h.From, h.To, h.Service, h.Nonce, listenerNonce)
	return mac.Sum(nil)
}

// validate checks a hello that self received in a router of memberCount processes.
func (h *hello) validate(self Member, memberCount int) error {
	switch {
	case h.Version != ProtocolVersion:
		return &VersionError{RemoteVersion: h.Version}
	case h.To != self:
		return fmt.Errorf("a connection for %s reached %s", h.To, self)
	case int(h.From) >= memberCount || h.From == self:
		return fmt.Errorf("sender %s is not another process of this router", h.From)
	}
	return nil
}

// exchangeHello performs the dialing side of the handshake, in one round trip.
func exchangeHello(connection io.ReadWriter, request hello, token string) error {
	request.Nonce = rand.Text()
	if err := WriteJSONFrame(connection, frameHello, request); err != nil {
		return err
	}
	var reply helloReply
	switch err := readBoundedJSONFrame(connection, frameHelloReply, &reply, maximumHelloSize); {
	case err != nil:
		return err
	case reply.Version != request.Version:
		return &VersionError{RemoteVersion: reply.Version}
	case reply.Error != "":
		return fmt.Errorf("refused: %s", reply.Error)
	case !hmac.Equal(reply.Proof, request.computeProof(token, request.To, reply.Nonce)):
		return errWrongProof
	}
	return WriteFrame(connection, frameProof, request.computeProof(token, request.From, reply.Nonce))
}

// answerHello performs the listening side of the handshake for a valid request.
func answerHello(connection io.ReadWriter, request hello, token string) error {
	nonce := rand.Text()
	reply := helloReply{Version: ProtocolVersion, Nonce: nonce, Proof: request.computeProof(token, request.To, nonce)}
	if err := WriteJSONFrame(connection, frameHelloReply, reply); err != nil {
		return err
	}
	frameType, proof, err := readBoundedFrame(connection, nil, maximumHelloSize)
	if err == nil && (frameType != frameProof || !hmac.Equal(proof, request.computeProof(token, request.From, nonce))) {
		return errWrongProof
	}
	return err
}
