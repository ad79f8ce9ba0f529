package fleet

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"nsfr/internal/api"
	"nsfr/internal/config"
	"nsfr/internal/platform/wait"
)

// retryTimeout bounds the repetitions of a request whose outcome is unknown, or that a takeover has refused.
const retryTimeout = 30 * time.Second

// Commit is the Change that commits a config. Each router gets a confirmed commit, so one that the change
// cuts off, or whose rollout is interrupted, rolls back by itself. An origin is a revision.
type Commit struct {
	// ID makes the request IDs unique, by which a router's history shows what this rollout has done.
	ID string `json:"id"`
	// Path is that of a change for all routers, or of a directory that has NAME.yaml for each.
	Path           string        `json:"path"`
	IsDirectory    bool          `json:"is_directory"`
	IsMerge        bool          `json:"is_merge"`
	Comment        string        `json:"comment"`
	ConfirmTimeout time.Duration `json:"confirm_timeout_nanoseconds"`
	// Digests has, by path, each file's text as it was at the start. A resumed rollout must not commit another.
	Digests map[string]string `json:"digests"`
	// ReadText returns the text to submit for the file at path.
	ReadText func(path string) (string, error) `json:"-"`

	mutex sync.Mutex
}

// NewCommit returns the commit of the file or directory at path.
func NewCommit(path string, isMerge bool) (*Commit, error) {
	info, err := os.Stat(path)
	if err != nil {
		return nil, err
	}
	if !info.IsDir() && !isMerge {
		return nil, fmt.Errorf("%s is one file for several routers: pass --merge, or a directory with NAME.yaml for each", path)
	}
	path, err = filepath.Abs(path)
	return &Commit{ID: rand.Text()[:10], Path: path, IsDirectory: info.IsDir(), IsMerge: isMerge, Digests: map[string]string{}}, err
}

func (c *Commit) buildRequest(routerName string) (api.CommitRequest, error) {
	path := c.Path
	if c.IsDirectory {
		path = filepath.Join(c.Path, routerName+".yaml")
	}
	text, err := c.ReadText(path)
	if err != nil {
		return api.CommitRequest{}, err
	}
	digest := fmt.Sprintf("%x", sha256.Sum256([]byte(text)))
	c.mutex.Lock()
	defer c.mutex.Unlock()
	// Only the check of all routers adds an entry, and no record is saved meanwhile.
	if expected, isKnown := c.Digests[path]; !isKnown {
		c.Digests[path] = digest
	} else if digest != expected {
		return api.CommitRequest{}, fmt.Errorf("%s has changed since the rollout began", path)
	}
	return api.CommitRequest{Text: text, Merge: c.IsMerge, Comment: c.Comment, ConfirmSeconds: c.ConfirmTimeout.Seconds()}, nil
}

// attempt is one commit of a rollout on one router, which follows the revision base.
type attempt struct {
	base uint64
	id   string
}

func (c *Commit) getAttempt(origin string) attempt {
	base, _ := strconv.ParseUint(origin, 10, 64) // No revision follows 0.
	return attempt{base: base, id: "fleet-" + c.ID + "-" + origin}
}

func (a attempt) isInHistory(history []api.Revision) bool {
	return slices.ContainsFunc(history, func(revision api.Revision) bool { return revision.RequestID == a.id })
}

// isLatest reports whether latest is the commit of the attempt, or its confirmation by anyone.
func (a attempt) isLatest(history []api.Revision) bool {
	latest := history[len(history)-1]
	return a.isInHistory(history) && (latest.RequestID == a.id || latest.Comment == fmt.Sprintf("confirm revision %d", a.base+1))
}

func getHistory(ctx context.Context, router Target) ([]api.Revision, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	history, err := router.GetConfigHistory(ctx)
	if err == nil && len(history) == 0 {
		err = errors.New("its config history is empty")
	}
	return history, err
}

// Plan implements Change.
func (c *Commit) Plan(ctx context.Context, router Target, origin string) (Plan, error) {
	request, err := c.buildRequest(router.Name)
	if err != nil {
		return Plan{}, err
	}
	history, err := getHistory(ctx, router)
	if err != nil {
		return Plan{}, err
	}
	if c.getAttempt(origin).isLatest(history) {
		return Plan{Origin: origin, Summary: "has the change, which is checked again"}, nil
	}
	if latest := history[len(history)-1]; !latest.ConfirmDeadline.IsZero() {
		return Plan{}, fmt.Errorf("revision %d by %s awaits confirmation", latest.Revision, latest.User)
	}
	diff, err := router.DiffCommit(ctx, request)
	if err != nil || len(diff.Changes) == 0 {
		return Plan{Warnings: diff.Warnings}, err
	}
	return Plan{
		Origin: strconv.FormatUint(diff.Revision, 10), IsDisruptive: len(diff.Resets) > 0, Warnings: diff.Warnings,
		Summary: fmt.Sprintf("%d changes to revision %d, %d session resets", len(diff.Changes), diff.Revision, len(diff.Resets)),
	}, nil
}

