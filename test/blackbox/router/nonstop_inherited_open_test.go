//go:build blackbox

package router

import (
	"bufio"
	"net"
	"testing"
	"time"
)

// peekedConn returns the bytes that a test has looked at again.
type peekedConn struct {
	net.Conn
	reader *bufio.Reader
}

func (c peekedConn) Read(buffer []byte) (int, error) { return c.reader.Read(buffer) }

// checkCrashAfterRouterOpen crashes after the router's OPEN, and before the subject's. An earlier session makes the router set the F bits.
func checkCrashAfterRouterOpen(t *testing.T, hasEarlierSession bool) {
	f := startContinuationFixture(t, 100, speakerOptions{noGracefulRestart: true})
	if hasEarlierSession {
		f.subject.setOffline(false)
		waitForValue(t, "the subject's route count", f.subject.countRoutes, 100)
		f.subject.disconnectSession()
		waitForValue(t, "the subject's disconnect count", f.subject.countDisconnects, 1)
		f.waitUntilIdle(f.observer)
		f.waitUntilReady()
	}
	options, disconnectCount := f.subject.getOptions(), f.subject.countDisconnects()
	connection, err := f.subject.buildEndpoint(options).Dial(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	defer connection.Close()
	reader := bufio.NewReader(connection)
	connection.SetReadDeadline(time.Now().Add(defaultTimeout))
	if _, err := reader.Peek(1); err != nil {
		t.Fatalf("wait for the router's OPEN: %v", err)
	}
	connection.SetReadDeadline(time.Time{})
	f.crashActive()
	go f.subject.runSession(t.Context(), peekedConn{connection, reader}, options)
	waitForValue(t, "the subject's route count on the same connection", f.subject.countRoutes, 100)
	assertEqual(t, "the subject's disconnect count", f.subject.countDisconnects(), disconnectCount)
}

func TestCrashAfterRouterOpen(t *testing.T)        { checkCrashAfterRouterOpen(t, true) }
func TestCrashAfterRouterOpenControl(t *testing.T) { checkCrashAfterRouterOpen(t, false) }
