package runner

import (
	"context"
	"fmt"
	"net/netip"

	"nsfr/internal/config"
	"nsfr/internal/lab/emulator"
	"nsfr/internal/lab/topology"
	"nsfr/internal/platform/scheduling"
	"nsfr/internal/wire/route"
)

func (l *Lab) startNeighbors(context.Context) error {
	l.speakers = make([]*emulator.Speaker, len(l.Topology.Neighbors))
	caches := l.createUpdateCaches()
	for _, neighbor := range l.Topology.GetNeighborsOn(l.options.Machine) {
		behavior := neighbor.Behavior
		behavior.LinkCut = behavior.LinkCut || l.isDeferred(neighbor)
		var remote netip.AddrPort
		session := neighbor.Router.Config.FindNeighbor(neighbor.IPv4.Address)
		if session.Passive != nil && *session.Passive {
			remote = neighbor.BGP.Remote
		}
		speaker, err := emulator.Start(emulator.Config{
			Remote:           remote,
			Password:         session.Password,
			PeerAddress:      neighbor.BGP.Remote.Addr(),
			TTLSecurity:      session.TTLSecurity != nil && *session.TTLSecurity,
			Feed:             l.Universe.NewFeed(neighbor.Feed),
			RouterID:         neighbor.RouterID,
			PeerAS:           neighbor.Router.Config.AS,
			NextHops:         [route.FamilyCount]netip.Addr{neighbor.IPv4.Address, neighbor.IPv6.Address},
			PeerNextHops:     [route.FamilyCount]netip.Addr{neighbor.IPv4.Peer, neighbor.IPv6.Peer},
			Local:            neighbor.BGP.Local,
			RestartTime:      l.Topology.GracePeriod,
			DigestStride:     l.Recorder.GetSampling().DigestStride,
			DigestOffset:     l.Recorder.GetSampling().GetDigestOffset(neighbor, l.options.Seed),
			RouteEventStride: int(l.Recorder.GetSampling().Stride),
			UpdateCache:      caches[neighbor],
			Behavior:         behavior,
		})
		if err != nil {
			return fmt.Errorf("start neighbor %s: %w", neighbor.Name, err)
		}
		l.speakers[neighbor.Index] = speaker
		l.addCleanup(func() error {
			speaker.Close()
			return nil
		})
	}
	return scheduling.RunOnReservedThread(func() error {
		if len(l.options.EmulatorCPUs) == 0 {
			return l.startProbeProcess()
		}
		return scheduling.RunWithAffinity(l.options.EmulatorCPUs, l.startProbeProcess)
	})
}

// createUpdateCaches returns one cache for each set of neighbors with the same router and export policy.
func (l *Lab) createUpdateCaches() map[*topology.Neighbor]*emulator.UpdateCache {
	caches := map[*topology.Neighbor]*emulator.UpdateCache{}
	store := emulator.NewUpdateStore(l.Universe)
	for _, router := range l.Topology.GetRoutersOn(l.options.Machine) {
		firstByPolicy := map[config.PolicyChain]*topology.Neighbor{}
		for _, neighbor := range router.Neighbors {
			policy := router.Config.FindNeighbor(neighbor.IPv4.Address).Export
			first := firstByPolicy[policy]
			if first == nil {
				firstByPolicy[policy] = neighbor
				continue
			}
			if caches[first] == nil {
				caches[first] = emulator.NewUpdateCache(store)
			}
			caches[neighbor] = caches[first]
		}
	}
	return caches
}

func (l *Lab) setNeighborCut(neighbor *topology.Neighbor, cut bool) error {
	speaker := l.GetSpeaker(neighbor)
	behavior := speaker.GetBehavior()
	behavior.LinkCut = cut
	speaker.SetBehavior(behavior)
	return l.probes.SetLinkCut(neighbor.Index, cut)
}

func (r *Router) recordSpeakerLogs() {
	// Two concurrent calls would add their parts of a log out of order.
	r.logMutex.Lock()
	defer r.logMutex.Unlock()
	logs := make([]emulator.Log, len(r.Speakers))
	for index, speaker := range r.Speakers {
		logs[index] = speaker.TakeLog()
	}
	r.lab.Recorder.AddSpeakerLogs(r.Router, logs)
}
