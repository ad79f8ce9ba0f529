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
	isPublished := table.Acquire().sockets[0] == socket // The read section stops Close after its change of the table.
	var closing sync.WaitGroup
	closing.Go(responder.Close)
	for ; isPublished; time.Sleep(time.Millisecond) {
		isPublished = table.Acquire().sockets[0] == socket
		table.Release()
	}
	if err := loop.Watch(socket); err != nil {
		t.Errorf("Watch of the removed socket returned %v, expected that the loop no longer watches it", err)
	}
	table.Release()
	closing.Wait()
}
