package processor

import (
	"slices"
	"testing"
)

// path is a neighbor's route for one prefix. Its zero value is a withdrawal.
type path struct {
	// version is unique in a schedule.
	version uint16
	// rank is the length of the AS path. Lower ranks win, and no two neighbors have the same.
	rank int
	// isUnknown marks the time from a takeover until the neighbor has resent the
	// prefix. The router may then advertise a worse route, but must not withdraw.
	isUnknown bool
}

func (p path) exists() bool { return p.version != 0 }

func (p path) isWithdrawal() bool { return p == path{} }

// prefixHistory holds the successive paths of each neighbor. Each starts with a withdrawal.
type prefixHistory [neighborCount][]path

// historyCursor holds, for each neighbor, the oldest index in a prefixHistory
// that is consistent with what one receiver has been sent. It never moves back.
type historyCursor [neighborCount]int

func (h *prefixHistory) getCurrent(source int) path { return h[source][len(h[source])-1] }

// findBest returns the neighbor with the best current path, other than excluded, or -1.
func (h *prefixHistory) findBest(excluded int) int {
	best := -1
	for source := range h {
		if current := h.getCurrent(source); source != excluded && current.exists() && (best < 0 || current.rank < h.getCurrent(best).rank) {
			best = source
		}
	}
	return best
}

// advance moves the cursor of source to the next matching path, and reports whether there is one.
func (h *prefixHistory) advance(cursor *historyCursor, source int, matches func(path) bool) bool {
	distance := slices.IndexFunc(h[source][cursor[source]:], matches)
	cursor[source] += max(distance, 0)
	return distance >= 0
}

// explainAnnouncement reports whether source's version was the best path at or after cursor.
// With isRestarting it need not be the best, because a recovery keeps the installed source.
func (h *prefixHistory) explainAnnouncement(cursor *historyCursor, source int, version uint16, isRestarting bool) bool {
	isExplained := h.advance(cursor, source, func(p path) bool { return p.version == version })
	if isRestarting {
		return isExplained
	}
	rank := h[source][cursor[source]].rank
	for other := range h {
		isExplained = isExplained && h.advance(cursor, other, func(p path) bool { return !p.exists() || p.rank >= rank })
	}
	return isExplained
}

// explainWithdrawal reports whether, at or after cursor, there was no path or the receiver's own was the best.
// With ignoresUnknown, the receiver's own path also wins against one that awaits its resend.
func (h *prefixHistory) explainWithdrawal(cursor *historyCursor, receiver int, ignoresUnknown bool) bool {
	ownRank, isExplained := maxRank+1, true
	for _, own := range h[receiver][cursor[receiver]:] {
		if own.exists() {
			ownRank = min(ownRank, own.rank)
		}
	}
	for source := range h {
		isExplained = isExplained && h.advance(cursor, source, func(p path) bool {
			return p.isWithdrawal() || p.rank >= ownRank || p.isUnknown && ignoresUnknown && ownRank <= maxRank
		})
	}
	return isExplained
}

func TestHistoryRejectsOlderRoutesAndFalseWithdrawals(t *testing.T) {
	first, second, backup := path{version: 1, rank: 1}, path{version: 2, rank: 1}, path{version: 3, rank: 2}
	history := prefixHistory{{{}, first, second}, {{}, backup}, {{}}, {{}}}
	var cursor historyCursor
	if !history.explainAnnouncement(&cursor, 1, backup.version, false) || !history.explainAnnouncement(&cursor, 0, second.version, false) {
		t.Fatal("a valid sequence of announcements is rejected")
	}
	if history.explainAnnouncement(new(cursor), 0, first.version, false) || history.explainAnnouncement(new(cursor), 1, backup.version, false) {
		t.Error("the return to an older route is accepted")
	}
	history[0] = append(history[0], path{isUnknown: true}, second)
	if history[1] = append(history[1], path{}); history.explainWithdrawal(new(cursor), 2, true) {
		t.Error("the withdrawal of a path that awaits its resend is accepted")
	}
}
