package api

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"runtime"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"nsfr/internal/chassis/fabric"
)

func TestIdleConnectionsDoNotBlockRequests(t *testing.T) {
	options := newTestRouter(t).options
	request := "GET /v1/role HTTP/1.1\r\nHost: router\r\nAuthorization: Bearer " + options.Credentials.Token + "\r\n\r\n"
	for name, idleText := range map[string]string{"silent": "", "partial header": "GET /", "kept alive": request} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				listener, startTime := startPipeServer(t, options, newMemoryBackend(0)), time.Now()
				for range 1000 {
					connection := listener.sendText(idleText)
					go func() { _, _ = io.Copy(io.Discard, connection) }() // It ends when the server closes.
					synctest.Wait()
				}
				response, err := http.ReadResponse(bufio.NewReader(listener.sendText(request)), nil)
				if err != nil {
					t.Fatal(err)
				}
				defer response.Body.Close()
				if elapsed := time.Since(startTime); response.StatusCode != http.StatusOK || elapsed > time.Second {
					t.Errorf("status %d after %s", response.StatusCode, elapsed)
				}
			})
		})
	}
}

func TestClientSendsNoTokenToAnUnverifiedListener(t *testing.T) {
	router := newTestRouter(t)
	listener, received := router.listen(t, fabric.CardMember(0)), make(chan []byte, 1)
	go func() {
		defer close(received)
		if connection, err := listener.Accept(); err == nil {
			defer connection.Close()
			buffer := make([]byte, 64<<10)
			size, _ := connection.Read(buffer) // The test rejects an empty result.
			received <- buffer[:size]
			fmt.Fprint(connection, "HTTP/1.1 400 Bad Request\r\n\r\n")
		}
	}()
	_, err := router.GetCardStatus(t.Context(), 0)
	if data := <-received; !strings.Contains(fmt.Sprint(err), "without TLS") || len(data) == 0 || bytes.Contains(data, []byte(router.options.Credentials.Token)) {
		t.Errorf("error = %v, and the listener received %q", err, data)
	}

	otherRouter := testRouter{options: router.options}
	otherRouter.options.Credentials = newTestRouter(t).options.Credentials
	otherRouter.serve(t, fabric.ProcessorMember(0), NewProcessorHandler(newMemoryBackend(0)))
	if _, err := router.GetRole(t.Context(), 0); err == nil || errors.Is(err, ErrUnauthorized) {
		t.Errorf("error with another certificate = %v, expected a failed handshake", err)
	}
}

func TestConfigWithTooManyEntriesIsRefusedBeforeItIsParsed(t *testing.T) {
	router := startActiveProcessor(t, newMemoryBackend(0))
	const textSize = 8 << 20
	text := "routes: [" + strings.Repeat("a,", textSize/2) + "]"
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	_, err := router.DiffConfig(t.Context(), text)
	runtime.ReadMemStats(&after)
	if allocated := after.TotalAlloc - before.TotalAlloc; !errors.Is(err, ErrInvalid) || allocated > 20*textSize {
		t.Errorf("error = %v after %d allocated bytes", err, allocated)
	}
}
