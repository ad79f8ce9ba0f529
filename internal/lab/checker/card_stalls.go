package checker

import (
	"slices"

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
		for card, cpu := range pinnedCPUs {
			if delay.Kind == record.CPUStall && delay.Machine == card.router.Machine && cpu != nil && *cpu == delay.CPU {
				periods := stalls[card]
				periods.add(delay.Start, delay.End)
				stalls[card] = periods
			}
		}
	}
	return stalls
}

// mergeInto returns the union of periods and the stalls of the cards on path. Among paths
// of equal cost a probe's cards are unknown, so only those of its ingress count there.
func (s cardStalls) mergeInto(periods intervalSet, path trace) intervalSet {
	if len(s) == 0 {
		return periods
	}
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
