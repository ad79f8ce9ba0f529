package replication

import "time"

// GetInputAge returns for how long the neighbor had been silent at the takeover, or 0 if its card is late.
func (c *Continued) GetInputAge() time.Duration { return c.continuation.GetInputAge() }
