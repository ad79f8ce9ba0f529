package relay

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"time"
)

// acceptRetryInterval keeps a listener from spinning when descriptors run out.
const acceptRetryInterval = 100 * time.Millisecond

// listener is a local BGP endpoint that one or more neighbors share. The
// relay's mutex guards neighbors.
type listener struct {
	*net.TCPListener
	neighbors []Neighbor
}

// updateListeners opens, changes and closes listeners to match neighbors. The
// caller holds mutex.
func (r *Relay) updateListeners(neighbors []Neighbor) (err error) {
	groups := map[netip.AddrPort][]Neighbor{}
	for _, neighbor := range neighbors {
		groups[neighbor.Transport.Local] = append(groups[neighbor.Transport.Local], neighbor)
	}
	for local, existing := range r.listeners {
		if groups[local] == nil {
			err = errors.Join(err, existing.Close())
			existing.neighbors = nil
			delete(r.listeners, local)
		}
	}
	for local, group := range groups {
		if groupErr := r.updateListener(local, group); groupErr != nil {
			err = errors.Join(err, fmt.Errorf("BGP endpoint %s: %w", local, groupErr))
		}
	}
	return err
}

func (r *Relay) updateListener(local netip.AddrPort, neighbors []Neighbor) error {
	if existing := r.listeners[local]; existing != nil {
		return configureConn(existing, func(s socket) error { return existing.setNeighbors(s, neighbors) })
	}
	opened, err := openListener(local, neighbors)
	if err != nil {
		return err
	}
	r.listeners[local] = opened
	go r.acceptConnections(opened)
	return nil
}

// openListener installs the neighbors' keys before the socket accepts anything.
func openListener(local netip.AddrPort, neighbors []Neighbor) (*listener, error) {
	opened := &listener{}
	listenConfig := net.ListenConfig{
		KeepAlive: -1,
		Control:   newControlFunction(func(s socket) error { return opened.setNeighbors(s, neighbors) }),
	}
	listenConfig.SetMultipathTCP(false) // Multipath TCP has no MD5 option.
	generic, err := listenConfig.Listen(context.Background(), getNetwork(local), local.String())
	if err != nil {
		return nil, err
	}
	opened.TCPListener, _ = generic.(*net.TCPListener)
	return opened, nil
}

func getNetwork(local netip.AddrPort) string {
	if local.Addr().Is4() {
		return "tcp4"
	}
	return "tcp6"
}

// setNeighbors installs the neighbors' keys on the listening socket. A key that
// stays is never absent in between, so no unsigned connection gets through.
func (l *listener) setNeighbors(s socket, neighbors []Neighbor) error {
	passwords := map[netip.Addr]string{}
	for _, previous := range l.neighbors {
		if previous.Password != "" {
			passwords[previous.Transport.Remote.Addr()] = ""
		}
	}
	isTTLSecurityShared := true
	for _, neighbor := range neighbors {
		if neighbor.Password != "" {
			passwords[neighbor.Transport.Remote.Addr()] = neighbor.Password
		}
		isTTLSecurityShared = isTTLSecurityShared && neighbor.TTLSecurity
	}
	err := s.setTTLSecurity(neighbors[0].Transport.Local.Addr(), isTTLSecurityShared)
	for remote, password := range passwords {
		if keyErr := s.setPassword(remote, password); keyErr != nil {
			// Without its key, a neighbor must not be accepted at all.
			neighbors = slices.DeleteFunc(neighbors, func(n Neighbor) bool { return n.Transport.Remote.Addr() == remote })
			err = errors.Join(err, keyErr)
		}
	}
	l.neighbors = neighbors
	return err
}

// findNeighbor returns the neighbor whose endpoint is source, or else the only
// one with source's address.
func (l *listener) findNeighbor(source netip.AddrPort) (match Neighbor, found bool) {
	matchCount := 0
	for _, neighbor := range l.neighbors {
		if neighbor.Transport.Remote == source {
			return neighbor, true
		}
		if neighbor.Transport.Remote.Addr() == source.Addr() {
			match, matchCount = neighbor, matchCount+1
		}
	}
	return match, matchCount == 1
}

func (r *Relay) acceptConnections(source *listener) {
	for {
		neighborSide, err := source.AcceptTCP()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			r.logger.Warn("cannot accept BGP connection", "error", err)
			time.Sleep(acceptRetryInterval)
		} else if err := r.acceptConnection(source, neighborSide); err != nil {
			r.logger.Debug("BGP connection refused", "source", neighborSide.RemoteAddr(), "reason", err)
			_ = neighborSide.Close() // Nothing was written to it.
		}
	}
}
