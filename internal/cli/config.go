package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/spf13/cobra"

	"nsfr/internal/api"
	"nsfr/internal/config"
	"nsfr/internal/platform/yamlfile"
)

var completeYAMLFiles = cobra.FixedCompletions([]string{"yaml", "yml"}, cobra.ShellCompDirectiveFilterFileExt)

func newConfigCommand() *cobra.Command {
	group := newCommandGroup("config", "Check, compare and change the config",
		newConfigCheckCommand(),
		newConfigShowCommand(),
		newConfigDiffCommand(),
		newConfigCommitCommand(),
		newConfigConfirmCommand(),
		newConfigHistoryCommand(),
		newConfigRollbackCommand(),
	)
	group.SuggestFor = []string{"check", "commit", "configure", "confirm", "diff", "history", "rollback"}
	return group
}

type configCheckResult struct {
	File          string   `json:"file"`
	PortCount     int      `json:"port_count"`
	NeighborCount int      `json:"neighbor_count"`
	Warnings      []string `json:"warnings"`
}

func newConfigCheckCommand() *cobra.Command {
	command := &cobra.Command{
		Use:               "check FILE",
		Short:             "Validate a config file, without a running router",
		Args:              acceptArguments(1, 1),
		ValidArgsFunction: completeYAMLFiles,
		RunE:              func(command *cobra.Command, arguments []string) error { return checkConfigFile(command, arguments[0]) },
	}
	addJSONFlag(command)
	return command
}

func checkConfigFile(command *cobra.Command, path string) error {
	router, _, err := config.Load(path)
	if err != nil {
		return err
	}
	result := configCheckResult{File: path, PortCount: len(router.Ports), NeighborCount: len(router.Neighbors), Warnings: []string{}}
	for _, neighbor := range router.Neighbors {
		if warning := neighbor.GetPolicyWarning(router.AS); warning != "" {
			result.Warnings = append(result.Warnings, fmt.Sprintf("neighbor %s: %s", neighbor.Address, warning))
		}
	}
	return printResult(command, result, func(output *textOutput, result configCheckResult) {
		output.printLine("%s is valid (ports: %d, neighbors: %d)", result.File, result.PortCount, result.NeighborCount)
		for _, warning := range result.Warnings {
			output.printLine("Warning: %s", warning)
		}
	})
}

func parseRevision(text string) (uint64, error) {
	revision, err := strconv.ParseUint(text, 10, 64)
	if err != nil || revision == 0 {
		return 0, fmt.Errorf("revision %q is not a number from `nsfr config history`", text)
	}
	return revision, nil
}

// parseOptionalRevision returns 0, the committed revision, without an argument.
func parseOptionalRevision(arguments []string) (uint64, error) {
	if len(arguments) == 0 {
		return 0, nil
	}
	return parseRevision(arguments[0])
}

func newConfigShowCommand() *cobra.Command {
	command := &cobra.Command{Use: "show [REVISION]", Short: "Print the committed config or an earlier revision, without secrets", Args: acceptArguments(0, 1)}
	return newQueryCommand(command, func(ctx context.Context, call invocation) (result api.Config, err error) {
		revision, err := parseOptionalRevision(call.arguments)
		if err != nil {
			return result, err
		}
		return call.client.GetConfig(ctx, revision)
	}, func(output *textOutput, result api.Config) {
		fmt.Fprint(output.unaligned, result.Text) // Alignment would expand its tabs.
		_ = output.unaligned.Flush()              // The warnings come last. printResult reports the error.
		printWarnings(command, result.Warnings)
	})
}

func printWarnings(command *cobra.Command, warnings []string) {
	for _, warning := range warnings {
		fmt.Fprintln(command.ErrOrStderr(), "Warning:", warning)
	}
}

func newConfigDiffCommand() *cobra.Command {
	command := &cobra.Command{
		Use:               "diff FILE | --revision N",
		Short:             "Show what a commit or a rollback would change, and which sessions it would reset",
		Args:              acceptArguments(0, 1),
		ValidArgsFunction: completeYAMLFiles,
	}
	revision := command.Flags().Uint64("revision", 0, "compare with the earlier revision `N` instead of a file")
	isMerge := addMergeFlag(command)
	command.MarkFlagsMutuallyExclusive("merge", "revision")
	return newQueryCommand(command, func(ctx context.Context, call invocation) (api.DiffResult, error) {
		if (*revision != 0) == (len(call.arguments) == 1) {
			return api.DiffResult{}, errors.New("pass either FILE or --revision N")
		} else if *revision != 0 {
			return call.client.DiffRollback(ctx, *revision)
		}
		return submitFile(call.arguments[0], *isMerge, func(text string) (api.DiffResult, error) {
			return call.client.DiffCommit(ctx, api.CommitRequest{Text: text, Merge: *isMerge})
		})
	}, func(output *textOutput, result api.DiffResult) {
		printWarnings(command, result.Warnings)
		if len(result.Changes) == 0 {
			output.printLine("No changes from revision %d", result.Revision)
			return
		}
		printDiff(output, result.Diff)
	})
}

