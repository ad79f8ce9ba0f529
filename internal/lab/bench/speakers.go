package bench

import (
	"context"
	"fmt"
	"math"
	"net/netip"
	"runtime"
	"slices"
	"sync"
	"syscall"
	"time"

	"nsfr/internal/lab/emulator"
	"nsfr/internal/lab/topology"
	"nsfr/internal/lab/workload"
	"nsfr/internal/platform/scheduling"
	"nsfr/internal/platform/wait"
	"nsfr/internal/wire/route"
)

const (
	speakerPollInterval = 5 * time.Millisecond
	writeTimeout        = 20 * time.Millisecond
	// standaloneNetwork is the second octet of the addresses of speakers outside a lab. They use ephemeral ports.
	standaloneNetwork = 31
)

// prepareSpeakers encodes the next table transfers, and collects the garbage
// that would otherwise be collected during the measurement.
func prepareSpeakers(speakers []*emulator.Speaker) {
	var group sync.WaitGroup
	for _, speaker := range speakers {
		group.Go(speaker.Prepare)
	}
	group.Wait()
	runtime.GC()
}

// speakerTotals combines the status of several speakers: the latest times and the summed counters.
type speakerTotals struct {
	establishedAt, tableSentAt, endOfRIBReceivedAt, lastUpdateAt time.Time
	sentBytes, receivedBytes, updateCount, announcedCount        int64
	withdrawnCount                                               int64
	backlogCount                                                 int
}

func getSpeakerStatuses(speakers []*emulator.Speaker) []emulator.Status {
	statuses := make([]emulator.Status, len(speakers))
	for index, speaker := range speakers {
		statuses[index] = speaker.GetStatus()
	}
	return statuses
}

func getSpeakerTotals(speakers []*emulator.Speaker) speakerTotals {
	return sumSpeakerStatuses(getSpeakerStatuses(speakers))
}

func sumSpeakerStatuses(statuses []emulator.Status) (totals speakerTotals) {
	for _, status := range statuses {
		totals.establishedAt = getLatest(totals.establishedAt, status.EstablishedAt)
		totals.tableSentAt = getLatest(totals.tableSentAt, status.TableSentAt)
		totals.endOfRIBReceivedAt = getLatest(totals.endOfRIBReceivedAt, status.EndOfRIBReceivedAt)
		totals.lastUpdateAt = getLatest(totals.lastUpdateAt, status.LastUpdateAt)
		totals.backlogCount += status.BacklogCount
		totals.sentBytes += status.SentBytes
		totals.receivedBytes += status.ReceivedBytes
		totals.updateCount += status.UpdateCount
		totals.withdrawnCount += status.WithdrawnCount
		totals.announcedCount += status.AnnouncedCount
	}
	return totals
}

// getTrafficSince returns the BGP traffic since before, named from the router's side.
func (s speakerTotals) getTrafficSince(before speakerTotals) Figures {
	return Figures{
		{"import_bytes", float64(s.sentBytes - before.sentBytes)},
		{"export_bytes", float64(s.receivedBytes - before.receivedBytes)},
		{"export_update_count", float64(s.updateCount - before.updateCount)},
		{"export_route_count", float64(s.announcedCount - before.announcedCount)},
		{"export_withdrawal_count", float64(s.withdrawnCount - before.withdrawnCount)},
	}
}

// getSwitchoverTraffic returns the BGP traffic that a switchover caused, from samples at the start of the burst, at the signal,
// after the recovery and at the end of the burst. That is all the traffic of a reconnected session during the recovery.
// Of a continued session it is the repeated tables and the routes that changed nothing: all of those
// during the recovery, and afterwards what exceeds their rate before the signal.
func getSwitchoverTraffic(burstStart, initial, recovered, final loadSample) Figures {
	var bytes, laterBytes float64
	var duplicateCount int64
	periodRatio := final.cpu.time.Sub(recovered.cpu.time).Seconds() / initial.cpu.time.Sub(burstStart.cpu.time).Seconds()
	for index, before := range initial.speakers {
		during, after := recovered.speakers[index], final.speakers[index]
		duplicateCount += during.DuplicateCount - before.DuplicateCount
		if after.SessionCount != before.SessionCount {
			bytes += float64(during.SentBytes - before.SentBytes + during.ReceivedBytes - before.ReceivedBytes)
			continue
		}
		bytes += float64(after.SentTableBytes-before.SentTableBytes) + getDuplicateBytes(before, during)
		laterBytes += getDuplicateBytes(during, after) - periodRatio*getDuplicateBytes(burstStart.speakers[index], before)
	}
	return Figures{{"switchover_bgp_bytes", math.Round(bytes + max(laterBytes, 0))}, {"duplicate_route_count", float64(duplicateCount)}}
}

