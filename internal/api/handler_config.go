package api

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"unicode"

	"nsfr/internal/config"
	"nsfr/internal/platform/yamlfile"
)

const (
	// candidateName and committedName are the file names in errors about a config.
	candidateName = "candidate"
	committedName = "committed config"
	// ChangeName and mergedName are those of a merge.
	ChangeName = "change"
	mergedName = "merged config"

	maximumRequestIDLength = 128
	maximumCommentLength   = 1024
	maximumConfirmSeconds  = 24 * 60 * 60
)

func (h *processorHandler) getConfig(request *http.Request) (result Config, err error) {
	var revision uint64
	if text := request.URL.Query().Get("revision"); text != "" {
		if revision, err = strconv.ParseUint(text, 10, 64); err != nil {
			return Config{}, Errorf(ErrInvalid, "revision %q is not a number", text)
		}
	}
	if result, err = h.backend.GetConfig(request.Context(), revision); err != nil {
		return Config{}, err
	}
	h.parseMutex.Lock()
	defer h.parseMutex.Unlock()
	redacted, err := config.Redact([]byte(result.Text))
	if revision == 0 {
		result.Warnings = h.listWarnings(result.Text)
	}
	result.Text = string(redacted)
	return result, err
}

func (h *processorHandler) listWarnings(committedText string) []string {
	router, err := h.backend.ParseConfig(committedName, []byte(committedText))
	if err == nil {
		err = router.CheckNew()
	}
	if err == nil {
		return nil
	}
	return strings.Split(err.Error(), "\n")
}

// commitPlan is a validated candidate and its effect on the committed config.
type commitPlan struct {
	committed Revision
	// text has its secrets restored. Without changes, it is the committed text.
	text string
	diff config.Diff
	// warnings are those of CommitResult.
	warnings []string
	// changesManagement is set if the gateway must apply the commit too.
	changesManagement bool
}

func (h *processorHandler) planCommit(ctx context.Context, request CommitRequest) (commitPlan, error) {
	if request.RollbackTo != 0 {
		earlier, err := h.backend.GetConfig(ctx, request.RollbackTo)
		if err != nil {
			return commitPlan{}, err
		}
		request.Text = earlier.Text
	}
	committed, err := h.backend.GetConfig(ctx, 0)
	if err != nil {
		return commitPlan{}, err
	}
	// The return from an unconfirmed revision has the effect of the automatic rollback.
	isReturn, err := h.isReturnToConfirmed(ctx, request, committed.Revision)
	if err != nil {
		return commitPlan{}, err
	}
	request.RestoreDrain = request.RestoreDrain || isReturn
	h.parseMutex.Lock()
	defer h.parseMutex.Unlock()
	before, err := h.backend.ParseConfig(committedName, []byte(committed.Text))
	if err != nil {
		return commitPlan{}, err
	}
	if token, isNamed := ctx.Value(tokenKey{}).(config.Token); isNamed && !before.Management.Authorizes(token) {
		return commitPlan{}, ErrUnauthorized // The revocation came after the request's header.
	}
	var merge *yamlfile.MergeResult
	candidateText := []byte(request.Text)
	if request.Merge && !request.changesDrain() {
		if merge, err = config.Merge([]byte(committed.Text), ChangeName, candidateText); err != nil {
			return commitPlan{}, convertError(err, ErrInvalid)
		}
		candidateText = merge.Text
	}
	text, after, err := h.planCandidate(request, candidateText, committed, before)
	var warnings []string
	if merge != nil {
		warnings, err = merge.Warnings, merge.Locate(err)
	}
	if err == nil && !isReturn && request.RollbackTo != 0 {
		text, after, warnings, err = h.keepRevocations(text, after, before)
	} else if err == nil && !isReturn {
		text, err = config.RedactFormerPasswords(text, after, before)
	}
	if err == nil {
		err = config.CheckCommit(before, after)
	}
	if err == nil && request.RollbackTo == 0 {
		err = h.checkListen(ctx, listenChange{before.Management.Listen, after.Management.Listen})
	}
	if err != nil {
		return commitPlan{}, convertError(err, ErrInvalid)
	}
	if request.ConfirmSeconds != 0 {
		for _, token := range after.Management.ListRevoked(before.Management) {
			warnings = append(warnings, fmt.Sprintf("the revocation of token %q is final only once this revision is confirmed", token.Name))
		}
	}
	plan := commitPlan{committed: committed.Revision, text: committed.Text, diff: h.compareConfigs(before, after), warnings: warnings}
	plan.changesManagement = !before.Management.Equal(after.Management)
	if len(plan.diff.Changes) > 0 {
		plan.text = string(text)
	}
	return plan, nil
}

// isReturnToConfirmed reports whether committed awaits confirmation, and request has the text of the last confirmed revision.
func (h *processorHandler) isReturnToConfirmed(ctx context.Context, request CommitRequest, committed Revision) (bool, error) {
	if committed.RollbackRevision == 0 || request.Merge {
		return false, nil
	}
	confirmed, err := h.backend.GetConfig(ctx, committed.RollbackRevision)
	return err == nil && confirmed.Text == request.Text, err
}

