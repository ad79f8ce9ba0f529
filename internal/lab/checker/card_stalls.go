package checker

import (
	"slices"
	"time"

	"nsfr/internal/lab/checker/model"
	"nsfr/internal/lab/record"
	"nsfr/internal/lab/topology"
)

type cardKey struct {
	router *topology.Router
	slot   int
}

// cardStalls holds, for each card, the measured stalls of the CPU to which its forwarding thread was pinned at the time.
type cardStalls map[cardKey]intervalSet

// CheckWithoutCardStalls is Check for the time in which the cards could run: a probe's delay omits the stalls of the CPUs
// that forward it. A lost probe counts as in Check. It tells a late router from a stopped machine, and gives no verdict on the run.
func CheckWithoutCardStalls(saved *record.Record) (*Result, error) {
	return check(saved, listCardStalls(saved))
}

func listCardStalls(saved *record.Record) cardStalls {
	stalls := cardStalls{}
	statuses := sortByTime(saved.CardStatuses, func(status record.CardStatus) record.Time { return status.End })
	pinnedCPUs := map[cardKey]*int{}
	for _, delay := range sortByTime(saved.MachineDelays, func(delay record.MachineDelay) record.Time { return delay.Start }) {
		for ; len(statuses) > 0 && statuses[0].End <= delay.Start; statuses = statuses[1:] {
			pinnedCPUs[cardKey{saved.Topology.GetRouter(statuses[0].Router), statuses[0].Slot}] = statuses[0].PinnedCPU
		}
		if delay.Kind != record.CPUStall || !isConfirmedBySteal(saved, delay) {
			continue
		}
		for card, cpu := range pinnedCPUs {
			if delay.Machine == card.router.Machine && cpu != nil && *cpu == delay.CPU {
				periods := stalls[card]
				periods.add(delay.Start, delay.End)
				stalls[card] = periods
			}
		}
	}
	return stalls
}

// isConfirmedBySteal reports whether the hypervisor admits half of stall, which the machine's own software, and so
// the router, could otherwise have caused. The record has only the CPU with the most steal time in each period.
func isConfirmedBySteal(saved *record.Record, stall record.MachineDelay) bool {
	const stealAccountingDelay = 20 * time.Millisecond
	period := interval{stall.Start, stall.End.Add(stealAccountingDelay)}
	var total time.Duration
	for _, steal := range saved.MachineDelays {
		if steal.Kind == record.StealTime && steal.Machine == stall.Machine && period.intersects(interval{steal.Start, steal.End}) {
			total += steal.Steal
		}
	}
	return 2*total >= stall.End.Sub(stall.Start)
}

// getStallTime returns for how long senderStalls or a card on path held up the first probe of arrival.
// It returns 0 if that is less than half of the probe's delay, because the router's own delay may overlap the stalls.
func (s cardStalls) getStallTime(senderStalls intervalSet, path trace, arrival record.Arrival) time.Duration {
	if len(s) == 0 {
		return 0
	}
	stallTime := s.mergeInto(senderStalls, path).getOverlap(interval{arrival.Start.Add(-arrival.InitialDelayIncrease), arrival.Start})
	if 2*stallTime < arrival.InitialDelayIncrease {
		return 0
	}
	return stallTime
}

// mergeInto returns the union of periods and the stalls of the cards on path. Among paths
// of equal cost a probe's cards are unknown, so only those of its ingress count there.
func (s cardStalls) mergeInto(periods intervalSet, path trace) intervalSet {
	links := path.links
	if len(path.avoidable) > 0 || len(links) > len(path.routers)+1 {
		links = links[:1]
	}
	periods = slices.Clone(periods)
	for _, link := range links {
		for _, end := range []*model.Session{link, link.Reverse} {
			if end == nil {
				continue
			}
			for _, stall := range s[cardKey{end.Router, end.Card}] {
				periods.add(stall.start, stall.end)
			}
		}
	}
	return periods
}
