package fabric

import (
	"bytes"
	"io"
	"net"
	"slices"
	"testing"

	"nsfr/internal/platform/tcp"
)

func TestFilterRemovesOnlyTheKeepalivesBetweenRecords(t *testing.T) {
	first, empty := []byte{23, 3, 3, 0, 3, 0, 0, 0}, []byte{23, 3, 3, 0, 0}
	keepalive := []byte{KeepaliveByte}
	input, expected := slices.Concat(keepalive, first, keepalive, keepalive, empty, keepalive, first, first), slices.Concat(first, empty, first, first)
	for chunkSize := 1; chunkSize <= len(input); chunkSize++ {
		var filter keepaliveFilter
		var output []byte
		for chunk := range slices.Chunk(slices.Clone(input), chunkSize) {
			output = append(output, chunk[:filter.removeKeepalives(chunk)]...)
		}
		if !bytes.Equal(output, expected) {
			t.Errorf("chunks of %d bytes give %v, expected %v", chunkSize, output, expected)
		}
	}
}

func TestKeepaliveDoesNotBreakTLS(t *testing.T) {
	chassis, credentials := newChassis(), newCredentials(t)
	dialer, card := listenWithTLS(t, chassis, ProcessorMember(0), credentials), listenWithTLS(t, chassis, CardMember(0), credentials)
	isHandled := make(chan struct{})
	card.Handle(ServiceRelay, func(connection net.Conn, from Member) {
		<-isHandled
		_, _ = tcp.Unwrap(connection).Write([]byte{KeepaliveByte}) // The reader reports a failure.
		writeSenderName(connection, from)
	})
	connection, err := dialer.Dial(t.Context(), CardMember(0), ServiceRelay)
	if err != nil {
		t.Fatal(err)
	}
	defer connection.Close()
	keepaliveCount := 0
	HandleKeepalives(connection, func() { keepaliveCount++ })
	close(isHandled)
	if name, err := io.ReadAll(connection); err != nil || string(name) != ProcessorMember(0).String() || keepaliveCount != 1 {
		t.Errorf("read %q with %d keepalives and the error %v, expected the dialer's name and 1", name, keepaliveCount, err)
	}
}
