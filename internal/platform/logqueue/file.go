package logqueue

import (
	"bufio"
	"io"
	"os"
	"path/filepath"
)

// FileName is that of the log in the directory of a process.
const FileName = "log"

// tailSize bounds the result of CopyTail.
const tailSize = 4 << 20

// CopyTail writes the last whole lines of the log file in directory.
func CopyTail(writer io.Writer, directory string) error {
	file, err := os.Open(filepath.Join(directory, FileName))
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	start := max(0, info.Size()-tailSize)
	reader := bufio.NewReader(io.NewSectionReader(file, start, info.Size()-start))
	if start > 0 {
		_, _ = reader.ReadBytes('\n') // The copy repeats an error.
	}
	_, err = io.Copy(writer, reader)
	return err
}
