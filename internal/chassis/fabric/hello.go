package fabric

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
)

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

// errWrongProof means that the other end does not hold this router's token.
var errWrongProof = errors.New("the token does not match the credentials of this router")

// The handshake is hello, helloReply and the dialer's proof. Neither end sends the
// token. hello and helloReply keep their frame types and their offer in
// every protocol version, so that a mismatch is always reported as one.
type hello struct {
	offer
	From    Member  `json:"from"`
	To      Member  `json:"to"`
	Service Service `json:"service"`
	Nonce   string  `json:"nonce"`
}

type helloReply struct {
	offer
	Error string `json:"error,omitempty"`
	Nonce string `json:"nonce,omitempty"`
	Proof []byte `json:"proof,omitempty"`
}

// offer is Versions with the keys of the handshake.
type offer struct {
	Oldest int `json:"oldest_version"`
	Newest int `json:"version"`
}

// computeProof covers both nonces, both offers, both members and the prover, so a proof is
// valid for one end of one connection.
func (h *hello) computeProof(token string, prover Member, reply helloReply) []byte {
	mac := hmac.New(sha256.New, []byte(token))
	fmt.Fprintf(mac, "nsfr fabric %d %d %d %d %d %q %q %q", h.offer, reply.offer, prover, h.From, h.To, h.Service, h.Nonce, reply.Nonce)
	return mac.Sum(nil)
}

// validate checks a hello that self received in a router of memberCount processes.
func (h *hello) validate(self Member, memberCount int) error {
	switch {
	case h.To != self:
		return fmt.Errorf("a connection for %s reached %s", h.To, self)
	case int(h.From) >= memberCount || h.From == self:
		return fmt.Errorf("sender %s is not another process of this router", h.From)
	}
	return nil
}

// exchangeHello performs the dialing side of the handshake, in one round trip.
func (e *Endpoint) exchangeHello(connection io.ReadWriter, to Member, service Service) error {
	request := hello{offer: offer(e.versions), From: e.self, To: to, Service: service, Nonce: rand.Text()}
	if err := WriteJSONFrame(connection, frameHello, request); err != nil {
		return err
	}
	var reply helloReply
	if err := readBoundedJSONFrame(connection, frameHelloReply, &reply, maximumHelloSize); err != nil {
		return err
	}
	version, err := e.versions.Negotiate(Versions(reply.offer))
	switch {
	case err != nil:
		return err
	case reply.Error != "":
		return fmt.Errorf("refused: %s", reply.Error)
	case !hmac.Equal(reply.Proof, request.computeProof(e.token, to, reply)):
		return errWrongProof
	}
	e.negotiatedVersions[to].Store(int32(version))
	return WriteFrame(connection, frameProof, request.computeProof(e.token, e.self, reply))
}

// answerHello performs the listening side of the handshake for a valid request.
func (e *Endpoint) answerHello(connection io.ReadWriter, request hello) error {
	version, err := e.versions.Negotiate(Versions(request.offer))
	if err != nil {
		return e.refuseHello(connection, err)
	}
	reply := helloReply{offer: offer(e.versions), Nonce: rand.Text()}
	reply.Proof = request.computeProof(e.token, request.To, reply)
	if err := WriteJSONFrame(connection, frameHelloReply, reply); err != nil {
		return err
	}
	frameType, proof, err := readBoundedFrame(connection, nil, maximumHelloSize)
	if err != nil {
		return err
	} else if frameType != frameProof || !hmac.Equal(proof, request.computeProof(e.token, request.From, reply)) {
		return errWrongProof
	}
	e.negotiatedVersions[request.From].Store(int32(version))
	return nil
}

// refuseHello sends reason to the dialing side, and returns it.
func (e *Endpoint) refuseHello(connection io.Writer, reason error) error {
	return errors.Join(reason, WriteJSONFrame(connection, frameHelloReply, helloReply{offer: offer(e.versions), Error: reason.Error()}))
}
