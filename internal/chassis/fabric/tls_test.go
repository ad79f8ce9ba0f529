package fabric

import (
	"net"
	"testing"
	"time"

	"nsfr/internal/platform/tcp"
)

func TestCloseWaitsForNoPeerThatDoesNotRead(t *testing.T) {
	chassis, credentials := newChassis(), newCredentials(t)
	dialer, stopped := listenWithTLS(t, chassis, 0, credentials), listenWithTLS(t, chassis, 1, credentials)
	stopped.Handle(ServiceRelay, func(connection net.Conn, _ Member) {
		<-t.Context().Done()
		connection.Close()
	})
	connection, err := dialer.Dial(t.Context(), 1, ServiceRelay)
	if err != nil {
		t.Fatal(err)
	}
	socket := tcp.Unwrap(connection)
	for _, size := range []int{64 << 10, 1} {
		for err = nil; err == nil; _, err = socket.Write(make([]byte, size)) {
			_ = socket.SetWriteDeadline(time.Now().Add(100 * time.Millisecond))
		}
	}
	startTime := time.Now()
	if err := connection.Close(); err != nil {
		t.Errorf("Close failed after %s: %v", time.Since(startTime), err)
	}
}
