package liveness_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"nsfr/internal/chassis/fabric"
	"nsfr/internal/chassis/fabric/fabrictest"
	"nsfr/internal/chassis/liveness"
	"nsfr/internal/platform/fastpath"
	"nsfr/internal/testutil"
)

const silenceTimeout = 30 * time.Millisecond

// startResponder returns a responder with two threads, the standby's prober, and a function that runs one thread.
func startResponder(t *testing.T) (liveness.Responder, *liveness.Prober, func(index int) (stop func())) {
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
	responder, threads := liveness.NewThreadResponder(0, loops)
	t.Cleanup(responder.Close)
	endpoints[0].Handle(fabric.ServiceLiveness, responder.Serve)
	prober, err := liveness.Dial(t.Context(), endpoints[1], 0)
	requireNoError(err)
	t.Cleanup(prober.Close)
	return responder, prober, func(index int) func() {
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
		_, prober, runThread := startResponder(t)
		sendProbe := func() bool {
			isAnswered, err := prober.Probe(t.Context(), silenceTimeout)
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

func TestBeatsFollowTheSilenceTimeout(t *testing.T) {
	responder, prober, runThread := startResponder(t)
	runThread(0)
	waitForBeat := func() bool {
		hasArrived, err := prober.WaitForBeat(silenceTimeout)
		if err != nil {
			t.Fatal(err)
		}
		return hasArrived
	}
	if waitForBeat() {
		t.Error("a beat arrived before SetBeat")
	}
	responder.SetBeat(silenceTimeout)
	for range 3 {
		testutil.WaitUntil(t, "a beat arrives", waitForBeat)
	}
	responder.SetBeat(0)
	missingCount := 0
	testutil.WaitUntil(t, "three beats in a row are missing", func() bool {
		missingCount++
		if waitForBeat() {
			missingCount = 0
		}
		return missingCount == 3
	})
}
