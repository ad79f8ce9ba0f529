package bench

import (
	"context"
	"net/netip"
	"slices"
	"time"

	"nsfr/internal/lab/emulator"
)

// RunEmulators measures how fast the speakers are without a router. Each
// exchanges tables with a second speaker on the emulators' CPUs, which is twice
// the work that they do in a recovery.
func RunEmulators(ctx context.Context, options Options) (*Result, error) {
	const runCount = 5
	result, err := options.newResult("emulators")
	if err != nil {
		return nil, err
	}
	result.Daemon, result.CPUs.Router = "a second set of speakers", result.CPUs.Emulators
	neighbors, err := startStandaloneNeighbors(result, 1)
	if err != nil {
		return nil, err
	}
	defer neighbors.close()
	for _, speaker := range slices.Clone(neighbors.speakers) {
		config := speaker.GetConfig()
		feed := config.Feed.Spec
		config.PeerAS, feed.AS = feed.AS, config.PeerAS
		config.Feed, config.RouterID = neighbors.universe.NewFeed(feed), neighbors.router.Config.RouterID
		config.Local, config.Remote = netip.AddrPortFrom(config.Local.Addr(), 0), config.Local
		config.ConnectRetryInterval = time.Millisecond
		counterpart, err := emulator.Start(config)
		if err != nil {
			return nil, err
		}
		neighbors.speakers = append(neighbors.speakers, counterpart)
	}
	ctx, cancel := context.WithTimeout(ctx, options.Timeout)
	defer cancel()
	if err := waitForSessions(ctx, neighbors.speakers, time.Time{}); err != nil {
		return nil, err
	}
	originals := neighbors.speakers[:options.NeighborCount]
	for range runCount {
		prepareSpeakers(neighbors.speakers)
		traffic, cpuSeconds, start := getSpeakerTotals(originals), getOwnCPUSeconds(), time.Now()
		for _, counterpart := range neighbors.speakers[options.NeighborCount:] {
			counterpart.Restart(0)
		}
		if err := waitForSessions(ctx, neighbors.speakers, start); err != nil {
			return nil, err
		}
		run := Figures{{"exchange_seconds", time.Since(start).Seconds()}, {"both_sides_cpu_seconds", getOwnCPUSeconds() - cpuSeconds}}
		result.addRun(append(run, getSpeakerTotals(originals).getTrafficSince(traffic)...))
	}
	return result, nil
}
