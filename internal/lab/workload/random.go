package workload

import "math/bits"

// mix is the SplitMix64 finalizer.
func mix(value uint64) uint64 {
	value = (value ^ value>>30) * 0xbf58476d1ce4e5b9
	value = (value ^ value>>27) * 0x94d049bb133111eb
	return value ^ value>>31
}

const goldenRatio = 0x9e3779b97f4a7c15

// derive returns a pseudorandom value that depends only on seed and key.
func derive(seed, key uint64) uint64 {
	return mix(seed + (key+1)*goldenRatio)
}

// stream is a SplitMix64 generator. Unlike a rand.Rand it is free to seed and
// needs no interface call, which matters at one generator for each route.
type stream uint64

func (s *stream) next() uint64 {
	*s += goldenRatio
	return mix(uint64(*s))
}

// drawBelow returns a uniform value in [0, limit).
func (s *stream) drawBelow(limit uint32) uint32 {
	return uint32(s.next() >> 32 * uint64(limit) >> 32)
}

// drawFraction returns a uniform value in [0, 1).
func (s *stream) drawFraction() float64 {
	return float64(s.next()>>11) / (1 << 53)
}

// drawPercent returns true with the given probability.
func (s *stream) drawPercent(percent uint32) bool {
	return s.drawBelow(100) < percent
}

// quantiles maps a uniform byte to a small value with a given distribution.
type quantiles [256]uint8

// newQuantiles returns the table in which value first+i has the share percents[i].
func newQuantiles(first uint8, percents ...float64) *quantiles {
	var table quantiles
	position, cumulative := 0, percents[0]
	for index := range table {
		for cumulative < (float64(index)+0.5)*100/256 && position < len(percents)-1 {
			position++
			cumulative += percents[position]
		}
		table[index] = first + uint8(position)
	}
	return &table
}

// permutation is a pseudorandom bijection on [0, size) that needs no storage:
// a bijection on the enclosing power of two, restricted by cycle walking.
type permutation struct {
	size, mask uint32
	shift      int
	key        uint64
}

func newPermutation(size uint32, seed uint64) permutation {
	width := max(bits.Len32(size-1), 2)
	return permutation{size: size, mask: 1<<width - 1, shift: (width + 1) / 2, key: mix(seed)}
}

func (p permutation) apply(value uint32) uint32 {
	for {
		value = (value + uint32(p.key)) * 0x9e3779b1 & p.mask
		value ^= value >> p.shift
		value = (value + uint32(p.key>>32)) * 0x85ebca6b & p.mask
		value ^= value >> p.shift
		if value < p.size {
			return value
		}
	}
}
