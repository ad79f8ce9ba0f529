package liveness_test

import (
	"context"
	"errors"
	"io"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"nsfr/internal/chassis/fabric"
	"nsfr/internal/chassis/fabric/fabrictest"
	"nsfr/internal/chassis/liveness"
	"nsfr/internal/platform/fastpath"
	"nsfr/internal/platform/tcp"
	"nsfr/internal/testutil"
)

const silenceTimeout = 30 * time.Millisecond

// startResponder returns a responder with two threads, a socket to its service, and a function that runs one thread.
func startResponder(t *testing.T, service fabric.Service) (liveness.Responder, tcp.Conn, func(index int) (stop func())) {
	requireNoError := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	chassis, credentials := fabrictest.NewChassis(t, 1)
	var endpoints []*fabric.Endpoint
	var loops []*fastpath.Loop
	for member := range fabric.Member(2) {
		endpoint, err := fabric.Listen(chassis, member, credentials)
		requireNoError(err)
		loop, err := fastpath.NewLoop()
		requireNoError(err)
		t.Cleanup(func() { _, _ = endpoint.Close(), loop.Close() })
		endpoints, loops = append(endpoints, endpoint), append(loops, loop)
	}
	responder, threads := liveness.NewThreadResponder(loops)
	t.Cleanup(responder.Close)
	endpoints[0].Handle(fabric.ServiceLiveness, responder.ServeProbes)
	endpoints[0].Handle(fabric.ServiceBeats, responder.ServeBeats)
	socket, err := liveness.Dial(t.Context(), endpoints[1], 0, service)
	requireNoError(err)
	t.Cleanup(func() { socket.Close() })
	return responder, socket, func(index int) func() {
		ctx, cancel := context.WithCancel(context.Background())
		var group sync.WaitGroup
		group.Go(func() { _ = loops[index].RunDetached(ctx, threads[index], 0, threads[index].SetID) })
		stop := func() {
			cancel()
			group.Wait()
		}
		t.Cleanup(stop)
		return stop
	}
}

func TestAnyThreadAnswersAProbe(t *testing.T) {
	for index := range 2 {
		_, socket, runThread := startResponder(t, fabric.ServiceLiveness)
		sendProbe := func() bool {
			isAnswered, err := liveness.Probe(t.Context(), socket, silenceTimeout)
			if err != nil {
				t.Fatal(err)
			}
			return isAnswered
		}
		if sendProbe() {
			t.Error("a probe was answered before any thread ran")
		}
		stop := runThread(index)
		testutil.WaitUntil(t, "a probe is answered", sendProbe)
		stop()
		if sendProbe() {
			t.Errorf("a probe was answered after thread %d had stopped", index)
		}
	}
}

func TestStandbyReportsLateBeats(t *testing.T) {
	active, socket, runActiveThread := startResponder(t, fabric.ServiceBeats)
	standby, _, runStandbyThread := startResponder(t, fabric.ServiceBeats)
	runStandbyThread(0)
	active.SetBeat(silenceTimeout)
	stop := runActiveThread(0)
	testutil.WaitUntil(t, "the first beat is sent", func() bool { return tcp.GetQueueSize(socket, unix.SIOCINQ) > 0 })
	stop()
	var lateCount atomic.Int64
	result := make(chan error, 1)
	go func() {
		result <- standby.WatchBeats(t.Context(), socket, func(isLate bool) {
			if isLate {
				lateCount.Add(1)
			}
		})
	}()
	testutil.WaitUntil(t, "the report of a late beat repeats", func() bool { return lateCount.Load() > 2 })
	active.(*liveness.ThreadResponder).Close()
	if err := <-result; !errors.Is(err, io.EOF) {
		t.Errorf("WatchBeats returned %v after the active processor had closed its socket", err)
	}
}
