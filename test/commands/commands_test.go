//go:build endtoend

// Package commands runs the scripts in testdata against real routers.
//
// Each script gets its own loopback subnet, and copies of the example configs
// and of testdata/*.yaml that are moved into that subnet.
package commands

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/rogpeppe/go-internal/testscript"
	"golang.org/x/sys/unix"

	"nsfr/internal/api"
	"nsfr/internal/chassis/fabric"
	"nsfr/internal/cli"
	"nsfr/internal/platform/crashreport"
	"nsfr/internal/platform/release"
	"nsfr/internal/supervisor"
)

const (
	waitTimeout  = 40 * time.Second
	pollInterval = 50 * time.Millisecond
	// subnetCount covers 127.3 to 127.31. Labs use 127.2 and 127.32 upward.
	subnetCount = 29 * 256
)

var (
	firstSubnetIndex = rand.N(subnetCount)
	scriptCount      atomic.Int64
)

func TestMain(m *testing.M) {
	testscript.Main(m, map[string]func(){"nsfr": runCommand})
}

// runCommand lets a copy of this executable that ends with "fails as a SUBCOMMAND" pass every check of an upgrade, and then fail.
func runCommand() {
	if len(os.Args) > 1 && hasSuffix(release.OwnPath, "fails as a "+os.Args[1]+"\n") {
		_ = crashreport.Start() // The script checks the report.
		panic("fails as a " + os.Args[1])
	}
	os.Exit(cli.Execute())
}

func hasSuffix(path, suffix string) bool {
	file, err := os.Open(path)
	if err != nil {
		return false
	}
	defer file.Close()
	_, _ = file.Seek(-int64(len(suffix)), io.SeekEnd) // The content then differs.
	content, _ := io.ReadAll(file)
	return string(content) == suffix
}

func TestScripts(t *testing.T) {
	testscript.Run(t, testscript.Params{
		Dir:   "testdata",
		Setup: setUpScript,
		Cmds: map[string]func(*testscript.TestScript, bool, []string){
			"wait_for_output": waitForOutput,
			"send_signal":     sendSignal,
			"replace_text":    replaceText,
			"capture":         captureOutput,
			"copy_release":    copyRelease,
		},
	})
}

func setUpScript(environment *testscript.Env) error {
	environment.Defer(func() { killProcesses(environment.WorkDir) })
	subnetIndex := (firstSubnetIndex + int(scriptCount.Add(1))) % subnetCount
	subnet := fmt.Sprintf("127.%d.%d.", 3+subnetIndex/256, subnetIndex%256)
	for _, path := range []string{"../../examples/router.yaml", "../../examples/neighbor.yaml", "testdata/edge.yaml", "testdata/transit.yaml"} {
		text, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		text = []byte(strings.ReplaceAll(string(text), "127.0.0.", subnet))
		if err := os.WriteFile(filepath.Join(environment.WorkDir, filepath.Base(path)), text, 0o600); err != nil {
			return err
		}
	}
	return nil
}

// killProcesses ends the processes that a failed script left without a supervisor.
func killProcesses(workDirectory string) {
	directories, _ := filepath.Glob(filepath.Join(workDirectory, "state", "*", "*")) // The pattern is valid.
	for _, directory := range directories {
		if pid, isRunning := supervisor.FindProcess(directory); isRunning {
			_ = syscall.Kill(pid, syscall.SIGKILL) // It may have exited meanwhile.
		}
	}
}

func waitUntil(script *testscript.TestScript, description string, condition func() bool) {
	for deadline := time.Now().Add(waitTimeout); !condition(); time.Sleep(pollInterval) {
		if time.Now().After(deadline) {
			script.Fatalf("timeout waiting for %s", description)
		}
	}
}

// waitForOutput implements "wait_for_output PATTERN COMMAND...".
func waitForOutput(script *testscript.TestScript, _ bool, arguments []string) {
	pattern := regexp.MustCompile("(?m)" + arguments[0])
	waitUntil(script, arguments[0], func() bool {
		_ = script.Exec(arguments[1], arguments[2:]...) // The pattern may describe an error.
		return pattern.MatchString(script.ReadFile("stdout") + script.ReadFile("stderr"))
	})
}

// sendSignal implements "send_signal SIGNAL STATE_DIRECTORY...". After SIGKILL
// it waits until the process has exited.
func sendSignal(script *testscript.TestScript, _ bool, arguments []string) {
	signal := unix.SignalNum(arguments[0])
	for _, directory := range arguments[1:] {
		directory = resolveProcessDirectory(script, script.MkAbs(directory))
		pid, isRunning := supervisor.FindProcess(directory)
		if !isRunning {
			script.Fatalf("no process runs in %s", directory)
		}
		script.Check(syscall.Kill(pid, signal))
		waitUntil(script, "the exit of "+directory, func() bool {
			currentPID, _ := supervisor.FindProcess(directory)
			return signal != syscall.SIGKILL || currentPID != pid
		})
	}
}

// resolveProcessDirectory replaces a last element "active" with the active processor.
func resolveProcessDirectory(script *testscript.TestScript, directory string) string {
	routerDirectory, name := filepath.Split(directory)
	if name != "active" {
		return directory
	}
	client, err := api.OpenClient(routerDirectory)
	script.Check(err)
	defer client.Close()
	active, err := client.FindActive(context.Background())
	script.Check(err)
	return supervisor.GetProcessDirectory(routerDirectory, active.Epoch.Holder())
}

// copyRelease implements "copy_release VERSION", which copies the config file and
// the state that the release wrote. The repository holds no credentials.
func copyRelease(script *testscript.TestScript, _ bool, arguments []string) {
	script.Check(os.CopyFS(script.MkAbs("."), os.DirFS(filepath.Join("testdata", "releases", arguments[0]))))
	credentials, err := fabric.GenerateCredentials()
	script.Check(err)
	script.Check(credentials.Save(script.MkAbs("state/released")))
}

// captureOutput implements "capture VARIABLE PATTERN", for the first group of a match in the last standard output.
func captureOutput(script *testscript.TestScript, _ bool, arguments []string) {
	match := regexp.MustCompile("(?m)" + arguments[1]).FindStringSubmatch(script.ReadFile("stdout"))
	if match == nil {
		script.Fatalf("the output does not match %q", arguments[1])
	}
	script.Setenv(arguments[0], match[1])
}

// replaceText implements "replace_text FILE OLD NEW", for every occurrence.
func replaceText(script *testscript.TestScript, _ bool, arguments []string) {
	text := script.ReadFile(arguments[0])
	if !strings.Contains(text, arguments[1]) {
		script.Fatalf("%s does not contain %q", arguments[0], arguments[1])
	}
	script.Check(os.WriteFile(script.MkAbs(arguments[0]), []byte(strings.ReplaceAll(text, arguments[1], arguments[2])), 0o600))
}
