package bench

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"nsfr/internal/lab/emulator"
)

// measurePhases returns when half, 90% and all of the neighbors finished each phase of a recovery that has ended.
// It also logs the last tenth of them, since a common card or feed explains a long tail.
func (s *switchover) measurePhases(ctx context.Context, statuses []emulator.Status) (figures Figures, err error) {
	var established, tableSent, endOfRIB []time.Time
	for _, position := range s.listReconnected(statuses) {
		status := statuses[position]
		established, tableSent = append(established, status.EstablishedAt), append(tableSent, status.TableSentAt)
		endOfRIB = append(endOfRIB, status.EndOfRIBReceivedAt)
	}
	recovered, positions := make([]time.Time, len(statuses)), make([]int, len(statuses))
	for position, speaker := range s.router.Speakers {
		positions[position] = position
		if recovered[position], err = speaker.WaitForExpectedRoutes(ctx); err != nil {
			return nil, err
		}
	}
	figures.addPhase("neighbor_established", s.signalAt, established)
	figures.addPhase("neighbor_table_sent", s.signalAt, tableSent)
	figures.addPhase("neighbor_end_of_rib", s.signalAt, endOfRIB)
	figures.addPhase("neighbor_recovered", s.signalAt, recovered)

	slices.SortFunc(positions, func(a, b int) int { return recovered[a].Compare(recovered[b]) })
	var descriptions []string
	for _, position := range positions[len(positions)*9/10:] {
		neighbor := s.router.Neighbors[position]
		descriptions = append(descriptions, fmt.Sprintf("%s on card %d", neighbor.Port, neighbor.Card))
	}
	s.Logf("the last neighbors to recover were %s", strings.Join(descriptions, ", "))
	return figures, nil
}

// addPhase adds three quantiles of the time from startTime until finishTimes, unless there are none.
func (f *Figures) addPhase(name string, startTime time.Time, finishTimes []time.Time) {
	if len(finishTimes) == 0 {
		return
	}
	var seconds []float64
	for _, finishTime := range finishTimes {
		seconds = append(seconds, max(finishTime.Sub(startTime), 0).Seconds())
	}
	slices.Sort(seconds)
	f.add(name+"_p50_seconds", getQuantile(seconds, 0.5))
	f.add(name+"_p90_seconds", getQuantile(seconds, 0.9))
	f.add(name+"_last_seconds", getQuantile(seconds, 1))
}
