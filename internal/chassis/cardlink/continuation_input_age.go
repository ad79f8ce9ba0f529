package cardlink

import "time"

// GetInputAge returns RelayStatus.InputAge, or 0 while the card has not answered.
func (c *Continuation) GetInputAge() time.Duration {
	select {
	case <-c.answered:
		return c.status.InputAge
	default:
		return 0
	}
}
