package api

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// pipeListener connects clients in memory, so that tests can use virtual time.
type pipeListener struct {
	connections chan net.Conn
	closed      chan struct{}
	closeOnce   sync.Once
}

func startPipeServer(t *testing.T, options ServerOptions, backend Backend) *pipeListener {
	listener := &pipeListener{connections: make(chan net.Conn), closed: make(chan struct{})}
	startServer(t, listener, options, NewProcessorHandler(backend))
	return listener
}

func (l *pipeListener) Accept() (net.Conn, error) {
	select {
	case connection := <-l.connections:
		return connection, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *pipeListener) Close() error   { l.closeOnce.Do(func() { close(l.closed) }); return nil }
func (l *pipeListener) Addr() net.Addr { return &net.TCPAddr{} }

func (l *pipeListener) dial() net.Conn {
	client, server := net.Pipe()
	select {
	case l.connections <- server:
	case <-l.closed:
		server.Close()
	}
	return client
}

// sendText starts to write request to a new connection.
func (l *pipeListener) sendText(request string) net.Conn {
	connection := l.dial()
	go fmt.Fprint(connection, request)
	return connection
}

func TestServerRefusesAndDisconnects(t *testing.T) {
	options := newTestRouter(t).options
	const start = "POST /v1/config/commit HTTP/1.1\r\nHost: router\r\n"
	authorized := start + "Authorization: Bearer " + options.Credentials.Token + "\r\n"
	buildDiff := func(body string, headerSize int) string {
		header := strings.Replace(authorized, "commit", "diff", 1) + fmt.Sprintf("Content-Length: %d\r\nConnection: close\r\nPadding: ", len(body))
		return header + strings.Repeat("x", headerSize-len(header)-len("\r\n\r\n")) + "\r\n\r\n" + body
	}
	const body = `{"rollback_to":1}`
	for name, test := range map[string]struct{ request, expectedStatus string }{
		"largest header":   {buildDiff(body+" \r\n", maximumHeaderSize), "200"},
		"one byte more":    {buildDiff(body, maximumHeaderSize+1), "431"},
		"second value":     {buildDiff(body+body, 500), "400"},
		"trailing brace":   {buildDiff(body+"}", 500), "400"},
		"trailing quote":   {buildDiff(body+`"`, 500), "400"},
		"OPTIONS *":        {"OPTIONS * HTTP/1.1\r\nHost: router\r\n\r\n", "401"},
		"no token":         {start + "\r\n", "401"},
		"wrong token":      {"GET /debug/pprof/ HTTP/1.1\r\nHost: router\r\nAuthorization: Bearer wrong\r\n\r\n", "401"},
		"oversized header": {authorized + "Padding: " + strings.Repeat("x", 2*maximumHeaderSize) + "\r\n\r\n", "431"},
		"oversized body":   {authorized + "Content-Length: 1000000000\r\n\r\n", "413"},
		"slow header":      {start, ""},
		"slow body":        {authorized + "Content-Length: 100\r\n\r\n{", "408"},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				startTime := time.Now()
				response, err := io.ReadAll(startPipeServer(t, options, newMemoryBackend(0)).sendText(test.request))
				statusLine, _, _ := strings.Cut(string(response), "\r\n")
				if elapsed := time.Since(startTime); err != nil || !strings.Contains(statusLine, test.expectedStatus) || elapsed > bodyTimeout+time.Second {
					t.Errorf("closed after %s with %q, %v, expected status %q", elapsed, statusLine, err, test.expectedStatus)
				}
			})
		})
	}
}

func TestStalledUploadsDelayNoSmallRequest(t *testing.T) {
	options := newTestRouter(t).options
	header := "POST /v1/config/diff HTTP/1.1\r\nHost: router\r\nConnection: close\r\nAuthorization: Bearer " + options.Credentials.Token + "\r\n"
	synctest.Test(t, func(t *testing.T) {
		listener, startTime := startPipeServer(t, options, newMemoryBackend(0)), time.Now()
		for range bodyMemoryLimit / maximumBodySize {
			defer listener.sendText(fmt.Sprintf("%sContent-Length: %d\r\n\r\n%s", header, maximumBodySize, strings.Repeat(" ", 1<<20))).Close()
		}
		synctest.Wait()
		for _, body := range []string{"Content-Length: 17\r\n\r\n%s", "Transfer-Encoding: chunked\r\n\r\n11\r\n%s\r\n0\r\n\r\n"} {
			response, err := io.ReadAll(listener.sendText(header + fmt.Sprintf(body, `{"rollback_to":1}`)))
			if elapsed := time.Since(startTime); !strings.Contains(string(response), "200 OK") || elapsed > time.Second {
				t.Errorf("the response after %s is %q, %v, expected status 200 at once", elapsed, response, err)
			}
		}
	})
}

func TestStalledDumpsAreLimitedAndExpire(t *testing.T) {
	options := newTestRouter(t).options
	request := "GET /v1/routes HTTP/1.1\r\nHost: router\r\nAuthorization: Bearer " + options.Credentials.Token + "\r\n\r\n"
	backend := newMemoryBackend(0)
	backend.walk = func(visit func(*Route) error) (err error) {
		for err == nil {
			err = visit(newTestRoute())
		}
		return err
	}
	synctest.Test(t, func(t *testing.T) {
		listener := startPipeServer(t, options, backend)
		for range maximumDumpCount {
			listener.sendText(request)
		}
		synctest.Wait()
		for _, expected := range []string{"HTTP/1.1 429", "HTTP/1.1 200"} {
			status := make([]byte, len(expected))
			if _, err := io.ReadFull(listener.sendText(request), status); err != nil || string(status) != expected {
				t.Errorf("status = %q, %v, expected %q", status, err, expected)
			}
			time.Sleep(2 * writeTimeout)
		}
	})
}

func TestNonLoopbackAPIUsesTheRoutersCertificate(t *testing.T) {
	router := newTestRouter(t)
	listener := router.listen(t, 0) // The socket stays on loopback: only the setting is a wildcard.
	options, otherOptions := router.options, newTestRouter(t).options
	options.Chassis.API = netip.MustParseAddrPort("0.0.0.0:17800")
	startServer(t, listener, options, NewProcessorHandler(newMemoryBackend(0)))
	getRole := func(clientOptions ServerOptions) error {
		client, err := NewClient(options.Chassis, clientOptions.Credentials)
		if err != nil {
			t.Fatal(err)
		}
		client.transport.DialContext = func(context.Context, string, string) (net.Conn, error) {
			return net.Dial("tcp", listener.Addr().String())
		}
		_, err = client.GetRole(t.Context(), 0)
		return err
	}
	if err := getRole(options); err != nil {
		t.Errorf("error with the router's credentials = %v", err)
	}
	if err := getRole(otherOptions); err == nil || errors.Is(err, ErrUnauthorized) {
		t.Errorf("error with another router's credentials = %v, expected a failed handshake", err)
	}
}
