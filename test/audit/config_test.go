//go:build audit

package audit

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"regexp"
	"strings"
	"testing"
	"text/template"
	"time"
)

// requestIDPattern finds the description in which each commit stores its request ID.
var requestIDPattern = regexp.MustCompile(`request-\d+`)

// routingConfig is the part of the config that the steps change.
type routingConfig struct {
	// A demoted neighbor has a lower local preference and no accepted aggregates.
	// A filtered one is sent no aggregates.
	removed, demoted, filtered neighborSet
	// A restricted one is sent only the routes of customers (carrier policy).
	restricted             neighborSet
	disablesNonstopRouting bool
	// In a backbone, nsfr drain sets drained, and the RPKI cache hasRevokedOrigins.
	drained           neighborSet
	hasRevokedOrigins bool
}

// isAccepted reports whether the import policy passes the prefix index from neighbor.
func (c routingConfig) isAccepted(index, neighbor int) bool {
	return (!c.demoted.contains(neighbor) || !isAggregate(index)) && !isForged(index) && (!c.hasRevokedOrigins || !isRevocable(index))
}

// getCost orders routes by local preference, and then by AS path length.
func (c routingConfig) getCost(candidate route) int {
	switch source := int(candidate.source); {
	case candidate.path == 0:
		return 300
	case c.drained.contains(source):
		return 200 + candidate.path.getLength()
	case c.demoted.contains(source):
		return 100 + candidate.path.getLength()
	default:
		return candidate.path.getLength()
	}
}

func (c routingConfig) isExported(index, source, neighbor int) bool {
	return source != neighbor && (!c.filtered.contains(neighbor) || !isAggregate(index)) &&
		(!c.restricted.contains(neighbor) || customers.contains(source))
}

func (r *router) renderConfig(t *testing.T, config routingConfig) string {
	if *isBackbone {
		return r.renderBackboneConfig(t)
	}
	var neighbors []map[string]any
	for index := range *neighborCount {
		if !config.removed.contains(index) {
			neighbors = append(neighbors, map[string]any{
				"Index": index, "Card": getCard(index), "AS": firstAS + index, "Passive": isDialer(index),
				"Local": getCardEndpoint(index, 0).Addr(), "Remote": getNeighborEndpoint(index, 0).Addr(),
				"Demoted": config.demoted.contains(index), "Filtered": config.filtered.contains(index),
				"Restricted": config.restricted.contains(index), "Tagged": config.restricted != 0 && customers.contains(index),
			})
		}
	}
	var text strings.Builder
	requireNoError(t, template.Must(template.ParseFiles("testdata/router.yaml")).Execute(&text,
		map[string]any{
			"Network": network, "APIPort": apiPort, "GracePeriod": *gracePeriod, "Neighbors": neighbors, "Machines": listMachines(),
			"DisablesNonstopRouting": config.disablesNonstopRouting || !*nonstopRouting && !r.isLegacy,
		}))
	return text.String()
}

type outcome string

const (
	read         outcome = "read"
	acknowledged outcome = "acknowledged"
	rejected     outcome = "rejected"
	unknown      outcome = "unknown"
)

type revision struct {
	Revision  int
	RequestID string `json:"request_id"`
}

// operation is a successful read, or a commit with all of its retries.
type operation struct {
	Start, End       time.Duration
	Outcome          outcome
	ExpectedRevision int
	revision
}

// configClient edits the config by compare-and-swap. It asks a processor that
// it picks at random, so standbys and deposed processors get requests too.
type configClient struct {
	router     *router
	operations recorder[operation]
}

// editConfig commits text, or for "" the text that it has read, with a new request ID.
func (c *configClient) editConfig(ctx context.Context, text string) outcome {
	var current struct {
		Revision int
		Text     string
	}
	start, target := getTime(), process(rand.N(2))
	if c.router.callAPI(commandTimeout, target, "/v1/config", nil, &current) != http.StatusOK {
		return rejected
	}
	c.operations.add(operation{start, getTime(), read, 0, revision{current.Revision, requestIDPattern.FindString(current.Text)}})
	if text == "" {
		text = current.Text
	}
	commit := operation{Start: getTime(), Outcome: unknown, ExpectedRevision: current.Revision}
	commit.RequestID = fmt.Sprintf("request-%d", rand.Uint64())
	request := map[string]any{
		"request_id": commit.RequestID, "expected_revision": current.Revision,
		"text": requestIDPattern.ReplaceAllString(text, commit.RequestID),
	}
	for attempt := 0; commit.Outcome == unknown && ctx.Err() == nil; attempt++ {
		var result revision
		status := c.router.callAPI(commandTimeout, target, "/v1/config/commit", request, &result)
		isRefused := status == http.StatusConflict || status == http.StatusServiceUnavailable
		switch {
		case status == http.StatusOK:
			commit.Outcome, commit.Revision = acknowledged, result.Revision
		case status == http.StatusPreconditionFailed, isRefused && attempt == 0:
			commit.Outcome = rejected
		default:
			target = 1 - target
			time.Sleep(pollInterval)
		}
	}
	commit.End = getTime()
	c.operations.add(commit)
	return commit.Outcome
}

// runWriter keeps each step below the 1,000 revisions of the router's history.
func (c *configClient) runWriter(ctx context.Context) {
	const commitLimit = 900 / writerCount
	for commitCount := 0; ctx.Err() == nil && commitCount < commitLimit; time.Sleep(rand.N(100 * time.Millisecond)) {
		if c.editConfig(ctx, "") == acknowledged {
			commitCount++
		}
	}
}
