package liveness

import (
	"errors"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"nsfr/internal/platform/fastpath"
)

// The goroutine that replaces a socket may lose its CPU at any point, while the real-time thread runs on.
func TestThreadWatchesNoSocketThatItsTableLacks(t *testing.T) {
	loop, err := fastpath.NewLoop()
	if err != nil {
		t.Fatal(err)
	}
	defer loop.Close()
	responder, threads := NewThreadResponder([]*fastpath.Loop{loop})
	socket, err := unix.Eventfd(1, unix.EFD_CLOEXEC)
	if err = errors.Join(err, loop.Watch(socket)); err != nil {
		t.Fatal(err)
	}
	responder.replaceSocket(0, socket)

	table := &threads[0].table
	table.Acquire() // The read section stops Close just after its change of the table.
	var closing sync.WaitGroup
	closing.Go(responder.Close)
	for deadline := time.Now().Add(10 * time.Second); loop.Watch(socket) != nil; time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Error("the loop still watches the removed socket after 10 s")
			break
		}
	}
	table.Release()
	closing.Wait()
}
