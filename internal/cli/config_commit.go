package cli

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"nsfr/internal/api"
)

func newConfigCommitCommand() *cobra.Command {
	command := &cobra.Command{
		Use:               "commit FILE",
		Short:             "Replace the config, once both processors hold the new one",
		Example:           "  nsfr config commit router.yaml --comment 'add AS 64502' --confirmed 5m",
		ValidArgsFunction: completeYAMLFiles,
	}
	isMerge := addMergeFlag(command)
	return newCommittingCommand(command, func(ctx context.Context, call invocation, request api.CommitRequest) (api.CommitResult, error) {
		return submitFile(call.arguments[0], *isMerge, func(text string) (api.CommitResult, error) {
			request.Text, request.Merge = text, *isMerge
			return commitWithRetries(ctx, call.client, request)
		})
	})
}

func newConfigRollbackCommand() *cobra.Command {
	command := &cobra.Command{Use: "rollback REVISION", Short: "Commit the config of an earlier revision"}
	return newCommittingCommand(command, func(ctx context.Context, call invocation, request api.CommitRequest) (result api.CommitResult, err error) {
		if request.RollbackTo, err = parseRevision(call.arguments[0]); err != nil {
			return result, err
		}
		request.Comment = cmp.Or(request.Comment, "rollback to revision "+call.arguments[0])
		return commitWithRetries(ctx, call.client, request)
	})
}

// newCommittingCommand returns a command that passes the request of its flags to commit.
func newCommittingCommand(command *cobra.Command, commit func(context.Context, invocation, api.CommitRequest) (api.CommitResult, error)) *cobra.Command {
	var request api.CommitRequest
	command.Args = acceptArguments(1, 1)
	flags := command.Flags()
	flags.StringVarP(&request.Comment, "comment", "m", "", "`TEXT` for the history")
	flags.StringVar(&request.RequestID, "request-id", "", "`ID` under which a repeated commit is applied only once (default random)")
	flags.Uint64Var(&request.ExpectedRevision, "expected-revision", 0, "fail unless the committed revision is `N`")
	confirmTimeout := flags.Duration("confirmed", 0, "roll back after `DURATION` unless nsfr config confirm runs first")
	return newQueryCommand(command, func(ctx context.Context, call invocation) (api.CommitResult, error) {
		if flags.Changed("confirmed") && *confirmTimeout < time.Second {
			return api.CommitResult{}, fmt.Errorf("--confirmed %s is shorter than 1s", *confirmTimeout)
		}
		request.RequestID, request.ConfirmSeconds = cmp.Or(request.RequestID, rand.Text()), confirmTimeout.Seconds()
		return commit(ctx, call, request)
	}, func(output *textOutput, result api.CommitResult) {
		printWarnings(command, result.Warnings)
		printCommitResult(output, result)
	})
}

func commitWithRetries(ctx context.Context, client *api.Client, request api.CommitRequest) (api.CommitResult, error) {
	result, err := api.RetryChange(ctx, func() (api.CommitResult, error) { return client.Commit(ctx, request) })
	if errors.Is(err, api.ErrOutcomeUnknown) {
		err = fmt.Errorf("%w\nrepeat the command with --request-id %s, which applies it at most once", err, request.RequestID)
	}
	return result, err
}

func printCommitResult(output *textOutput, result api.CommitResult) {
	if len(result.Changes) > 0 {
		printDiff(output, result.Diff)
	}
	output.printLine("%s revision %d", chooseText(result.Unchanged, "No changes from", "Committed"), result.Revision.Revision)
	if result.Duplicate {
		output.printLine("An earlier attempt with this request ID created it; `nsfr config history` lists any later revision")
	}
	printConfirmDeadline(output, result.Revision)
}

func printConfirmDeadline(output *textOutput, revision api.Revision) {
	if deadline := revision.ConfirmDeadline; !deadline.IsZero() {
		output.printLine("Revision %d is rolled back in %s, at %s, unless `nsfr config confirm %[1]d` runs first",
			revision.Revision, formatTimeLeft(deadline), formatTimestamp(deadline))
	}
}

func newConfigConfirmCommand() *cobra.Command {
	command := &cobra.Command{Use: "confirm [REVISION]", Short: "Keep a config that was committed with --confirmed", Args: acceptArguments(0, 1)}
	return newQueryCommand(command, func(ctx context.Context, call invocation) (api.Revision, error) {
		revision, err := parseOptionalRevision(call.arguments)
		if err != nil {
			return api.Revision{}, err
		}
		requestID := rand.Text()
		return api.RetryChange(ctx, func() (api.Revision, error) { return call.client.ConfirmRevision(ctx, requestID, revision) })
	}, func(output *textOutput, revision api.Revision) {
		output.printLine("Confirmed revision %d as revision %d", revision.Revision-1, revision.Revision)
	})
}
