package cardlink

import (
	"math"

	"nsfr/internal/config"
)

// GetSessionBytesPerSecond returns the share of each of the port's neighborCount
// sessions in its BGP bandwidth. 0 is unlimited.
func (p Port) GetSessionBytesPerSecond(neighborCount int) int {
	return int(math.Ceil(p.BGPBandwidthMbps * config.BytesPerMegabit / float64(neighborCount)))
}