// keepRevocations returns the text and the config of a rollback to earlier that restores no token which committed has revoked.
func (h *processorHandler) keepRevocations(
	text []byte, earlier, committed *config.Router,
) (_ []byte, _ *config.Router, warnings []string, err error) {
	for _, token := range committed.Management.ListRevoked(earlier.Management) {
		warnings = append(warnings, fmt.Sprintf("a rollback does not undo the revocation of token %q", token.Name))
	}
	if warnings == nil {
		return text, earlier, nil, nil
	}
	if text, err = config.KeepRevocations(text, earlier.Management, committed.Management); err != nil {
		return nil, nil, nil, err
	}
	candidate, err := h.backend.ParseConfig(candidateName, text)
	return text, candidate, warnings, err
}

// parseCandidate restores the secrets of candidateText, which is request.Text or the result of its merge. The text of a rollback has
// been committed before, so the rules for new configs do not apply to it.
func (h *processorHandler) parseCandidate(
	request CommitRequest, candidateText []byte, committed *config.Router,
) (text []byte, candidate *config.Router, err error) {
	text, name := candidateText, candidateName
	if request.Merge {
		name = mergedName
		// The change may remove a drained target. planCandidate restores the other drains, as for a whole file.
		if request.keepsDrain(committed) {
			if text, err = config.ReplaceDrain(text, config.Drain{}); err != nil {
				return nil, nil, err
			}
		}
	}
	if request.RollbackTo != 0 {
		candidate, err = h.backend.ParseConfig(name, text)
		return text, candidate, err
	}
	if err := yamlfile.CheckEntryCount(name, text); err != nil {
		return nil, nil, err
	}
	if text, err = config.RestoreSecrets(name, text, committed); err != nil {
		return nil, nil, err
	}
	var sizeCheck sync.WaitGroup
	var isSizeSafe bool
	sizeCheck.Go(func() { isSizeSafe = config.IsRedactedSizeSafe(text) })
	candidate, err = h.backend.ParseConfig(name, text)
	sizeCheck.Wait()
	if err != nil {
		return nil, nil, err
	}
	if err := candidate.CheckNew(); err != nil {
		return nil, nil, err
	}
	if isSizeSafe {
		return text, candidate, nil
	}
	return text, candidate, config.CheckRedactedSize(name, text)
}

func countWarnings(router *config.Router) int {
	if warnings := router.CheckNew(); warnings != nil {
		return 1 + strings.Count(warnings.Error(), "\n")
	}
	return 0
}

// compareConfigs adds to config.Compare the warnings that after corrects or restores, which
// need not change a setting, and the resets that depend on the received routes.
func (h *processorHandler) compareConfigs(before, after *config.Router) config.Diff {
	diff := config.Compare(before, after)
	if beforeCount, afterCount := countWarnings(before), countWarnings(after); beforeCount != afterCount {
		diff.Changes = append(diff.Changes, config.Change{Path: "warnings", Before: strconv.Itoa(beforeCount), After: strconv.Itoa(afterCount)})
	}
	for _, reset := range h.backend.ListLimitResets(after) {
		index := slices.IndexFunc(diff.Resets, func(other config.Reset) bool { return other.Neighbor == reset.Neighbor })
		if index < 0 {
			diff.Resets = append(diff.Resets, reset)
		} else {
			diff.Resets[index].Reason += "; " + reset.Reason
		}
	}
	return diff
}

func (r *CommitRequest) validate() error {
	if r.ConfirmSeconds != 0 && (r.ConfirmSeconds < 1 || r.ConfirmSeconds > maximumConfirmSeconds) {
		return Errorf(ErrInvalid, "confirm_seconds %g is not from 1 to %d", r.ConfirmSeconds, maximumConfirmSeconds)
	}
	if r.RollbackTo != 0 && (r.Text != "" || r.Merge) {
		return Errorf(ErrInvalid, "rollback_to %d cannot be combined with text or merge", r.RollbackTo)
	}
	if r.RestoreDrain && r.RollbackTo == 0 {
		return Errorf(ErrInvalid, "restore_drain needs rollback_to")
	}
	return cmp.Or(checkLine("request_id", r.RequestID, maximumRequestIDLength), checkLine("comment", r.Comment, maximumCommentLength))
}

func checkLine(name, text string, maximumLength int) error {
	if len(text) > maximumLength || strings.ContainsFunc(text, unicode.IsControl) {
		return Errorf(ErrInvalid, "%s is not one line of at most %d bytes", name, maximumLength)
	}
	return nil
}

func (h *processorHandler) diffConfig(httpRequest *http.Request, request CommitRequest) (DiffResult, error) {
	if err := request.validate(); err != nil {
		return DiffResult{}, err
	}
	plan, err := h.planCommit(httpRequest.Context(), request)
	return DiffResult{Revision: plan.committed.Revision, Diff: plan.diff, Warnings: plan.warnings}, err
}

