// Package barrier keeps the lab processes of several machines in step.
//
// Every machine follows the same schedule by itself. At each of its steps it
// tells machine 0 whether it is ready, and learns whether all are. Machines
// also sample the clock of machine 0. No message is a command, and none carries
// more than a name, a flag, a time and the text of a failure.
package barrier

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"nsfr/internal/chassis/fabric"
	"nsfr/internal/platform/wait"
)

const (
	redialInterval  = 200 * time.Millisecond
	helloTimeout    = 5 * time.Second
	delayThreshold  = 10 * time.Second
	clockProbeCount = 16
	messageFrame    = 1
	// lossTimeout is the time after which a machine whose kernel acknowledges nothing
	// counts as lost. It equals the time in which TCP keepalives fail an idle connection.
	lossTimeout = 150 * time.Second
)

// Options identify one machine of a group.
type Options struct {
	Hosts   []netip.Addr
	Machine int
	// Port is where machine 0 listens.
	Port uint16
	// Fingerprint identifies the schedule. It must be equal on all machines.
	Fingerprint string
	// OnDelay, if not nil, is called after a wait of delayThreshold for a message of machine.
	OnDelay func(machine int, step string)
}

// setLossTimeout is a Control function. Accepted connections inherit the option of their listener.
func setLossTimeout(_, _ string, raw syscall.RawConn) error {
	var optionErr error
	err := raw.Control(func(socket uintptr) {
		optionErr = unix.SetsockoptInt(int(socket), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(lossTimeout.Milliseconds()))
	})
	return errors.Join(err, optionErr)
}

type message struct {
	// Name is the fingerprint in a hello, and otherwise the name of the step.
	Name    string `json:"name"`
	Machine int    `json:"machine,omitempty"`
	Ready   bool   `json:"ready,omitempty"`
	Time    int64  `json:"time,omitempty"`
	Failure string `json:"failure,omitempty"`
}

// Group is one machine's membership. Every machine must make the same calls in
// the same order, from one goroutine. The zero Group is a single machine.
type Group struct {
	machine int
	// peers holds all other machines on machine 0, and machine 0 on the others.
	peers   []peer
	onDelay func(machine int, step string)
}

type peer struct {
	machine    int
	connection net.Conn
}

// Join waits until this machine is connected to the group.
func Join(ctx context.Context, options Options) (*Group, error) {
	group := &Group{machine: options.Machine, onDelay: options.OnDelay}
	if len(options.Hosts) <= 1 {
		return group, nil
	}
	endpoint := netip.AddrPortFrom(options.Hosts[0], options.Port)
	connect := group.dialLeader
	if options.Machine == 0 {
		connect = group.acceptFollowers
	}
	if err := connect(ctx, endpoint, options); err != nil {
		group.Close(err)
		return nil, fmt.Errorf("join the other machines at %s: %w", endpoint, err)
	}
	return group, nil
}

func (g *Group) dialLeader(ctx context.Context, endpoint netip.AddrPort, options Options) error {
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: options.Hosts[g.machine].AsSlice()}, Control: setLossTimeout}
	for {
		connection, err := dialer.DialContext(ctx, "tcp4", endpoint.String())
		if err == nil {
			g.peers = []peer{{connection: connection}}
			return g.broadcast(message{Name: options.Fingerprint, Machine: g.machine})
		}
		if wait.Sleep(ctx, redialInterval) != nil {
			return err
		}
	}
}

func (g *Group) acceptFollowers(ctx context.Context, endpoint netip.AddrPort, options Options) error {
	listener, err := (&net.ListenConfig{Control: setLossTimeout}).Listen(ctx, "tcp4", endpoint.String())
	if err != nil {
		return err
	}
	defer listener.Close()
	defer context.AfterFunc(ctx, func() { listener.Close() })()
	// A mismatch is reported only when every machine can be told.
	var mismatch error
	joined := map[int]bool{0: true}
	for len(joined) < len(options.Hosts) {
		connection, err := listener.Accept()
		if err != nil {
			return fmt.Errorf("%d of %d machines joined: %w", len(joined), len(options.Hosts), errors.Join(ctx.Err(), err))
		}
		candidate := peer{connection: connection}
		helloCtx, cancel := context.WithTimeout(ctx, helloTimeout)
		hello, err := candidate.receive(helloCtx)
		cancel()
		if err != nil || hello.Machine < 0 || hello.Machine >= len(options.Hosts) || joined[hello.Machine] {
			connection.Close()
			continue
		}
		candidate.machine, joined[hello.Machine] = hello.Machine, true
		g.peers = append(g.peers, candidate)
		if hello.Name != options.Fingerprint {
			mismatch = fmt.Errorf("machine %d has a different topology, scenario or seed", hello.Machine)
		}
	}
	return mismatch
}

