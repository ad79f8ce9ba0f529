package manual

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/spf13/cobra"

	"nsfr/internal/api/fleet"
	"nsfr/internal/cli"
	"nsfr/internal/config"
	"nsfr/internal/lab/scenario"
	"nsfr/internal/lab/topology"
	"nsfr/internal/platform/yamlfile"
)

// visitExamples calls check for each example of the README and of docs/, and fails the test for each error.
// check also reports whether the example is one that it checks.
func visitExamples(t *testing.T, check func(Example) (bool, error)) {
	paths, _ := filepath.Glob("../../docs/*.md") // The pattern is valid.
	checkedCount := 0
	for _, path := range append(paths, "../../README.md") {
		examples, err := ReadExamples(path)
		if err != nil {
			t.Fatal(err)
		}
		for _, example := range examples {
			isChecked, err := check(example)
			if err != nil {
				t.Errorf("%s:%d: %v", strings.TrimPrefix(path, "../../"), example.LineNumber, err)
			}
			if isChecked {
				checkedCount++
			}
		}
	}
	t.Logf("checked %d examples", checkedCount)
	if checkedCount == 0 {
		t.Error("checkedCount = 0, expected the manual's examples")
	}
}

var (
	// invocationPattern matches the program nsfr, unless it is the value of a flag, and captures its arguments.
	invocationPattern = regexp.MustCompile(`(?:^|[('] ?|(?:^| )[^- ]\S* +)(?:\S*/)?nsfr +([^;&>)]*)`)
	quotationPattern  = regexp.MustCompile(`([^-]. )('[^']*'|"[^"]*")`)
	flagPattern       = regexp.MustCompile(`^\[?(--?)([a-z][\w-]*)`)
	subcommandPattern = regexp.MustCompile(`^[a-z][a-z-]*(\\?\|[a-z][a-z-]*)*$`)
)

var getRootCommand = sync.OnceValue(func() *cobra.Command {
	root := cli.NewRootCommand()
	root.InitDefaultCompletionCmd()
	root.InitDefaultHelpCmd()
	return root
})

// findSubcommand returns nil unless name is a subcommand of parent, an alias of one, or the abbreviation of exactly one.
func findSubcommand(parent *cobra.Command, name string) *cobra.Command {
	var abbreviated []*cobra.Command
	for _, command := range parent.Commands() {
		if command.Name() == name || command.HasAlias(name) {
			return command
		} else if strings.HasPrefix(command.Name(), name) {
			abbreviated = append(abbreviated, command)
		}
	}
	if len(abbreviated) != 1 {
		return nil
	}
	return abbreviated[0]
}

// hasFlag also searches the subcommands, because a page may give a flag for a group or for a placeholder such as COMMAND.
func hasFlag(command *cobra.Command, dashes, name string) bool {
	command.InitDefaultHelpFlag()
	command.InitDefaultVersionFlag()
	command.InheritedFlags() // It adds them to Flags.
	flag := command.Flags().Lookup(name)
	if dashes == "-" {
		flag = command.Flags().ShorthandLookup(name[:1])
	}
	return flag != nil || slices.ContainsFunc(command.Commands(), func(child *cobra.Command) bool { return hasFlag(child, dashes, name) })
}

