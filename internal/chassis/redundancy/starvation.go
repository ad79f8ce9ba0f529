package redundancy

import (
	"sync"
	"time"

	"nsfr/internal/chassis/consensus"
	"nsfr/internal/chassis/fabric"
)

const (
	// maxMessageGap is the longest time between two new messages of a link whose ends have CPU time.
	maxMessageGap = 2 * consensus.HeartbeatInterval
	// minRunningTime is the part of a longer gap that does not count as starvation, so that a
	// timeout ends even if every message is late.
	minRunningTime = consensus.HeartbeatInterval / 10
	// maxReportedGap is maxMessageGap for any link. Two cards exchange only every second heartbeat.
	maxReportedGap = maxMessageGap + consensus.HeartbeatInterval
)

// GetStarvedTime returns the total time for which the link to member was open without a
// new message, because either end lacked CPU time. Without a link, it adds the time in which this
// process lacked it, or the others reported that of member. A timeout for work of both processes
// subtracts its increase. One of the two must be a processor. The call does not take the node's lock.
func (n *Node) GetStarvedTime(member fabric.Member) time.Duration {
	return n.starvation[member].getTotal(time.Now())
}

// updateStarvation advances the clocks of the members without a link, and returns the
// peers that lack CPU time. It is called under the mutex only, at least at each heartbeat.
func (n *Node) updateStarvation(now time.Time) (starvedPeers fabric.MemberSet) {
	var reportedStarved, reportedRunning fabric.MemberSet
	for index, link := range n.links {
		switch {
		case link == nil:
		case n.starvation[index].isStarved(now): // Its report is outdated, or reflects its own shortage.
			starvedPeers = starvedPeers.With(fabric.Member(index))
		default:
			reportedStarved, reportedRunning = reportedStarved|link.starvedMembers, reportedRunning|link.runningMembers
		}
	}
	for index := range n.starvation {
		n.starvation[index].recordReport((reportedStarved &^ reportedRunning).Contains(fabric.Member(index)), now)
	}
	return starvedPeers
}

// starvationClock sums the gaps between the new messages of one peer. It is safe for concurrent use.
type starvationClock struct {
	mutex sync.Mutex
	total time.Duration
	// messageTime is when the message with stampTime was read. Without a link,
	// stampTime is zero, and messageTime is zero or the time of the last report.
	messageTime time.Time
	stampTime   time.Duration
	// lateMessageTime is the end of the last gap above maxReportedGap.
	lateMessageTime time.Time
}

// recordMessage ignores a repetition.
func (c *starvationClock) recordMessage(stampTime time.Duration, now time.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if stampTime > c.stampTime {
		if c.stampTime != 0 && now.Sub(c.messageTime) > maxReportedGap {
			c.lateMessageTime = now
		}
		c.total, c.messageTime, c.stampTime = c.total+c.measureGap(now), now, stampTime
	}
}

// recordReport stands in for the messages while there is no link. A late call shows that this process lacks CPU time.
func (c *starvationClock) recordReport(isPeerStarved bool, now time.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.stampTime != 0 {
		return
	}
	starvedTime := c.measureGap(now)
	if gap := now.Sub(c.messageTime); starvedTime == 0 && isPeerStarved && !c.messageTime.IsZero() {
		starvedTime = gap - gap*minRunningTime/maxMessageGap
	}
	c.total, c.messageTime = c.total+starvedTime, now
}

// isStarved reports whether the link is open, and its next message is late or a recent one was.
func (c *starvationClock) isStarved(now time.Time) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.stampTime != 0 && (now.Sub(c.messageTime) > maxReportedGap || now.Sub(c.lateMessageTime) <= maxReportedGap)
}

func (c *starvationClock) recordClose(now time.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.total, c.messageTime, c.stampTime = c.total+c.measureGap(now), time.Time{}, 0
}

func (c *starvationClock) getTotal(now time.Time) time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.total + c.measureGap(now)
}

// measureGap returns the starved time since the last message. It requires mutex.
func (c *starvationClock) measureGap(now time.Time) time.Duration {
	if gap := now.Sub(c.messageTime); !c.messageTime.IsZero() && gap > maxMessageGap {
		return gap - minRunningTime
	}
	return 0
}