func addMergeFlag(command *cobra.Command) *bool {
	return command.Flags().Bool("merge", false, "FILE holds only the settings to change")
}

// readConfigText returns the text to submit for the config file at path.
func readConfigText(path string) (string, error) {
	file, err := readConfigFile(path)
	return string(file.Text), err
}

func readConfigFile(path string) (config.File, error) {
	file, err := config.ReadFile(path)
	if err == nil && !utf8.Valid(file.Text) { // JSON would replace the invalid bytes.
		_, parseError := yamlfile.Parse(path, file.Text)
		err = cmp.Or(parseError, fmt.Errorf("%s is not UTF-8", path))
	}
	return file, err
}

// submitFile passes the text of a config file to submit, and leaves its validation
// to the router. It parses only an invalid text, for an error that names the file.
func submitFile[Result any](path string, isMerge bool, submit func(text string) (Result, error)) (result Result, err error) {
	file, err := readConfigFile(path)
	if err != nil {
		return result, err
	}
	text := string(file.Text)
	result, err = submit(text)
	if !errors.Is(err, api.ErrInvalid) {
		return result, err
	} else if isMerge {
		return result, api.Errorf(api.ErrInvalid, "%s", locateChangeErrors(err.Error(), file))
	}
	_, parseError := file.Parse()
	if err = cmp.Or(parseError, err); isPartialConfig(text) {
		err = fmt.Errorf("%w\nif %s holds only the settings to change, pass --merge", err, path)
	}
	return result, err
}

// isPartialConfig reports whether text is valid YAML that lacks a setting of every whole config.
func isPartialConfig(text string) bool {
	document, err := yamlfile.Parse("", []byte(text))
	if err != nil {
		return false
	}
	as, _ := document.Find(yamlfile.Path{"as"})
	return as == nil
}

// locateChangeErrors gives the errors in message that are about the submitted text the name and the lines of
// file. Those lines differ if the file has a list that names files.
func locateChangeErrors(message string, file config.File) string {
	path := file.Path
	source, sourceError := yamlfile.Parse(path, file.Source)
	submitted, submittedError := yamlfile.Parse(path, file.Text)
	location := regexp.MustCompile(`(?m)^` + api.ChangeName + `:\d*`)
	return location.ReplaceAllStringFunc(message, func(match string) string {
		lineText := strings.TrimPrefix(match, api.ChangeName+":")
		if line, err := strconv.Atoi(lineText); cmp.Or(err, sourceError, submittedError) == nil {
			lineText = strconv.Itoa(cmp.Or(yamlfile.FindSourceLine(source.Root, submitted.Root, line), line))
		}
		return path + ":" + lineText
	})
}

func printDiff(output *textOutput, diff config.Diff) {
	for _, change := range diff.Changes {
		switch {
		case change.Before == "":
			output.printLine("+ %s: %s", change.Path, change.After)
		case change.After == "":
			output.printLine("- %s: %s", change.Path, change.Before)
		default:
			output.printLine("~ %s: %s -> %s", change.Path, change.Before, change.After)
		}
	}
	output.printLine("\nSession resets:%s", chooseText(len(diff.Resets) == 0, " none", ""))
	for _, reset := range diff.Resets {
		output.printRow("  "+reset.Neighbor.String(), reset.Reason)
	}
}

func newConfigHistoryCommand() *cobra.Command {
	command := &cobra.Command{Use: "history", Short: "List the retained revisions"}
	return newQueryCommand(command, func(ctx context.Context, call invocation) ([]api.Revision, error) {
		return call.client.GetConfigHistory(ctx)
	}, func(output *textOutput, history []api.Revision) {
		// The user comes last, and only if one is recorded, so that a script's columns stay where they were.
		columnCount := 4
		if slices.ContainsFunc(history, func(revision api.Revision) bool { return revision.User != "" }) {
			columnCount++
		}
		output.printRow([]any{"Revision", "Time", "Request ID", "Comment", "User"}[:columnCount]...)
		for _, revision := range history {
			cells := []any{
				revision.Revision, formatTimestamp(revision.Time), cmp.Or(revision.RequestID, absentValue),
				cmp.Or(revision.Comment, absentValue), cmp.Or(revision.User, absentValue),
			}
			output.printRow(cells[:columnCount]...)
		}
		if len(history) > 0 {
			printConfirmDeadline(output, history[len(history)-1])
		}
	})
}
