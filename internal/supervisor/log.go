package supervisor

import (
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
	return rotatingLog{&timberjack.Logger{Filename: path, MaxSize: maximumLogMebibytes, MaxBackups: retainedLogCount, FileMode: fileMode}, standardError}
}

type rotatingLog struct {
	rotator       *timberjack.Logger
	standardError *os.File
}

// Write makes standardError follow a rotation, so that the trace of a crash ends
// the current file.
func (l rotatingLog) Write(line []byte) (int, error) {
	count, err := l.rotator.Write(line)
	if err != nil || isFileAt(l.standardError, l.rotator.Filename) {
		return count, err
	}
	current, err := openLogFile(filepath.Dir(l.rotator.Filename))
	if err != nil {
		return count, err
	}
	defer current.Close()
	return count, unix.Dup3(int(current.Fd()), int(l.standardError.Fd()), 0)
}

func isFileAt(file *os.File, path string) bool {
	opened, openedError := file.Stat()
	named, namedError := os.Stat(path)
	return openedError == nil && namedError == nil && os.SameFile(opened, named)
}
