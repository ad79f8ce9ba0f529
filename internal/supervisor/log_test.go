package supervisor

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"nsfr/internal/testutil"
)

func TestLogIsBoundedAndEndsWithTheCrash(t *testing.T) {
	directory := t.TempDir()
	standardError, err := openLogFile(directory)
	if err != nil {
		t.Fatal(err)
	}
	defer standardError.Close()
	writer, mebibyte := NewLogWriter(directory, standardError), make([]byte, 1<<20)
	for range (retainedLogCount+1)*maximumLogMebibytes + 1 {
		if _, err := writer.Write(mebibyte); err != nil {
			t.Fatal(err)
		}
	}
	if _, err := standardError.WriteString("panic"); err != nil {
		t.Fatal(err)
	}
	if current, err := os.ReadFile(filepath.Join(directory, LogFileName)); !bytes.Equal(current, append(mebibyte, "panic"...)) {
		t.Errorf("the log has %d bytes (error %v), expected the last write and the crash", len(current), err)
	}
	testutil.WaitUntil(t, "the oldest log is deleted", func() bool {
		files, _ := os.ReadDir(directory)
		return len(files) == retainedLogCount+1
	})
}

func TestLogContinuesAfterItsFileIsRemovedOrTruncated(t *testing.T) {
	path := filepath.Join(t.TempDir(), LogFileName)
	standardError, err := openLogFile(filepath.Dir(path))
	if err != nil {
		t.Fatal(err)
	}
	defer standardError.Close()
	writer := NewLogWriter(filepath.Dir(path), standardError)
	for _, clearLog := range []func(string) error{func(path string) error { return os.Truncate(path, 0) }, os.Remove} {
		for range maximumLogMebibytes + 1 {
			_, _ = writer.Write(make([]byte, 1<<20)) // A failure shows in the last write too.
		}
		if err := clearLog(path); err != nil {
			t.Fatal(err)
		}
		_, err := writer.Write([]byte("line"))
		if content, _ := os.ReadFile(path); err != nil || string(content) != "line" {
			t.Errorf("the log has %d bytes (error %v), expected only the last line", len(content), err)
		}
	}
}
