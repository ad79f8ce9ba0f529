package supervisor

import (
	"errors"
	"io"
	"os"
	"path/filepath"

	"github.com/DeRuina/timberjack"
	"golang.org/x/sys/unix"
)

const (
	maximumLogMebibytes = 10
	retainedLogCount    = 3
)

func openLogFile(directory string) (*os.File, error) {
	return os.OpenFile(filepath.Join(directory, LogFileName), os.O_WRONLY|os.O_CREATE|os.O_APPEND, fileMode)
}

// NewLogWriter returns the destination of the log of the process that owns
// directory. That is standardError, with rotation if it is the log file there.
// The process rotates its own log, because it outlives the supervisor.
func NewLogWriter(directory string, standardError *os.File) io.Writer {
	path := filepath.Join(directory, LogFileName)
	if !isFileAt(standardError, path) {
		return standardError
	}
	return rotatingLog{path, standardError}
}

// rotatingLog writes to standardError, which it keeps at path, so that the trace of a
// crash ends the current file.
type rotatingLog struct {
	path          string
	standardError *os.File
}

// Write appends all of line or none of it.
func (l rotatingLog) Write(line []byte) (int, error) {
	size, err := l.followPath()
	if err == nil && size+int64(len(line)) > maximumLogMebibytes<<20 {
		rotator := timberjack.Logger{Filename: l.path, MaxBackups: retainedLogCount, FileMode: fileMode}
		if err = errors.Join(rotator.Rotate(), rotator.Close()); err == nil {
			size, err = l.followPath()
		}
	}
	if err != nil {
		return 0, err
	}
	count, err := l.standardError.Write(line)
	if err != nil && count > 0 && l.standardError.Truncate(size) == nil {
		count = 0
	}
	return count, err
}

// followPath reopens standardError if its file was renamed or removed, and returns its size.
func (l rotatingLog) followPath() (size int64, err error) {
	if !isFileAt(l.standardError, l.path) {
		current, err := openLogFile(filepath.Dir(l.path))
		if err != nil {
			return 0, err
		}
		defer current.Close()
		if err := unix.Dup3(int(current.Fd()), int(l.standardError.Fd()), 0); err != nil {
			return 0, err
		}
	}
	info, err := l.standardError.Stat()
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}

func isFileAt(file *os.File, path string) bool {
	opened, openedError := file.Stat()
	named, namedError := os.Stat(path)
	return openedError == nil && namedError == nil && os.SameFile(opened, named)
}
