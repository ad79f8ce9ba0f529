package api

import (
	"context"
	"errors"
	"time"
)

// DiffCommit returns the effect that request would have.
func (c *Client) DiffCommit(ctx context.Context, request CommitRequest) (DiffResult, error) {
	return decodeResponse[DiffResult](c.sendToActive(ctx, "/v1/config/diff", request))
}

// RetryChange resolves an unknown outcome by repeating send, whose request has an ID, until ctx ends.
// Only a success resolves it, since a refused retry says nothing about the first attempt.
func RetryChange[Result any](ctx context.Context, send func() (Result, error)) (Result, error) {
	const firstDelay, maximumDelay = 50 * time.Millisecond, time.Second
	result, firstError := send()
	for delay := firstDelay; errors.Is(firstError, ErrOutcomeUnknown) && ctx.Err() == nil; delay = min(2*delay, maximumDelay) {
		time.Sleep(delay)
		if result, err := send(); err == nil {
			return result, nil
		}
	}
	return result, firstError
}
