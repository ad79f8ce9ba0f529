package api

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"nsfr/internal/chassis/fabric"
	"nsfr/internal/platform/wait"
)

const (
	handoverPath = "/v1/handover"
	// successorTimeout is how long after its predecessor's last answer a successor may take for its first.
	successorTimeout      = 10 * time.Second
	successorPollInterval = 5 * time.Millisecond
)

func (h cardHandler) addHandoverRoute(s *server) {
	upgrader, canHandOver := h.backend.(CardUpgrader)
	if !canHandOver {
		return
	}
	handleQuery(s, "POST "+handoverPath, func(request *http.Request) (struct{}, error) {
		return s.runUpgradeStep(request, func(request *http.Request, _ string) error { return upgrader.HandOver(request.Context()) })
	})
}

// HandOverCard replaces the process of a card with one of the selected executable, even if that is the same, and returns the new one.
func (c *Client) HandOverCard(ctx context.Context, card fabric.Member) (Process, error) {
	previous, err := c.GetProcess(ctx, card)
	if err != nil {
		return previous, err
	}
	// The old process may exit before it answers.
	_, requestErr := decodeResponse[struct{}](c.send(ctx, card, handoverPath, struct{}{}))
	if errors.Is(requestErr, ErrRefused) {
		return previous, requestErr
	}
	ctx, cancel := context.WithTimeout(ctx, successorTimeout)
	defer cancel()
	for {
		if current, err := c.GetProcess(ctx, card); err == nil && current.PID != previous.PID {
			return current, nil
		}
		if wait.Sleep(ctx, successorPollInterval) != nil {
			return previous, errors.Join(fmt.Errorf("%s has no new process", card), requestErr)
		}
	}
}
