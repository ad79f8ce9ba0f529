package crashreport

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"runtime/pprof"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"nsfr/internal/platform/buildinfo"
)

const (
	outputName = "nsfr-crash-output"
	// outputVariable holds the descriptor of an inherited Output.
	outputVariable = "NSFR_CRASH_OUTPUT_DESCRIPTOR"
	// supervisorOutputName is the Output of the supervisor, which has no parent to keep one in memory.
	supervisorOutputName = "supervisor-output"
	maximumOutputSize    = 128 << 10
	// notePrefix begins a line of an Output that holds a note. Every other line belongs to the stack.
	notePrefix = "nsfr-note "
)

// note is what a process says about itself. Each line sets some of the fields.
type note struct {
	PID       int       `json:"pid,omitzero"`
	Version   string    `json:"version,omitzero"`
	StartedAt time.Time `json:"started_at,omitzero"`
	Stall     string    `json:"stall,omitzero"`
	Error     string    `json:"error,omitzero"`
	HasExited bool      `json:"has_exited,omitzero"`
}

// Output receives the last words of one process. A nil Output is an empty one.
type Output struct {
	file *os.File
}

// AttachOutput returns a new Output, which the process of command inherits.
func AttachOutput(command *exec.Cmd) (*Output, error) {
	descriptor, err := unix.MemfdCreate(outputName, unix.MFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("memfd_create", err)
	}
	output := &Output{os.NewFile(uintptr(descriptor), outputName)}
	command.ExtraFiles = append(command.ExtraFiles, output.file)
	command.Env = append(command.Environ(), outputVariable+"="+strconv.Itoa(unix.Stderr+len(command.ExtraFiles)))
	return output, nil
}

// FindOutput returns the Output of a process that an earlier supervisor has started, or nil.
func FindOutput(pid int) *Output {
	paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", pid)) // The pattern is valid.
	for _, path := range paths {
		if target, _ := os.Readlink(path); !strings.HasPrefix(target, "/memfd:"+outputName) {
			continue
		}
		if file, err := os.Open(path); err == nil {
			return &Output{file}
		}
	}
	return nil
}

// Close frees the Output, once its process has exited too.
func (o *Output) Close() {
	if o != nil {
		o.file.Close()
	}
}

func (o *Output) read() (notes note, stack string) {
	if o == nil {
		return notes, ""
	}
	content, _ := io.ReadAll(io.NewSectionReader(o.file, 0, maximumOutputSize)) // A part is better than nothing.
	var builder strings.Builder
	for line := range strings.Lines(string(content)) {
		encoded, isNote := strings.CutPrefix(line, notePrefix)
		if !isNote || json.Unmarshal([]byte(encoded), &notes) != nil {
			builder.WriteString(line)
		}
	}
	if len(content) == maximumOutputSize {
		builder.WriteString("\n[The log has the rest.]")
	}
	return notes, strings.TrimSpace(builder.String())
}

// ownOutput is nil unless this process has an Output. It is set before any goroutine can stall.
var ownOutput *os.File

// Start directs the fatal errors of this process to its inherited Output too, if it has one.
func Start() error {
	descriptor, err := strconv.Atoi(os.Getenv(outputVariable))
	if err != nil {
		return nil //nolint:nilerr // No supervisor has started this process.
	}
	return useOutput(os.NewFile(uintptr(descriptor), outputName))
}

func useOutput(file *os.File) error {
	ownOutput = file
	writeNote(note{PID: os.Getpid(), Version: buildinfo.GetVersion(), StartedAt: time.Now()})
	return debug.SetCrashOutput(file, debug.CrashOptions{})
}

func writeNote(content note) {
	if encoded, err := json.Marshal(content); err == nil && ownOutput != nil {
		fmt.Fprintf(ownOutput, "%s%s\n", notePrefix, encoded)
	}
}

// RecordStall precedes the exit of this process because of stuck work.
func RecordStall(reason error) {
	writeNote(note{Stall: reason.Error()})
	if ownOutput != nil {
		_ = pprof.Lookup("goroutine").WriteTo(ownOutput, 1) // The note suffices for a report.
	}
}

// RecordExit precedes the exit of this process with the result err. It must not be deferred, since a panic would run it.
func RecordExit(err error) {
	if err != nil {
		writeNote(note{Error: err.Error()})
	} else {
		writeNote(note{HasExited: true})
	}
}

// StartSupervisor is Start for the supervisor of routerDirectory, which has locked it. It first saves the
// report of a predecessor that has not called RecordExit.
func StartSupervisor(routerDirectory string) error {
	path := filepath.Join(routerDirectory, supervisorOutputName)
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_APPEND, 0o600)
	if errors.Is(err, fs.ErrPermission) || errors.Is(err, unix.EROFS) {
		return nil // No report could be saved either.
	} else if err != nil {
		return err
	}
	report, hasCrashed := Explain(Exit{Process: "supervisor", Time: time.Now()}, &Output{file})
	if hasCrashed && report.PID != 0 {
		if info, err := file.Stat(); err == nil && report.Stack != "" {
			report.Time = info.ModTime()
		}
		report.Effect = &Effect{Summary: "none: routing does not depend on the supervisor"}
		err = report.Save(routerDirectory)
	}
	return errors.Join(err, file.Truncate(0), useOutput(file))
}
