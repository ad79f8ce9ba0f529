package api

import (
	"context"
	"errors"
	"syscall"
	"time"

	"nsfr/internal/fabric"
)

const (
	// discoveryTimeout outlasts the takeover from a paused processor.
	discoveryTimeout      = 3 * time.Second
	discoveryPollInterval = 25 * time.Millisecond
	// cancellationDelay lets the slower processor answer after the search has
	// ended, because cancelling its request would close a reusable connection.
	cancellationDelay = 100 * time.Millisecond
)

type roleAnswer struct {
	slot int
	role ProcessorRole
	err  error
}

// FindActive asks both processors at once and returns the first that is active,
// so a paused one causes no delay. It waits out a takeover, unless neither
// processor is running. It fails with ErrNotActive or ErrUnauthorized.
func (c *Client) FindActive(ctx context.Context) (ProcessorRole, error) {
	ctx, endSearch := context.WithTimeout(ctx, discoveryTimeout)
	defer endSearch()
	requestContext, cancelRequests := context.WithCancel(context.WithoutCancel(ctx))
	defer time.AfterFunc(cancellationDelay, cancelRequests)

	answers := make(chan roleAnswer) // Never closed: the senders stop with ctx.
	for slot := range fabric.ProcessorCount {
		go c.pollRole(requestContext, slot, answers, ctx.Done())
	}
	const notRunning = "not running"
	states := [fabric.ProcessorCount]string{"not answering", "not answering"}
	for ctx.Err() == nil && (states[0] != notRunning || states[1] != notRunning) {
		select {
		case <-ctx.Done():
		case answer := <-answers:
			switch {
			case answer.role.Role == RoleActive || errors.Is(answer.err, ErrUnauthorized):
				return answer.role, answer.err
			case answer.err == nil:
				states[answer.slot] = string(answer.role.Role)
			case errors.Is(answer.err, syscall.ECONNREFUSED):
				states[answer.slot] = notRunning
			default:
				states[answer.slot] = "unreachable (" + answer.err.Error() + ")"
			}
		}
	}
	return ProcessorRole{}, Errorf(ErrNotActive, "no processor is active: processor-0 is %s, processor-1 is %s", states[0], states[1])
}

func (c *Client) pollRole(ctx context.Context, slot int, answers chan<- roleAnswer, done <-chan struct{}) {
	for {
		role, err := c.GetRole(ctx, slot)
		select {
		case answers <- roleAnswer{slot, role, err}:
		case <-done:
			return
		}
		select {
		case <-time.After(discoveryPollInterval):
		case <-done:
			return
		}
	}
}
