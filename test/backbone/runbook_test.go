//go:build interop

package backbone

import (
	"fmt"
	"maps"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"nsfr/internal/lab/backbonedemo"
	"nsfr/test/manual"
	"nsfr/test/testbed"
)

// runbook runs the commands of a page of the manual on a management host.
type runbook struct {
	*testbed.Namespace
	// hasRun is keyed by the page's command lines.
	hasRun map[string]bool
}

// openRunbook saves each YAML block of the page under the name in its first line. The test fails unless it runs every command.
func openRunbook(host *testbed.Namespace, pagePath string) *runbook {
	r := &runbook{Namespace: host, hasRun: map[string]bool{}}
	examples, err := manual.ReadExamples(pagePath)
	testbed.RequireNoError(r.T, err)
	for _, example := range examples {
		if example.FileName != "" {
			r.WriteFile(example.FileName, example.Text)
		} else if example.Kind == manual.Command {
			r.hasRun[example.Text] = false
		}
	}
	r.T.Cleanup(func() {
		for line, hasRun := range r.hasRun {
			if !hasRun && !r.T.Failed() {
				r.T.Errorf("the test has not run this command of %s: %s", pagePath, line)
			}
		}
	})
	return r
}

// findCommand returns the only command line of the page that contains part.
func (r *runbook) findCommand(part string) string {
	r.T.Helper()
	lines := slices.DeleteFunc(slices.Collect(maps.Keys(r.hasRun)), func(line string) bool { return !strings.Contains(line, part) })
	if len(lines) != 1 {
		r.T.Fatalf("the commands %q contain %q, expected one", lines, part)
	}
	r.hasRun[lines[0]] = true
	return lines[0]
}

// runShell returns both outputs of a command line.
func (r *runbook) runShell(line string) (string, error) {
	command := r.NewCommand("sh", "-c", "exec 2>&1; "+line)
	command.Dir = r.Directory
	command.Env = []string{"NSFR_INVENTORY=routers.yaml", "PATH=" + filepath.Dir(testbed.BinaryPath) + ":" + os.Getenv("PATH")}
	return testbed.RunCommand(command)
}

// runCommand runs the page's command that contains part once. It must succeed and print each expected text.
func (r *runbook) runCommand(part string, expected ...string) string {
	r.T.Helper()
	output, err := r.runShell(r.findCommand(part))
	testbed.RequireNoError(r.T, err)
	requireTexts(r.T, output, expected, nil)
	return output
}

// waitForCommand repeats the page's command that contains part until it prints each expected text, and then requires its success.
func (r *runbook) waitForCommand(part string, expected ...string) string {
	r.T.Helper()
	line := r.findCommand(part)
	waitForOutput(r.T, func() (string, error) { return r.runShell(line) }, expected...)
	return r.runCommand(part, expected...)
}

func requireTexts(t *testing.T, output string, expected, forbidden []string) {
	t.Helper()
	isPresent := func(text string) bool { return strings.Contains(output, text) }
	if slices.ContainsFunc(forbidden, isPresent) || slices.ContainsFunc(expected, func(text string) bool { return !isPresent(text) }) {
		t.Fatalf("expected all of %q and none of %q in:\n%s", expected, forbidden, output)
	}
}

// managedBackbone is the network of `nsfr demo --backbone`, and a switch that joins its routers to a management host.
type managedBackbone struct {
	*runbook
	routers map[string]*testbed.Router
	// hosts is keyed by the number of the edge router.
	hosts map[int]*testbed.Namespace
}

// startManagedBackbone gives each router a management endpoint with the token of alice, and writes the inventory.
func startManagedBackbone(t *testing.T, pagePath string) *managedBackbone {
	b := &managedBackbone{
		runbook: openRunbook(testbed.NewNamespace(t, "office"), pagePath),
		routers: map[string]*testbed.Router{}, hosts: map[int]*testbed.Namespace{},
	}
	bridge, plan := testbed.NewSwitch(t), backbonedemo.NewPlan(netip.MustParseAddrPort("127.0.0.1:17700"))
	b.AttachToSwitch("office", bridge)
	b.AddAddresses("office", "10.200.0.5/24")
	access, err := b.runShell("nsfr token create alice --role admin --token-file alice.token 2>/dev/null")
	testbed.RequireNoError(t, err)
	names, namespaces := []string{"edge1", "edge2", "edge3", "core1", "core2"}, map[string]*testbed.Namespace{}
	for index, name := range names {
		namespaces[name] = testbed.NewNamespace(t, name)
		namespaces[name].AttachToSwitch(name, bridge)
		namespaces[name].AddAddresses(name, fmt.Sprintf("10.200.0.%d/24", 11+index))
		if number := index + 1; strings.HasPrefix(name, "edge") {
			b.hosts[number] = testbed.NewNamespace(t, fmt.Sprint("host", number))
			testbed.Connect("lan", b.hosts[number], namespaces[name])
			configureHost(b.hosts[number], "lan", number)
		}
	}
	for device, ends := range plan.Links {
		testbed.Connect(device, namespaces[ends[0]], namespaces[ends[1]])
	}
	inventory := "token_file: alice.token\nrouters:\n"
	for index, name := range names {
		configText := fmt.Sprintf("%s%s  listen: 10.200.0.%d:17800\n", plan.Configs[name], access, 11+index)
		b.routers[name] = testbed.StartRouter(namespaces[name], configText)
		inventory += fmt.Sprintf("  - {name: %s, host: 10.200.0.%d, ca_file: %[1]s.pem}\n", name, 11+index)
	}
	b.WriteFile("routers.yaml", inventory)
	for name, router := range b.routers {
		router.WaitUntilReady()
		b.Run("cp", router.GetPath("state/certificate.pem"), b.GetPath(name+".pem"))
	}
	for _, host := range b.hosts {
		host.WaitForPing(slices.Concat(getHostAddresses(1), getHostAddresses(2), getHostAddresses(3))...)
	}
	return b
}
