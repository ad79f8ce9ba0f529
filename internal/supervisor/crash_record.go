package supervisor

import (
	"os"
	"os/exec"
	"strconv"

	"golang.org/x/sys/unix"
)

// A crash record is a file in memory that outlives the processors, so that
// each can tell its successors what it was doing when it died.
const (
	crashRecordName = "nsfr-crash-record"
	// crashRecordVariable holds its descriptor.
	crashRecordVariable = "NSFR_CRASH_RECORD_DESCRIPTOR"
)

func createCrashRecord() (*os.File, error) {
	descriptor, err := unix.MemfdCreate(crashRecordName, unix.MFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("memfd_create", err)
	}
	return os.NewFile(uintptr(descriptor), crashRecordName), nil
}

// passCrashRecord lets the process of command inherit the record of c.
func (c *child) passCrashRecord(command *exec.Cmd) error {
	record, err := c.getCrashRecord()
	if err != nil {
		return err
	}
	command.ExtraFiles = append(command.ExtraFiles, record)
	command.Env = append(command.Environ(), crashRecordVariable+"="+strconv.Itoa(unix.Stderr+len(command.ExtraFiles)),
		externalKillVariable+"="+strconv.FormatBool(c.exit.isExternal))
	return nil
}

// OpenCrashRecord returns the record that this processor has inherited, or nil if no
// supervisor has started it. Call it once.
func OpenCrashRecord() *os.File {
	if descriptor, err := strconv.Atoi(os.Getenv(crashRecordVariable)); err == nil {
		return os.NewFile(uintptr(descriptor), crashRecordName)
	}
	return nil
}
