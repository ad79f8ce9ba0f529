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
)

// GetStarvedTime returns the total time for which the link to member was open without a
// new message, because either end lacked CPU time. A timeout for work of both processes
// subtracts its increase. One of the two must be a processor. The call does not take the node's lock.
func (n *Node) GetStarvedTime(member fabric.Member) time.Duration {
	return n.starvation[member].getTotal(time.Now())
}

// starvationClock sums the gaps between the new messages of one peer. It is safe for concurrent use.
type starvationClock struct {
	mutex sync.Mutex
	total time.Duration
	// messageTime is when the message with stampTime was read. Both are zero without a link.
	messageTime time.Time
	stampTime   time.Duration
}

// recordMessage ignores a repetition.
func (c *starvationClock) recordMessage(stampTime time.Duration, now time.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if stampTime > c.stampTime {
		c.total, c.messageTime, c.stampTime = c.total+c.measureGap(now), now, stampTime
	}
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
