package testutil

import (
	"os"
	"os/exec"
	"regexp"
	"strings"
	"syscall"
	"testing"
)

// namespaceVariable holds the name of the test that a process runs in its own namespaces.
const namespaceVariable = "NSFR_TEST_IN_NAMESPACE"

// RunInNetworkNamespace runs body in a child process that is root in new user and
// network namespaces, with only a loopback interface. t must be a top-level test,
// and is skipped where the host lacks iproute2 or forbids such namespaces.
func RunInNetworkNamespace(t *testing.T, body func()) {
	t.Helper()
	if os.Getenv(namespaceVariable) == t.Name() {
		RunIP(t, "link set lo up")
		body()
		return
	}
	t.Parallel()
	newCommand := func(name string, arguments ...string) *exec.Cmd {
		command := exec.CommandContext(t.Context(), name, arguments...)
		command.Env = append(os.Environ(), namespaceVariable+"="+t.Name())
		command.SysProcAttr = &syscall.SysProcAttr{
			Cloneflags:  syscall.CLONE_NEWUSER | syscall.CLONE_NEWNET,
			UidMappings: []syscall.SysProcIDMap{{HostID: os.Getuid(), Size: 1}},
			GidMappings: []syscall.SysProcIDMap{{HostID: os.Getgid(), Size: 1}},
		}
		return command
	}
	if err := newCommand("ip", "link", "add", "type", "veth").Run(); err != nil {
		t.Skipf("cannot create a veth pair in a new network namespace: %v", err)
	}
	output, err := newCommand(os.Args[0], "-test.v", "-test.run=^"+regexp.QuoteMeta(t.Name())+"$").CombinedOutput()
	if err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	if strings.Contains(string(output), "--- SKIP") {
		t.Skipf("%s", output)
	}
}

// RunIP runs commands of iproute2, such as "link set lo up".
func RunIP(t *testing.T, commands ...string) {
	t.Helper()
	command := exec.Command("ip", "-batch", "-")
	command.Stdin = strings.NewReader(strings.Join(commands, "\n"))
	if output, err := command.CombinedOutput(); err != nil {
		t.Fatalf("ip %q: %v\n%s", commands, err, output)
	}
}
