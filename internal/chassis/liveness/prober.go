package liveness

import (
	"context"
	"errors"
	"net"
	"os"
	"time"

	"nsfr/internal/chassis/fabric"
	"nsfr/internal/platform/tcp"
	"nsfr/internal/platform/wait"
)

// probeStepCount divides the wait for an answer. A step counts as its nominal duration however late it ends, so a
// pause of the whole machine, which stops the processor too, uses up only one.
const probeStepCount = 3

// Prober is a voter's end of the connection to one processor. Only Close may be called concurrently.
type Prober struct {
	socket tcp.Conn
	// raw is socket, with reads and writes that wake no other thread.
	raw    net.Conn
	buffer [256]byte
}

// Dial connects to processor.
func Dial(ctx context.Context, endpoint *fabric.Endpoint, processor fabric.Member) (*Prober, error) {
	connection, err := endpoint.Dial(ctx, processor, fabric.ServiceLiveness)
	if err != nil {
		return nil, err
	}
	socket := tcp.Unwrap(connection).(tcp.Conn)
	prober := &Prober{socket: socket, raw: tcp.WrapRaw(socket)}
	// The first byte shows that the processor has left TLS, and answers from now on.
	defer context.AfterFunc(ctx, prober.Close)()
	if err := prober.WaitForInput(); err != nil {
		prober.Close()
		return nil, err
	}
	return prober, nil
}

// Close fails the call in progress and all later ones.
func (p *Prober) Close() { _ = p.socket.Close() } // Only a second call fails.

// WaitForInput returns once the processor has sent anything.
func (p *Prober) WaitForInput() error { return p.read(time.Time{}) }

// WaitForBeat reports whether the next beat has arrived in time.
func (p *Prober) WaitForBeat(silenceTimeout time.Duration) (hasArrived bool, err error) {
	err = p.read(time.Now().Add(getBeatTimeout(silenceTimeout)))
	if errors.Is(err, os.ErrDeadlineExceeded) {
		return p.discardInput() // This process may be the one that was late.
	}
	return err == nil, err
}

// Probe reports whether the processor answers in time. Earlier input is no answer.
func (p *Prober) Probe(ctx context.Context, silenceTimeout time.Duration) (isAnswered bool, err error) {
	if _, err = p.discardInput(); err == nil {
		_, err = p.raw.Write(p.buffer[:1])
	}
	for step := 0; step < probeStepCount && err == nil && !isAnswered; step++ {
		if err = wait.Sleep(ctx, getProbeTimeout(silenceTimeout)/probeStepCount); err == nil {
			isAnswered, err = p.discardInput()
		}
	}
	return isAnswered, err
}

func (p *Prober) read(deadline time.Time) error {
	if err := p.socket.SetReadDeadline(deadline); err != nil {
		return err
	}
	_, err := p.raw.Read(p.buffer[:])
	return err
}

func (p *Prober) discardInput() (hadInput bool, err error) {
	for {
		byteCount, err := tcp.ReadAvailable(p.socket, p.buffer[:])
		hadInput = hadInput || byteCount > 0
		if byteCount < len(p.buffer) {
			return hadInput, err
		}
	}
}
