package api

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"time"
)

// SetReadTimeout bounds each wait for a part of a response, so a dump lasts as long as
// it advances. Call it before the first request.
func (c *Client) SetReadTimeout(timeout time.Duration) { c.readTimeout = timeout }

func (c *Client) roundTrip(request *http.Request) (*http.Response, error) {
	if c.readTimeout <= 0 {
		return c.selectTransport(request).RoundTrip(request)
	}
	ctx, cancel := context.WithCancelCause(request.Context())
	timer := time.AfterFunc(c.readTimeout, func() {
		cancel(fmt.Errorf("no data for %s: %w", c.readTimeout, context.DeadlineExceeded))
	})
	defer timer.Stop()
	response, err := c.selectTransport(request).RoundTrip(request.WithContext(ctx))
	if err != nil {
		cancel(err)
		return nil, err
	}
	response.Body = &timedBody{response.Body, c.readTimeout, timer, cancel}
	return response, nil
}

// timedBody runs timer, which cancels the request, only during Read.
type timedBody struct {
	body    io.ReadCloser
	timeout time.Duration
	timer   *time.Timer
	cancel  context.CancelCauseFunc
}

func (b *timedBody) Read(buffer []byte) (int, error) {
	b.timer.Reset(b.timeout)
	defer b.timer.Stop()
	return b.body.Read(buffer)
}

func (b *timedBody) Close() error {
	defer b.cancel(nil)
	return b.body.Close()
}
