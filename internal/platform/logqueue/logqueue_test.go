package logqueue

import (
	"fmt"
	"io"
	"strings"
	"testing"
	"time"
)

func TestBlockedDestinationLosesCountedLinesOnly(t *testing.T) {
	const lineCount, lineSize = 3000, 1000
	reader, destination := io.Pipe()
	initialCount := GetDroppedLineCount()
	var writer *Writer
	writer = NewWriter(destination, func(count uint64) { fmt.Fprintln(writer, "dropped", count) })
	for index := range lineCount {
		fmt.Fprintf(writer, "%0*d\n", lineSize-1, index)
	}
	writer.Flush(time.Millisecond)
	go func() {
		writer.Flush(time.Minute)
		destination.Close()
	}()
	content, err := io.ReadAll(reader)
	droppedCount, writtenCount := GetDroppedLineCount()-initialCount, strings.Count(string(content), "\n")-1
	if err != nil || droppedCount == 0 || writtenCount+int(droppedCount) != lineCount || !strings.HasSuffix(string(content), fmt.Sprintln("dropped", droppedCount)) {
		t.Errorf("%d of %d lines were written and %d dropped, with error %v", writtenCount, lineCount, droppedCount, err)
	}

	fmt.Fprintln(writer, "after the close")
	if writer.Flush(time.Minute); GetDroppedLineCount()-initialCount != droppedCount+1 {
		t.Error("a line whose write failed was not counted")
	}
}

// limitedBuffer fails like a full disk once it holds capacity bytes.
type limitedBuffer struct {
	content  []byte
	capacity int
}

func (b *limitedBuffer) Write(data []byte) (count int, err error) {
	if count = min(len(data), b.capacity-len(b.content)); count < len(data) {
		err = io.ErrShortWrite
	}
	b.content = append(b.content, data[:count]...)
	return count, err
}

func TestPartlyWrittenLineIsCompleted(t *testing.T) {
	destination := new(limitedBuffer)
	writer := NewWriter(destination, func(uint64) {})
	for index, capacity := range []int{3, 4, 100} {
		destination.capacity = capacity
		fmt.Fprintln(writer, "line", index)
		writer.Flush(time.Minute)
	}
	if expected := "line 0\nline 2\n"; string(destination.content) != expected {
		t.Errorf("the log is %q, expected %q", destination.content, expected)
	}
}
