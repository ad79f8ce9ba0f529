package api

import (
	"context"
	"errors"
	"syscall"
	"time"

	"nsfr/internal/chassis/fabric"
)

const (
	// discoveryTimeout outlasts the takeover from a paused processor.
	discoveryTimeout      = 3 * time.Second
	discoveryPollInterval = 25 * time.Millisecond
	// cancellationDelay lets the slower processor answer after the search has
	// ended, because cancelling its request would close a reusable connection.
	cancellationDelay = 100 * time.Millisecond

	stateNotRunning = "not running"

	// currentEpochHeader makes an active processor confirm its epoch before it answers. One that
	// is cut off learns only up to a second later that it has been replaced.
	currentEpochHeader = "Nsfr-Current-Epoch"
)

// currentEpochKey marks the context of the requests that get currentEpochHeader.
type currentEpochKey struct{}

// inactiveRoleError is the answer of a processor that has another role.
type inactiveRoleError Role

func (e inactiveRoleError) Error() string { return string(e) }

// FindActive returns the role of the active processor.
func (c *Client) FindActive(ctx context.Context) (ProcessorRole, error) {
	return queryActive[ProcessorRole](ctx, c, "/v1/role")
}

type processorAnswer[Result any] struct {
	slot   int
	result Result
	err    error
}

// queryActive sends a quick GET request to both processors at once and returns
// the answer of the active one, so a paused one causes no delay. It waits out a
// takeover, unless neither processor is running, and then fails with ErrNotActive.
func queryActive[Result any](ctx context.Context, c *Client, path string) (result Result, err error) {
	if c.isRemote() {
		return decodeResponse[Result](c.sendToGateway(ctx, path, nil))
	}
	ctx, endSearch := context.WithTimeout(ctx, discoveryTimeout)
	defer endSearch()
	requestContext, cancelRequests := context.WithCancel(context.WithValue(context.WithoutCancel(ctx), currentEpochKey{}, true))
	defer time.AfterFunc(cancellationDelay, cancelRequests)

	answers := make(chan processorAnswer[Result]) // Never closed: the senders stop with ctx.
	for slot := range fabric.ProcessorCount {
		go pollProcessor(requestContext, c, slot, path, answers, ctx.Done())
	}
	states := [fabric.ProcessorCount]string{"not answering", "not answering"}
	for ctx.Err() == nil && (states[0] != stateNotRunning || states[1] != stateNotRunning) {
		select {
		case <-ctx.Done():
		case answer := <-answers:
			if states[answer.slot] = describeInactiveState(answer.err); states[answer.slot] == "" {
				return answer.result, answer.err
			}
		}
	}
	return result, Errorf(ErrNotActive, "no processor is active: processor-0 is %s, processor-1 is %s", states[0], states[1])
}

// describeInactiveState returns "" if err, which may be nil, ends the search.
func describeInactiveState(err error) string {
	role, hasRole := errors.AsType[inactiveRoleError](err)
	_, isAnswer := errors.AsType[*Error](err)
	switch {
	case hasRole:
		return string(role)
	case errors.Is(err, ErrNotActive):
		return "standby or starting"
	case err == nil || isAnswer:
		return ""
	case errors.Is(err, syscall.ECONNREFUSED):
		return stateNotRunning
	default:
		return "unreachable (" + err.Error() + ")"
	}
}

func pollProcessor[Result any](ctx context.Context, c *Client, slot int, path string, answers chan<- processorAnswer[Result], done <-chan struct{}) {
	for {
		result, err := decodeResponse[Result](c.Open(ctx, fabric.ProcessorMember(slot), path))
		// Both processors answer the requests whose result states a role.
		if stated, hasRole := any(result).(interface{ getRole() Role }); hasRole && err == nil && stated.getRole() != RoleActive {
			err = inactiveRoleError(stated.getRole())
		}
		select {
		case answers <- processorAnswer[Result]{slot, result, err}:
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

func (r ProcessorRole) getRole() Role { return r.Role }
