package fleet

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync"

	"nsfr/internal/api"
)

// State says whether a router would survive the loss of its active processor.
type State string

// The states, from the best to the worst.
const (
	StateProtected   State = "protected"
	StateUnprotected State = "unprotected"
	StateNoProcessor State = "no active processor"
	StateUnreachable State = "unreachable"
)

// Status is the state of one router.
type Status struct {
	Name   string `json:"name"`
	Host   string `json:"host"`
	State  State  `json:"state"`
	Reason string `json:"reason"`
	// Health is nil unless a processor has answered.
	Health *api.Health `json:"health"`
}

// ListStatus asks all routers at once, so it takes as long as the slowest one, or until ctx ends.
func ListStatus(ctx context.Context, routers []Router) []Status {
	statuses := make([]Status, len(routers))
	var queries sync.WaitGroup
	for index, router := range routers {
		queries.Go(func() {
			var health api.Health
			err := router.useClient(func(client *api.Client) (err error) {
				health, err = client.GetHealth(ctx)
				return err
			})
			status := Status{Name: router.Name, Host: router.Host, State: StateProtected, Health: &health}
			switch {
			case errors.Is(err, api.ErrNotActive):
				status.State, status.Reason, status.Health = StateNoProcessor, err.Error(), nil
			case err != nil:
				status.State, status.Reason, status.Health = StateUnreachable, describeFailure(err), nil
			case !health.Ready:
				status.State, status.Reason = StateUnprotected, health.Reason
			case health.LacksNonstopRouting:
				status.State, status.Reason = StateUnprotected, "nonstop_routing is off, so a takeover would restart every session"
			case health.UnprotectedCount > 0:
				status.State = StateUnprotected
				status.Reason = fmt.Sprintf("a takeover would interrupt %d sessions", health.UnprotectedCount)
			}
			statuses[index] = status
		})
	}
	queries.Wait()
	return statuses
}

// describeFailure omits the addresses, which a row of the result has anyway.
func describeFailure(err error) string {
	if errors.Is(err, context.DeadlineExceeded) {
		return "no answer in time"
	} else if untrusted, ok := errors.AsType[*api.UntrustedError](err); ok {
		return untrusted.Error()
	} else if failure, ok := errors.AsType[*net.OpError](err); ok {
		return failure.Err.Error()
	}
	return err.Error()
}