// Agree waits until every machine has reached the step called name, and reports
// whether all of them are ready.
func (g *Group) Agree(ctx context.Context, name string, ready bool) (bool, error) {
	if g.machine != 0 {
		answer, err := g.askLeader(ctx, message{Name: name, Ready: ready})
		return answer.Ready, err
	}
	for _, follower := range g.peers {
		vote, err := g.receiveAtStep(ctx, follower, name)
		if err != nil {
			return false, err
		}
		if vote.Name != name {
			return false, fmt.Errorf("machine %d is at step %q, and machine 0 at %q", follower.machine, vote.Name, name)
		}
		ready = ready && vote.Ready
	}
	return ready, g.broadcast(message{Name: name, Ready: ready})
}

func (g *Group) receiveAtStep(ctx context.Context, sender peer, step string) (message, error) {
	if onDelay := g.onDelay; onDelay != nil {
		defer time.AfterFunc(delayThreshold, func() { onDelay(sender.machine, step) }).Stop()
	}
	return sender.receive(ctx)
}

// MeasureClock returns the clock of machine 0 minus the local clock. The true
// offset is within uncertainty of it, however asymmetric the network is.
func (g *Group) MeasureClock(ctx context.Context) (offset, uncertainty time.Duration, err error) {
	if g.machine == 0 {
		return 0, 0, g.answerClockProbes(ctx)
	}
	for probe := range clockProbeCount {
		start := time.Now()
		answer, err := g.askLeader(ctx, message{Name: "clock"})
		if err != nil {
			return 0, 0, err
		}
		if half := time.Since(start) / 2; probe == 0 || half < uncertainty {
			offset, uncertainty = time.Duration(answer.Time-start.Add(half).UnixNano()), half
		}
	}
	return offset, uncertainty, nil
}

func (g *Group) answerClockProbes(ctx context.Context) error {
	for _, follower := range g.peers {
		for range clockProbeCount {
			if _, err := follower.receive(ctx); err != nil {
				return err
			}
			if err := follower.send(message{Time: time.Now().UnixNano()}); err != nil {
				return err
			}
		}
	}
	return nil
}

// Close leaves the group. A failure is what the other machines' calls return.
func (g *Group) Close(failure error) {
	for _, other := range g.peers {
		if failure != nil {
			_ = other.send(message{Failure: failure.Error()}) // Without it the peer still sees the connection end.
		}
		other.connection.Close()
	}
	*g = Group{}
}

func (g *Group) askLeader(ctx context.Context, question message) (message, error) {
	if err := g.broadcast(question); err != nil {
		return message{}, err
	}
	return g.receiveAtStep(ctx, g.peers[0], question.Name)
}

func (g *Group) broadcast(outgoing message) error {
	for _, other := range g.peers {
		if err := other.send(outgoing); err != nil {
			return err
		}
	}
	return nil
}

func (p peer) send(outgoing message) error {
	if err := fabric.WriteJSONFrame(p.connection, messageFrame, outgoing); err != nil {
		return fmt.Errorf("machine %d: %w", p.machine, err)
	}
	return nil
}

func (p peer) receive(ctx context.Context) (incoming message, err error) {
	defer context.AfterFunc(ctx, func() { p.connection.Close() })()
	err = fabric.ReadJSONFrame(p.connection, messageFrame, &incoming)
	switch {
	case ctx.Err() != nil:
		return incoming, context.Cause(ctx)
	case err != nil:
		return incoming, fmt.Errorf("machine %d: %w", p.machine, err)
	case incoming.Failure != "":
		return incoming, fmt.Errorf("machine %d failed: %s", p.machine, incoming.Failure)
	}
	return incoming, nil
}
