//go:build interop

package manual

import (
	"bufio"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"nsfr/test/testbed"
)

const (
	// statusMarker precedes the exit status of each command in the shell's output.
	statusMarker = "exit status of the command: "
	pollInterval = 200 * time.Millisecond
	// buildArguments are those of the command "go" on the pages.
	buildArguments = "build -o bin/nsfr ./cmd/nsfr"
	// unprivilegedID is that of the user nobody and its group.
	unprivilegedID = 65534
)

// queryPattern matches the commands that change nothing, and that a reader repeats until the network has converged.
var queryPattern = regexp.MustCompile(`^(on \S+ )?((bin/)?nsfr show |ping |vtysh -c 'show |ip neighbor show )`)

// shell is one bash session, as a reader has it. A command may start another shell, which then reads the following commands.
type shell struct {
	t      *testing.T
	input  io.Writer
	output *os.File
	reader *bufio.Reader
}

var buildOnce = sync.OnceValues(func() ([]byte, error) {
	directory, err := os.MkdirTemp("", "nsfr-manual-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(directory)
	path := filepath.Join(directory, "nsfr")
	if _, err := testbed.RunCommand(exec.Command("go", "build", "-o", path, "nsfr/cmd/nsfr")); err != nil {
		return nil, err
	}
	return os.ReadFile(path)
})

// newIsolatedCommand runs script without root, in namespaces that have only loopback and whose processes end with it.
func newIsolatedCommand(script string) *exec.Cmd {
	command := exec.Command("unshare", "--map-root-user", "--net", "--pid", "--mount-proc", "--kill-child",
		"bash", "-c", "ip link set lo up && "+script)
	command.Dir, command.Env = "/", []string{"PATH=/usr/bin:/bin:/usr/sbin:/sbin"}
	if os.Geteuid() == 0 {
		command.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: unprivilegedID, Gid: unprivilegedID}}
	}
	return command
}

// openShell starts a shell in a directory that has the repository's examples and bin/nsfr. It skips the test if the
// system has no user namespaces or lacks one of requiredPrograms.
func openShell(t *testing.T, requiredPrograms ...string) *shell {
	t.Parallel()
	for _, program := range requiredPrograms {
		if _, err := exec.LookPath(program); err != nil {
			t.Skipf("the test needs %s: %v", program, err)
		}
	}
	if _, err := testbed.RunCommand(newIsolatedCommand("true")); err != nil {
		t.Skipf("the test needs unprivileged user namespaces: %v", err)
	}
	executable, err := buildOnce()
	testbed.RequireNoError(t, err)
	directory, err := os.MkdirTemp("", "nsfr-manual-") // Other users cannot enter the parent of t.TempDir.
	testbed.RequireNoError(t, err)
	t.Cleanup(func() { testbed.RequireNoError(t, os.RemoveAll(directory)) })
	testbed.RequireNoError(t, os.CopyFS(filepath.Join(directory, "examples"), os.DirFS("../../examples")))
	testbed.RequireNoError(t, os.RemoveAll(filepath.Join(directory, "examples/state")))
	testbed.RequireNoError(t, os.WriteFile(filepath.Join(directory, "built"), executable, 0o644))
	_, err = testbed.RunCommand(exec.Command("chmod", "-R", "a+rwX", directory))
	testbed.RequireNoError(t, err)

	command := newIsolatedCommand("exec bash")
	command.Dir, command.Env = directory, append(command.Env, "TMPDIR="+directory)
	input, err := command.StdinPipe()
	testbed.RequireNoError(t, err)
	output, outputWriter, err := os.Pipe()
	testbed.RequireNoError(t, err)
	defer outputWriter.Close()
	command.Stdout, command.Stderr = outputWriter, outputWriter
	testbed.RequireNoError(t, command.Start())
	s := &shell{t: t, input: input, output: output, reader: bufio.NewReader(output)}
	t.Cleanup(func() {
		if t.Failed() {
			logs, _ := exec.Command("find", directory, "-name", "*log", "-exec", "tail", "-v", "-n", "25", "{}", "+").Output()
			t.Logf("logs:\n%s", logs)
		}
		// The end of the input ends each shell, and with it every process of its PID namespace.
		timer := time.AfterFunc(testbed.HangTimeout, func() { _ = command.Process.Kill() })
		defer timer.Stop()
		_, _, _ = input.Close(), command.Wait(), output.Close() // The exit status is that of the last command.
	})
	s.run(fmt.Sprintf(`go() { [ "$*" = %q ] && install -D built bin/nsfr; }`, buildArguments))
	return s
}