// checkArguments requires that the subcommands and flags in arguments exist. It ignores placeholders and values.
func checkArguments(command *cobra.Command, arguments []string) error {
	for len(arguments) > 0 && command.HasSubCommands() && subcommandPattern.MatchString(arguments[0]) {
		parent := command
		for name := range strings.SplitSeq(strings.ReplaceAll(arguments[0], `\`, ""), "|") {
			if command = findSubcommand(parent, name); command == nil && !strings.Contains(parent.Use, " ") {
				return fmt.Errorf("%q has no subcommand %q", parent.CommandPath(), name)
			}
		}
		if arguments = arguments[1:]; command == nil { // The word is an argument.
			command = parent
			break
		}
	}
	for _, argument := range arguments {
		match := flagPattern.FindStringSubmatch(argument)
		if match != nil && !hasFlag(command, match[1], match[2]) {
			return fmt.Errorf("%q has no flag %s%s", command.CommandPath(), match[1], match[2])
		}
	}
	return nil
}

func splitArguments(text string) []string {
	return strings.Fields(quotationPattern.ReplaceAllString(text, "${1}VALUE"))
}

// checkCommands checks each invocation of nsfr in example. Inline code may omit the program's name, or be only flags.
func checkCommands(example Example) (isChecked bool, err error) {
	root := getRootCommand()
	text, _, _ := strings.Cut(example.Text, "# ")
	first, _, hasArguments := strings.Cut(text, " ")
	isCommandName := slices.ContainsFunc(root.Commands(), func(command *cobra.Command) bool { return command.Name() == first })
	switch {
	case example.Kind == Block:
		return false, nil
	case example.Kind == Span && (isCommandName && hasArguments || strings.HasPrefix(text, "--")):
		// The text around it may imply a group, as "bench" for "switchover --kills 20".
		arguments := splitArguments(text)
		isImplied := slices.ContainsFunc(root.Commands(), func(group *cobra.Command) bool {
			return findSubcommand(group, first) != nil && checkArguments(group, arguments) == nil
		})
		if isImplied {
			return true, nil
		}
		return true, checkArguments(root, arguments)
	}
	for part := range strings.SplitSeq(text, " | ") {
		for _, match := range invocationPattern.FindAllStringSubmatch(part, -1) {
			isChecked, err = true, errors.Join(err, checkArguments(root, splitArguments(match[1])))
		}
	}
	return isChecked, err
}

func TestCommandsAndFlagsExist(t *testing.T) { visitExamples(t, checkCommands) }

var (
	// digestPattern matches an abbreviated SHA-256 digest.
	digestPattern = regexp.MustCompile(`\b([0-9a-f]{8})\.\.\.`)
	topKeyPattern = regexp.MustCompile(`(?m)^(\w+:|- )`)
)

// checkYAML parses a YAML block as the kind of file that its top-level keys imply. A part of a router's config has only
// its fields and values checked, because it may refer to policies and ports that it does not define.
func checkYAML(t *testing.T, example Example) (bool, error) {
	if example.Language != "yaml" {
		return false, nil
	}
	text := digestPattern.ReplaceAllString(example.Text, strings.Repeat("${1}", 8))
	directory := t.TempDir()
	path := filepath.Join(directory, "example.yaml")
	err := errors.Join(os.WriteFile(path, []byte(text), 0o600), os.CopyFS(filepath.Join(directory, "irr"), os.DirFS("../../examples/irr")))
	if err != nil {
		t.Fatal(err)
	}
	keys := topKeyPattern.FindAllString(text, -1)
	switch {
	case slices.Contains(keys, "- "):
		_, err = yamlfile.Load(path, new([]scenario.Step))
	case slices.Contains(keys, "steps:"):
		_, err = scenario.Load(path)
	case slices.Contains(keys, "token_file:"):
		if _, err = fleet.LoadInventory(path, "", ""); errors.Is(err, fs.ErrNotExist) { // The example names the reader's files.
			err = nil
		}
	case slices.Contains(keys, "routers:"):
		_, err = topology.Load(path)
	case slices.Contains(keys, "as:") && slices.Contains(keys, "router_id:"):
		_, _, err = config.Load(path)
	default:
		err = checkConfigChange(path)
	}
	return true, err
}

func checkConfigChange(path string) error {
	file, err := config.ReadFile(path)
	if err != nil {
		return err
	}
	merge, err := config.Merge([]byte("as: 64500\n"), path, file.Text)
	if err == nil {
		_, err = yamlfile.Decode(path, merge.Text, new(config.Router))
	}
	return err
}

func TestYAMLExamplesParse(t *testing.T) {
	visitExamples(t, func(example Example) (bool, error) { return checkYAML(t, example) })
}

func TestWrongExamplesAreReported(t *testing.T) {
	for markdown, expected := range map[string]string{
		"`nsfr show bgp overview`":                                 `no subcommand "overview"`,
		"| `config diff FILE [--marge]` |":                         "no flag --marge",
		"`--no-such-flag`":                                         "no flag --no-such-flag",
		"`nsfr upgrade FILE --card 1`":                             "no flag --card",
		"```sh\nsudo bin/nsfr switchover \\\n --card 1\n```":       "no flag --card",
		"```console\n$ x=$(nsfr show processors | wc -l)\n```":     `no subcommand "processors"`,
		"```sh\nunshare sh -c 'ip a && exec nsfr router -z'\n```":  "no flag -z",
		"```yaml\nneighbors: [{address: 192.0.2.2, asn: 1}]\n```":  "asn",
		"```yaml\nbgp: {grace_period: 120}\n```":                   "grace_period",
		"```yaml\nas: 1\nrouter_id: 1.1.1.1\nroutes: [{}]\n```":    "prefix",
		"```yaml\ntoken_file: a\nrouters: [{nome: r1}]\n```":       "nome",
		"```yaml\nrouters: [{name: edge, neighbours: []}]\n```":    "neighbours",
		"1. Step\n   ```yaml\n   - {slep: 1s}\n   ```\n2. `other`": "slep",
	} {
		example := ParseExamples(markdown)[0]
		_, commandError := checkCommands(example)
		_, yamlError := checkYAML(t, example)
		if err := errors.Join(commandError, yamlError); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("the error for %q is %v, expected one with %q", markdown, err, expected)
		}
	}
}

func TestMatchOutput(t *testing.T) {
	shown := []string{"...", "Peer  Up/Down   Flaps", "a     00:00:04  0", "", "0% loss, time 20ms ..."}
	for output, expected := range map[string]bool{
		"x\ny\nPeer Up/Down Flaps\na 01:02:03 0\n0% loss, time 1.5s more\n": true,
		"Peer Up/Down Flaps\na 01:02:03 1\n0% loss, time 1.5s more\n":       false,
		"Peer Up/Down Flaps\na 01:02:03 0\n10% loss, time 1.5s more\n":      false,
		"Peer Up/Down Flaps\na 01:02:03 0\n0% loss, time 1.5s more\nx\n":    false,
		"": false,
	} {
		if isMatch := MatchOutput(shown, output); isMatch != expected {
			t.Errorf("MatchOutput(%q, %q) = %t, expected %t", shown, output, isMatch, expected)
		}
	}
}
