//go:build blackbox

package router

import (
	"context"
	"maps"
	"math/rand/v2"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// repeatSessions makes the speaker connect, and close its session after up to 300 ms, until ctx ends.
// It leaves the speaker connecting, and returns the number of sessions and of those that the router has closed.
func (s *speaker) repeatSessions(ctx context.Context, random *rand.Rand) (sessionCount, resetCount int) {
	defer s.setOffline(false)
	for ctx.Err() == nil {
		disconnectCount := s.countDisconnects()
		hasEnded := func() bool { return s.countDisconnects() > disconnectCount }
		s.setOffline(false)
		for ctx.Err() == nil && !s.isEstablished() && !hasEnded() {
			time.Sleep(time.Millisecond)
		}
		time.Sleep(time.Duration(random.Int64N(int64(300 * time.Millisecond))))
		sessionCount++
		if hasEnded() {
			resetCount++
		} else if ctx.Err() == nil {
			s.disconnectSession()
			pollCondition(defaultTimeout, hasEnded)
		}
	}
	return sessionCount, resetCount
}

// No neighbor notices a crash at a random time with a loaded standby, while 16 neighbors start
// sessions and send and receive their tables. Half of them have graceful restart, and so resend stale routes.
func TestCrashesWhileSessionsStart(t *testing.T) {
	const feedSize, tableSize, subjectCount = 2000, 100, 16
	seed, crashCount := uint64(getIntegerSetting("SEED", 1)), getIntegerSetting("CRASH_COUNT", 20)
	r := newSerialRouter(t)
	r.setGracePeriod(120 * time.Second)
	feed := r.addSpeaker(64501, speakerOptions{noGracefulRestart: true})
	observer := r.addSpeaker(64502, speakerOptions{noGracefulRestart: true})
	feed.announcePrefixes(generatePrefixes(0, feedSize)...)
	var subjects []*speaker
	for index := range subjectCount {
		subject := r.addSpeaker(uint32(64510+index), speakerOptions{noGracefulRestart: index%2 == 0, isOffline: true})
		subject.announcePrefixes(generatePrefixes(feedSize+index*tableSize, tableSize)...)
		subjects = append(subjects, subject)
	}
	r.startRouter()
	waitForValue(t, "the observer's route count", observer.countRoutes, feedSize)

	ctx, stopSessions := context.WithCancel(t.Context())
	var sessions sync.WaitGroup
	var sessionCount, resetCount atomic.Int64
	for index, subject := range subjects {
		sessions.Go(func() {
			started, reset := subject.repeatSessions(ctx, rand.New(rand.NewPCG(seed, uint64(index+1))))
			sessionCount.Add(int64(started))
			resetCount.Add(int64(reset))
		})
	}
	random, previous := rand.New(rand.NewPCG(seed, 0)), redundancyStatus{}
	for range crashCount {
		r.waitForTakeover(previous)
		previous = r.getRedundancy()
		time.Sleep(time.Duration(random.Int64N(int64(200 * time.Millisecond))))
		r.killProcesses(processorNames[previous.Slot])
	}
	r.waitForTakeover(previous)
	stopSessions()
	sessions.Wait()

	t.Logf("%d crashes during %d sessions", crashCount, sessionCount.Load())
	assertEqual(t, "the number of sessions that the router closed", resetCount.Load(), 0)
	waitForValue(t, "the observer's route count", observer.countRoutes, feedSize+subjectCount*tableSize)
	for _, subject := range subjects {
		waitForValue(t, "a subject's route count", subject.countNonStaleRoutes, feedSize+(subjectCount-1)*tableSize)
		waitForValue(t, "a subject's route count with stale ones", subject.countRoutes, feedSize+(subjectCount-1)*tableSize)
	}
	// Only the subjects without graceful restart may lose routes.
	deletionTimes := readState(observer, func(state *speakerState) map[netip.Prefix]time.Time { return maps.Clone(state.deletionTimes) })
	for index, prefix := range generatePrefixes(0, feedSize+subjectCount*tableSize) {
		if _, isDeleted := deletionTimes[prefix]; isDeleted && (index < feedSize || (index-feedSize)/tableSize%2 == 1) {
			t.Fatalf("%s was withdrawn from the observer", prefix)
		}
	}
	feed.requireFirstSession()
	observer.requireFirstSession()
}