func (h *processorHandler) commitConfig(httpRequest *http.Request, request CommitRequest) (CommitResult, error) {
	if err := request.validate(); err != nil {
		return CommitResult{}, err
	}
	if request.RequestID == "" {
		request.RequestID = rand.Text()
	}
	// Concurrent commits would invalidate each other's plans.
	h.commitMutex.Lock()
	defer h.commitMutex.Unlock()
	for {
		if result, err := h.attemptCommit(httpRequest.Context(), request); !errors.Is(err, errPlanOutdated) {
			return result, err
		}
	}
}

// errPlanOutdated means that a commit had no effect, because another revision, such
// as an automatic rollback, has replaced the one that it was planned against.
var errPlanOutdated = errors.New("the committed revision changed after the commit was planned")

func (h *processorHandler) attemptCommit(ctx context.Context, request CommitRequest) (CommitResult, error) {
	plan, planError := h.planCommit(ctx, request)
	planned := PlannedCommit{
		CommitRequest: request, BaseRevision: plan.committed.Revision,
		Hash: sha256.Sum256(fmt.Appendf(nil, "%d %d %g %s", request.RollbackTo, request.ExpectedRevision, request.ConfirmSeconds, request.Text)),
	}
	if request.Merge || request.RestoreDrain { // They exclude each other.
		planned.Hash = sha256.Sum256(planned.Hash[:])
	}
	planned.Text, planned.RollbackTo, planned.Merge, planned.User = plan.text, 0, false, GetUser(ctx)
	if request.changesDrain() {
		planned.Hash = sha256.Sum256(fmt.Appendf(planned.Hash[:], "%v %v", request.Drain, request.Undrain))
	}
	// A retry needs no valid plan: later revisions may have removed its rollback target or its passwords.
	switch earlier, isRetry, err := h.backend.FindCommit(ctx, planned); {
	case isRetry:
		return CommitResult{Revision: earlier, Duplicate: true}, nil
	case planError != nil && (err == nil || errors.Is(err, ErrConflict)):
		return CommitResult{}, planError
	case err != nil:
		return CommitResult{}, err
	case len(plan.diff.Changes) == 0:
		return h.commitUnchanged(ctx, request, plan)
	}
	revision, err := h.backend.Commit(ctx, planned)
	if errors.Is(err, ErrConflict) {
		if current, err := h.backend.GetConfig(ctx, 0); err != nil || current.Revision.Revision != planned.BaseRevision {
			return CommitResult{}, cmp.Or(err, errPlanOutdated)
		}
	}
	if err != nil {
		h.logger.Warn("commit failed", "request_id", request.RequestID, "error", err)
		return CommitResult{}, convertError(err, ErrOutcomeUnknown)
	}
	if revision.Revision <= plan.committed.Revision {
		return CommitResult{Revision: revision, Duplicate: true}, nil
	}
	h.logger.Info("commit acknowledged", "request_id", request.RequestID, "revision", revision.Revision,
		"change_count", len(plan.diff.Changes), "reset_count", len(plan.diff.Resets), "user", planned.User)
	if plan.changesManagement {
		// A new endpoint or token should work at once, and `nsfr show management` reports a problem. No revocation depends on this.
		h.gateway.waitForRevision(ctx, revision.Revision)
	}
	return CommitResult{Revision: revision, Diff: plan.diff, Warnings: plan.warnings}, nil
}

// commitUnchanged answers a request for the settings that plan.committed already has.
// It has no effect, and leaves a pending rollback in place. Its success acknowledges that revision, whose own commit may have failed.
func (h *processorHandler) commitUnchanged(ctx context.Context, request CommitRequest, plan commitPlan) (CommitResult, error) {
	committed := plan.committed
	if request.ExpectedRevision != 0 && request.ExpectedRevision != committed.Revision {
		return CommitResult{}, Errorf(ErrConflict, "the committed revision is %d, not the expected %d", committed.Revision, request.ExpectedRevision)
	}
	if err := h.backend.WaitUntilStored(ctx, committed.Revision); err != nil {
		return CommitResult{}, err
	}
	return CommitResult{Revision: committed, Unchanged: true, Warnings: plan.warnings}, nil
}

type confirmRequest struct {
	RequestID string `json:"request_id"`
	// Revision is the revision to confirm. 0 stands for the committed one.
	Revision uint64 `json:"revision,omitempty"`
}

func (h *processorHandler) confirmCommit(httpRequest *http.Request, body confirmRequest) (Revision, error) {
	request := CommitRequest{RequestID: cmp.Or(body.RequestID, rand.Text())}
	if err := request.validate(); err != nil {
		return Revision{}, err
	}
	if body.Revision == 0 {
		history, err := h.backend.GetConfigHistory(httpRequest.Context())
		if err != nil {
			return Revision{}, err
		}
		body.Revision = history[len(history)-1].Revision
		// A retry refers to the revision that was committed at its first attempt.
		if index := slices.IndexFunc(history, func(revision Revision) bool { return revision.RequestID == request.RequestID }); index >= 0 {
			body.Revision = history[index].Revision - 1
		}
	}
	revision, err := h.backend.ConfirmRevision(httpRequest.Context(), request.RequestID, body.Revision)
	if err != nil {
		return Revision{}, convertError(err, ErrOutcomeUnknown)
	}
	return revision, nil
}
