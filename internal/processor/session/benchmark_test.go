package session_test

import (
	"bytes"
	"io"
	"net"
	"slices"
	"testing"

	"golang.org/x/sync/errgroup"

	"nsfr/internal/processor/session"
	"nsfr/internal/wire/bgp"
	"nsfr/internal/wire/route"
)

// BenchmarkImport measures how fast 60 sessions read and frame UPDATEs of a
// typical size from loopback TCP. The senders share the cores.
func BenchmarkImport(b *testing.B) {
	const sessionCount = 60
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		b.Fatal(err)
	}
	defer listener.Close()
	table := bytes.Repeat(bgp.AppendWithdrawal(nil, route.IPv4, make([]byte, 72)), 170_000)
	b.SetBytes(int64(sessionCount * len(table)))
	for b.Loop() {
		var group errgroup.Group
		for range sessionCount {
			group.Go(func() error { return transferTable(listener, table) })
		}
		if err := group.Wait(); err != nil {
			b.Fatal(err)
		}
	}
}

// transferTable sends table on one connection and imports it from one, which may
// be that of a concurrent call.
func transferTable(listener net.Listener, table []byte) error {
	sender, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		return err
	}
	defer sender.Close()
	receiver, err := listener.Accept()
	if err != nil {
		return err
	}
	f := newFixture(nil)
	f.onImport = func([]byte) error { return nil }
	peer := session.NewPeer(f.options).Start()
	defer peer.Stop()
	peer.Accept(receiver)
	input := net.Buffers{slices.Concat(f.open.Append(nil), keepalive), table}
	if _, err := input.WriteTo(sender); err != nil {
		return err
	}
	if err := sender.(*net.TCPConn).CloseWrite(); err != nil {
		return err
	}
	<-f.calls // establish
	<-f.calls // close
	_, err = io.Copy(io.Discard, sender)
	return err
}
