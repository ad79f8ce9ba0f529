package supervisor

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"nsfr/internal/chassis/fabric"
	"nsfr/internal/testutil"
)

// cancelingLog calls cancel for every line.
type cancelingLog struct {
	strings.Builder
	cancel context.CancelFunc
}

func (l *cancelingLog) Write(line []byte) (int, error) {
	l.cancel()
	return l.Builder.Write(line)
}

// A signal to the process group ends the cards while the supervisor waits for the processors.
func TestCardThatExitsDuringShutdownIsNotRespawned(t *testing.T) {
	ctx, stopRouter := context.WithCancel(t.Context())
	cardContext, stopCards := context.WithTimeout(t.Context(), 10*time.Second)
	defer stopCards()
	log := &cancelingLog{cancel: stopRouter}
	options := Options{Executable: "/bin/true", StateDirectory: t.TempDir(), Logger: slog.New(slog.NewTextHandler(log, nil))}

	newChild(options, StartupFiles{}, fabric.CardMember(0)).supervise(ctx, cardContext)

	if text := log.String(); strings.Count(text, "\n") != 1 || !strings.Contains(text, "process started") {
		t.Errorf("log is %q, expected one start and no warning", text)
	}
}

// startScript supervises a shell script as member until the test ends.
func startScript(t *testing.T, stateDirectory string, member fabric.Member, script string) (countStarts func() int) {
	t.Helper()
	executable, startsPath := filepath.Join(t.TempDir(), "script"), filepath.Join(t.TempDir(), "starts")
	forkMutex.Lock() // A concurrent fork would keep the file open for writing.
	err := os.WriteFile(executable, []byte("#!/bin/sh\necho >> "+startsPath+"\n"+script), 0o700)
	if forkMutex.Unlock(); err != nil {
		t.Fatal(err)
	}
	child := newChild(Options{Executable: executable, StateDirectory: stateDirectory, Logger: slog.New(slog.DiscardHandler)}, StartupFiles{}, member)
	child.stuckTimeout = time.Second
	var group sync.WaitGroup
	group.Go(func() { child.supervise(t.Context(), t.Context()) })
	t.Cleanup(func() { waitWithTimeout(&group, time.Second) })
	return func() int {
		content, _ := os.ReadFile(startsPath)
		return len(content)
	}
}

func TestEachProcessStartsWhateverTheLogFilesDo(t *testing.T) {
	t.Parallel()
	directory, hung, unwritable := t.TempDir(), fabric.CardMember(0), fabric.CardMember(1)
	// Opening a FIFO blocks, as on a disk that hangs.
	fifoPath := filepath.Join(GetProcessDirectory(directory, hung), LogFileName)
	err := errors.Join(os.MkdirAll(filepath.Dir(fifoPath), directoryMode), syscall.Mkfifo(fifoPath, fileMode),
		os.MkdirAll(filepath.Join(GetProcessDirectory(directory, unwritable), LogFileName), directoryMode))
	if err != nil {
		t.Fatal(err)
	}
	startScript(t, directory, hung, "exit")
	countStarts := startScript(t, directory, unwritable, "exit")
	testutil.WaitUntil(t, "the process has started three times", func() bool { return countStarts() >= 3 })
	if reader, err := os.OpenFile(fifoPath, os.O_RDONLY|syscall.O_NONBLOCK, 0); err == nil {
		t.Cleanup(func() { reader.Close() })
	}
}

func TestOnlyAnExecutableWithACommonProtocolReplacesTheKeptOne(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "nsfr")
	child := newChild(Options{Executable: path, Logger: slog.New(slog.DiscardHandler)}, StartupFiles{}, fabric.CardMember(0))
	for _, step := range []struct{ installed, expected string }{
		{`{"fabric_protocol": 4, "version": "first"}`, "first"},
		{`{"fabric_protocol": 5, "version": "incompatible"}`, "first"},
		{`{"fabric_protocol": 4, "version": "second"}`, "second"},
		{"no report", "second"},
		{"", "second"},
		{`{"oldest_fabric_protocol": 4, "fabric_protocol": 5, "version": "third"}`, "third"},
		{`{"oldest_fabric_protocol": 5, "fabric_protocol": 6, "version": "fourth"}`, "third"},
	} {
		os.Remove(path)
		if step.installed != "" {
			forkMutex.Lock()
			err := os.WriteFile(path, []byte("#!/bin/sh\necho '"+step.installed+"'"), 0o700)
			forkMutex.Unlock()
			if err != nil {
				t.Fatal(err)
			}
		}
		selected, selectionErr := child.selectExecutable()
		forkMutex.Lock()
		output, err := exec.Command(selected).Output()
		forkMutex.Unlock()
		if selectionErr != nil || !strings.Contains(string(output), step.expected) {
			t.Errorf("with %q installed, the output is %q (%v, %v), expected %q", step.installed, output, selectionErr, err, step.expected)
		}
	}
}

func TestStoppedProcessIsReplaced(t *testing.T) {
	t.Parallel()
	countStarts := startScript(t, t.TempDir(), fabric.CardMember(0), "kill -STOP $$")
	testutil.WaitUntil(t, "the stopped process is replaced", func() bool { return countStarts() == 2 })
}

func TestCrashRecordOutlivesAProcessor(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	copyPath := filepath.Join(directory, "copy")
	startScript(t, directory, fabric.ProcessorMember(0), "record=/dev/fd/$"+crashRecordVariable+"; printf x >> $record; cat $record > "+copyPath)
	testutil.WaitUntil(t, "a process has read what its predecessor wrote", func() bool {
		content, _ := os.ReadFile(copyPath)
		return len(content) >= 2
	})
}

func TestProcessorLearnsWhetherItsPredecessorWasKilledFromOutside(t *testing.T) {
	t.Parallel()
	for exit, expected := range map[string]string{"kill -KILL $$": "true", "kill -STOP $$": "true", "exit 2": "false", "exec sleep 60": "false"} {
		t.Run(exit, func(t *testing.T) {
			t.Parallel()
			directory := t.TempDir()
			path := filepath.Join(t.TempDir(), "values")
			startScript(t, directory, fabric.ProcessorMember(0), "echo $"+externalKillVariable+" >> '"+path+"'; "+exit)
			var values []string
			testutil.WaitUntil(t, "the process has started twice", func() bool {
				content, _ := os.ReadFile(path)
				values = strings.Fields(string(content))
				return len(values) >= 2
			})
			if values[0] != "false" || values[1] != expected {
				t.Errorf("the values of %s are %v, expected false and %s", externalKillVariable, values[:2], expected)
			}
		})
	}
}

func TestProcessWithoutHeartbeatsIsKeptWhileItsAPIAnswers(t *testing.T) {
	t.Parallel()
	server := httptest.NewTLSServer(http.NotFoundHandler())
	defer server.Close()
	command := exec.Command("sleep", "4")
	forkMutex.Lock()
	err := command.Start()
	if forkMutex.Unlock(); err != nil {
		t.Fatal(err)
	}
	process, err := openProcess(command.Process.Pid)
	if err != nil {
		t.Fatal(err)
	}
	defer process.close()
	var files StartupFiles
	files.Chassis.API = netip.MustParseAddrPort(server.Listener.Addr().String())
	child := newChild(Options{StateDirectory: t.TempDir(), Logger: slog.New(slog.DiscardHandler)}, files, fabric.ProcessorMember(0))
	child.stuckTimeout = time.Second
	child.monitor(t.Context(), process)
	if err := command.Wait(); err != nil {
		t.Errorf("the process ended with %v, expected no kill", err)
	}
}