// repeatChange sends a request that has an ID until it succeeds or fails for good. A router refuses
// every change for a moment after a takeover, until it has a standby again.
func repeatChange[Result any](ctx context.Context, send func(context.Context) (Result, error)) error {
	ctx, cancel := context.WithTimeout(ctx, retryTimeout)
	defer cancel()
	for {
		_, err := api.RetryChange(ctx, func() (Result, error) { return send(ctx) })
		isTransient := errors.Is(err, api.ErrRefused) || errors.Is(err, api.ErrNotActive)
		if !isTransient || wait.Sleep(ctx, healthInterval) != nil {
			return err
		}
	}
}

// Apply implements Change.
func (c *Commit) Apply(ctx context.Context, router Target, origin string) error {
	request, err := c.buildRequest(router.Name)
	if err != nil {
		return err
	}
	current := c.getAttempt(origin)
	request.RequestID, request.ExpectedRevision = current.id, current.base
	return repeatChange(ctx, func(ctx context.Context) (api.CommitResult, error) { return router.Commit(ctx, request) })
}

// Keep implements Change.
func (c *Commit) Keep(ctx context.Context, router Target, origin string) error {
	current := c.getAttempt(origin)
	err := repeatChange(ctx, func(ctx context.Context) (api.Revision, error) {
		return router.ConfirmRevision(ctx, current.id+"-confirm", current.base+1)
	})
	if errors.Is(err, api.ErrConflict) {
		if history, _ := getHistory(ctx, router); len(history) > 0 && current.isLatest(history) {
			return nil // An operator has confirmed it.
		}
	}
	return err
}

// Undo implements Change.
func (c *Commit) Undo(ctx context.Context, router Target, origin string) error {
	current := c.getAttempt(origin)
	history, err := getHistory(ctx, router)
	if err != nil {
		return fmt.Errorf("%w (an unconfirmed commit rolls back by itself after %s)", err, c.ConfirmTimeout)
	} else if !current.isInHistory(history) {
		return nil
	}
	latest := history[len(history)-1].Revision
	request := api.CommitRequest{RollbackTo: current.base}
	if request.RestoreDrain, err = hasAddedDrain(ctx, router, current.base); err != nil {
		return err
	}
	if current.isLatest(history) {
		request.RequestID, request.ExpectedRevision = current.id+"-rollback", latest
		request.Comment = fmt.Sprintf("fleet rollback to revision %d", current.base)
	}
	warnings, err := rollBack(ctx, router, request)
	if request.RestoreDrain && errors.Is(err, api.ErrInvalid) { // A router refuses a field that it does not know.
		request.RestoreDrain = false
		warnings, err = rollBack(ctx, router, request)
		warnings = append(warnings, "its release cannot roll back a drain: end it with `nsfr undrain`")
	}
	if err == nil && len(warnings) > 0 {
		return remainderError(strings.Join(warnings, "; "))
	}
	return err
}

// rollBack commits request or, if that has no ID because a later revision exists, requires that it would change nothing.
func rollBack(ctx context.Context, router Target, request api.CommitRequest) (warnings []string, err error) {
	if request.RequestID == "" {
		diff, err := router.DiffCommit(ctx, request)
		if err == nil && len(diff.Changes) > 0 {
			err = fmt.Errorf("a rollback to revision %d would also undo the later revision %d", request.RollbackTo, diff.Revision)
		}
		return diff.Warnings, err
	}
	err = repeatChange(ctx, func(ctx context.Context) (api.CommitResult, error) {
		result, err := router.Commit(ctx, request)
		warnings = result.Warnings
		return result, err
	})
	return warnings, err
}

// hasAddedDrain reports whether the router has a drain that a plain rollback to the revision base would keep.
func hasAddedDrain(ctx context.Context, router Target, base uint64) (bool, error) {
	ctx, cancel := context.WithTimeout(ctx, retryTimeout)
	defer cancel()
	summary, err := router.GetBGPSummary(ctx)
	if err != nil || len(summary.Drains) == 0 {
		return false, err
	}
	earlier, err := router.GetConfig(ctx, base)
	return !config.HasDrainKey([]byte(earlier.Text)), err
}