// tryCommand returns both outputs of a command line, and whether its exit status is 0.
func (s *shell) tryCommand(line string) (output string, isSuccess bool) {
	s.t.Helper()
	_, err := fmt.Fprintf(s.input, "%s\necho %s$?\n", line, statusMarker)
	testbed.RequireNoError(s.t, err)
	testbed.RequireNoError(s.t, s.output.SetReadDeadline(time.Now().Add(2*testbed.HangTimeout)))
	for {
		text, err := s.reader.ReadString('\n')
		if err != nil {
			s.t.Fatalf("%s: %v, after the output:\n%s", line, err, output+text)
		}
		text, status, isLast := strings.Cut(text, statusMarker)
		output += text
		if isLast {
			return output, status == "0\n"
		}
	}
}

// requireOutput runs a command line, which must succeed with an output that satisfies isExpected. It repeats a query until then.
func (s *shell) requireOutput(line, expectation string, isExpected func(output string) bool) {
	s.t.Helper()
	for deadline := time.Now().Add(testbed.HangTimeout); ; time.Sleep(pollInterval) {
		output, isSuccess := s.tryCommand(line)
		if isSuccess && isExpected(output) {
			s.t.Logf("$ %s\n%s", line, output)
			return
		}
		if !queryPattern.MatchString(line) || time.Now().After(deadline) {
			s.t.Fatalf("$ %s\n%s(success: %t), expected success and:\n%s", line, output, isSuccess, expectation)
		}
	}
}

// run requires that the output of a command line contains each expected text, in which "..." and spacing are as for MatchOutput.
func (s *shell) run(line string, expected ...string) {
	s.t.Helper()
	s.requireOutput(line, strings.Join(expected, "\n"), func(output string) bool {
		for _, text := range expected {
			if !MatchOutput([]string{"...", "..." + text + "...", "..."}, output) {
				return false
			}
		}
		return true
	})
}

// page follows a page of the manual from its top. The test fails unless it reaches the page's end.
type page struct {
	*shell
	path     string
	examples []Example
	// nextIndex is that of the first example that has not been followed.
	nextIndex int
}

// openPage takes a path from the repository's root.
func (s *shell) openPage(path string) *page {
	examples, err := ReadExamples(filepath.Join("../..", path))
	testbed.RequireNoError(s.t, err)
	p := &page{shell: s, path: path, examples: examples}
	s.t.Cleanup(func() {
		for _, example := range p.examples[p.nextIndex:] {
			if (example.Kind == Command || example.FileName != "") && !s.t.Failed() {
				s.t.Errorf("%s:%d: the test has not followed this example: %s", path, example.LineNumber, example.Text)
			}
		}
	})
	return p
}

// findExample returns the index of the next command or file that contains text.
func (p *page) findExample(text string) int {
	p.t.Helper()
	for index, example := range p.examples[p.nextIndex:] {
		if example.Kind != Span && strings.Contains(example.Text, text) {
			return p.nextIndex + index
		}
	}
	p.t.Fatalf("%s has no further example that contains %q", p.path, text)
	return 0
}

// skip is followUntil, and omits that example.
func (p *page) skip(text string) {
	p.t.Helper()
	p.followUntil(text)
	p.nextIndex++
}

// followUntil saves the files and runs the commands that precede the next one that contains text.
func (p *page) followUntil(text string) { p.t.Helper(); p.followTo(p.findExample(text)) }

// followThrough is followUntil, and includes that example.
func (p *page) followThrough(text string) { p.t.Helper(); p.followTo(p.findExample(text) + 1) }

func (p *page) followToEnd() { p.t.Helper(); p.followTo(len(p.examples)) }

func (p *page) followTo(endIndex int) {
	p.t.Helper()
	for ; p.nextIndex < endIndex; p.nextIndex++ {
		switch example := p.examples[p.nextIndex]; {
		case example.FileName != "":
			p.saveFile(example.FileName, example.Text)
		case example.Kind == Command:
			expectation := fmt.Sprintf("%s\n(%s:%d)", strings.Join(example.Output, "\n"), p.path, example.LineNumber)
			p.requireOutput(example.Text, expectation, func(output string) bool { return MatchOutput(example.Output, output) })
		}
	}
}

func (s *shell) saveFile(name, content string) {
	s.t.Helper()
	s.run(fmt.Sprintf("cat > %s <<'END_OF_FILE'\n%s\nEND_OF_FILE", name, strings.TrimSuffix(content, "\n")))
}

// quote returns text, and fails the test unless the page has it as a command or as inline code.
func (p *page) quote(text string) string {
	p.t.Helper()
	for _, example := range p.examples {
		if example.Text == text {
			return text
		}
	}
	p.t.Fatalf("%s does not show %q", p.path, text)
	return ""
}
