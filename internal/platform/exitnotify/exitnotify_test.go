package exitnotify

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"runtime"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

const (
	childVariable   = "EXITNOTIFY_TEST_CHILD"
	childMemorySize = 256 << 20
)

// TestMain is also the child: it prints its ID, and keeps the runtime busy until it is killed.
func TestMain(m *testing.M) {
	if os.Getenv(childVariable) == "" {
		os.Exit(m.Run())
	}
	memory, err := unix.Mmap(-1, 0, childMemorySize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	address := fmt.Sprintf("@exitnotify-test/%d", os.Getpid())
	listener, listenErr := net.Listen("unix", address)
	if err = errors.Join(err, listenErr, Start()); err != nil {
		panic(err)
	}
	listener.Close()
	if _, err := net.Listen("unix", address); err != nil {
		panic(fmt.Errorf("the notifier holds a socket that was open at Start: %w", err))
	}
	_ = unix.Madvise(memory, unix.MADV_NOHUGEPAGE) // It fails only without huge pages.
	for offset := 0; offset < len(memory); offset += os.Getpagesize() {
		memory[offset] = 1
	}
	fmt.Println(GetID())
	for {
		runtime.GC()
		time.Sleep(time.Millisecond)
	}
}

func TestExitIsNoticedBeforeTheDescriptorsClose(t *testing.T) {
	child := exec.CommandContext(t.Context(), os.Args[0])
	child.Env, child.Stderr = append(os.Environ(), childVariable+"=1"), os.Stderr
	output, err := child.StdoutPipe()
	if err = errors.Join(err, child.Start()); err != nil {
		t.Fatal(err)
	}
	defer func() { _ = child.Wait() }() // It is killed.
	defer func() { _ = child.Process.Kill() }()
	var id ID
	if _, err := fmt.Fscanln(output, &id); err != nil {
		t.Fatal(err)
	}
	for range 20 {
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Millisecond)
		_ = Wait(ctx, id, func() { t.Error("a running process was reported as exited") }) // The dial may time out.
		cancel()
	}

	noticeTime := make(chan time.Time, 1)
	time.AfterFunc(200*time.Millisecond, func() { _ = child.Process.Kill() })
	if err := Wait(t.Context(), id, func() { noticeTime <- time.Now() }); err != nil {
		t.Fatal(err)
	}
	if _, err := io.ReadAll(output); err != nil {
		t.Fatal(err)
	}
	if lead := time.Since(<-noticeTime); lead < time.Millisecond {
		t.Errorf("the notice came %s before the end of the output, expected the time to free %d bytes", lead, childMemorySize)
	}
	if err := Wait(t.Context(), id, func() { t.Error("an absent process was reported as exited") }); err == nil {
		t.Error("Wait for an absent process returned no error")
	}
}
