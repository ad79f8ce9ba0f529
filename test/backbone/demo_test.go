//go:build interop

package backbone

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"nsfr/test/testbed"
)

// TestDemoNeedsNoRootAndLeavesNothingBehind is not parallel, because the demo judges the length of an outage.
func TestDemoNeedsNoRootAndLeavesNothingBehind(t *testing.T) {
	directory, err := os.MkdirTemp("", "nsfr-demo-")
	testbed.RequireNoError(t, err)
	t.Cleanup(func() { testbed.RequireNoError(t, os.RemoveAll(directory)) })
	testbed.RequireNoError(t, os.Chmod(directory, 0o777))
	newCommand := func(program string, arguments ...string) *exec.Cmd {
		const nobody = 65534
		command := exec.Command(program, arguments...)
		command.Dir, command.SysProcAttr = directory, &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: nobody, Gid: nobody}}
		return command
	}
	log, err := os.Create(filepath.Join(t.TempDir(), "demo.log"))
	testbed.RequireNoError(t, err)
	defer log.Close()
	testbed.PrintLogOnFailure(t, log.Name())

	// The environment has no PATH, so the demo finds no other program.
	demo := newCommand(testbed.BinaryPath, "demo", "--backbone", "--keep-running")
	demo.Env, demo.Stdout, demo.Stderr, demo.SysProcAttr.Setpgid = []string{"TMPDIR=" + directory}, log, log, true
	testbed.RequireNoError(t, demo.Start())
	interrupt := func() error {
		testbed.RequireNoError(t, syscall.Kill(-demo.Process.Pid, syscall.SIGINT)) // As Ctrl-C does.
		return demo.Wait()
	}
	t.Cleanup(func() {
		if demo.ProcessState == nil {
			t.Log("result of the demo:", interrupt())
		}
	})
	var output string
	for _, expected := range []string{"Step 1 of", "Step 4 of", "keeps running"} {
		testbed.WaitUntil(t, "the demo prints "+expected, func() bool {
			text, err := os.ReadFile(log.Name())
			testbed.RequireNoError(t, err)
			output = string(text)
			return strings.Contains(output, expected)
		})
	}
	t.Log(output)
	if rows := regexp.MustCompile(`(?m)^Kill .*?  +[1-9]\d+ +0 +- .* 0 +0 +held$`).FindAllString(output, -1); len(rows) != 4 {
		t.Errorf("%d takeovers had traffic and changed nothing, expected 4", len(rows))
	}
	if rows := regexp.MustCompile(`(?m)^(Cut|Restore) .* 0 +1 +2 +held$`).FindAllString(output, -1); len(rows) != 2 {
		t.Errorf("%d link changes affected only one adjacency and two LSPs, expected 2", len(rows))
	}

	script := filepath.Join(regexp.MustCompile(`cd '(.*)'`).FindStringSubmatch(output)[1], "run")
	for commandLine, expected := range map[string]string{
		"host1 ping -n -c 1 -W 30 10.3.0.10":                     "ttl=61",
		"host1 traceroute -n -q 1 -N 1 -w 10,0,0 2001:db8:3::10": " 4  2001:db8:3::10",
		"edge1 nsfr show isis routes":                            "10.255.0.3/32",
		"core1 nsfr show bgp summary":                            "10.255.0.102",
	} {
		text, err := testbed.RunCommand(newCommand(script, strings.Fields(commandLine)...))
		if err != nil || !strings.Contains(text, expected) {
			t.Errorf("%s printed %q (error: %v), expected %q", commandLine, text, err, expected)
		}
	}

	if pids := findProcessesInDirectory(t, directory); len(pids) < 25 {
		t.Errorf("found the processes %v, expected five for each router", pids)
	}
	testbed.RequireNoError(t, interrupt())
	entries, err := os.ReadDir(directory)
	testbed.RequireNoError(t, err)
	if pids := findProcessesInDirectory(t, directory); len(entries)+len(pids) > 0 {
		t.Errorf("the demo has left the files %v and the processes %v", entries, pids)
	}
}

// findProcessesInDirectory returns the processes whose command line names a path in directory.
func findProcessesInDirectory(t *testing.T, directory string) (pids []string) {
	paths, err := filepath.Glob("/proc/[0-9]*/cmdline")
	testbed.RequireNoError(t, err)
	for _, path := range paths {
		commandLine, _ := os.ReadFile(path) // The process may have exited.
		if strings.Contains(string(commandLine), directory+"/") {
			pids = append(pids, filepath.Base(filepath.Dir(path)))
		}
	}
	return pids
}