// getDuplicateBytes returns the duplicates' share of the bytes that a speaker received between two samples.
func getDuplicateBytes(before, after emulator.Status) float64 {
	duplicateCount := after.DuplicateCount - before.DuplicateCount
	routeCount := max(after.AnnouncedCount-before.AnnouncedCount+after.WithdrawnCount-before.WithdrawnCount, duplicateCount, 1)
	return float64(after.ReceivedBytes-before.ReceivedBytes) * float64(duplicateCount) / float64(routeCount)
}

// waitUntilWritten returns when each speaker has written its changes to its socket. It
// gives up after writeTimeout, since a router that does not keep up leaves a backlog.
func waitUntilWritten(speakers []*emulator.Speaker) {
	start := time.Now()
	for _, speaker := range speakers {
		for speaker.GetBacklogCount() > 0 && time.Since(start) < writeTimeout {
			runtime.Gosched()
		}
	}
}

func getLatest(times ...time.Time) time.Time {
	return slices.MaxFunc(times, time.Time.Compare)
}

// waitForSessions waits until each speaker has exchanged tables in a session that began after start.
func waitForSessions(ctx context.Context, speakers []*emulator.Speaker, start time.Time) error {
	return wait.Poll(ctx, speakerPollInterval, func() error {
		for ; len(speakers) > 0; speakers = speakers[1:] {
			if status := speakers[0].GetStatus(); !status.Synchronized || status.EstablishedAt.Before(start) {
				return fmt.Errorf("neighbor %s: new session %t, table sent %t, End-of-RIB received %t, %d stale routes, %d unsent changes",
					speakers[0].GetConfig().RouterID, status.EstablishedAt.After(start), !status.TableSentAt.IsZero(),
					!status.EndOfRIBReceivedAt.IsZero(), status.StaleCount, status.BacklogCount)
			}
		}
		return nil
	})
}

// getOwnCPUSeconds returns the CPU time of this process, which runs the speakers.
func getOwnCPUSeconds() float64 {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()).Seconds()
}

// standaloneNeighbors are the speakers of a benchmark's topology, without its router.
type standaloneNeighbors struct {
	router   *topology.Router
	universe *workload.Universe
	speakers []*emulator.Speaker
}

// startStandaloneNeighbors also moves this process to the emulators' CPUs.
func startStandaloneNeighbors(result *Result, digestStride int) (*standaloneNeighbors, error) {
	file, err := result.Options.buildTopology()
	if err != nil {
		return nil, err
	}
	network, err := topology.Expand(file, topology.Placement{LoopbackNetwork: standaloneNetwork})
	if err != nil {
		return nil, err
	}
	neighbors := &standaloneNeighbors{router: network.Routers[0]}
	if neighbors.universe, err = workload.NewUniverse(network.Workload); err != nil {
		return nil, err
	}
	for _, note := range neighbors.universe.Notes {
		fmt.Fprintln(result.Options.Progress, note)
	}
	if err := scheduling.SetProcessAffinity(result.CPUs.Emulators); err != nil {
		return nil, err
	}
	for _, neighbor := range network.Neighbors {
		speaker, err := emulator.Start(emulator.Config{
			Feed:         neighbors.universe.NewFeed(neighbor.Feed),
			RouterID:     neighbor.RouterID,
			PeerAS:       neighbors.router.Config.AS,
			NextHops:     [route.FamilyCount]netip.Addr{neighbor.IPv4.Address, neighbor.IPv6.Address},
			Local:        netip.AddrPortFrom(neighbor.BGP.Local.Addr(), 0),
			DigestStride: digestStride,
			HoldTime:     daemonHoldTime,
		})
		if err != nil {
			neighbors.close()
			return nil, err
		}
		neighbors.speakers = append(neighbors.speakers, speaker)
	}
	return neighbors, nil
}

func (s *standaloneNeighbors) close() {
	for _, speaker := range s.speakers {
		speaker.Close()
	}
}
