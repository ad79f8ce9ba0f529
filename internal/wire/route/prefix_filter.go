package route

// PrefixFilter is a Bloom filter of 2,048 bits with three hash functions, which are the same in every
// process. With 100 prefixes it has 0.3% false positives, and with 1,000 it has 45%.
type PrefixFilter [32]uint64

// Add makes MayContain true for prefix.
func (f *PrefixFilter) Add(prefix Prefix) {
	for _, position := range getFilterPositions(prefix) {
		f[position/64] |= 1 << (position % 64)
	}
}

// MarkKnown distinguishes a filter without prefixes from the zero value.
func (f *PrefixFilter) MarkKnown() { f[0] |= 1 }

// MayContain reports false only for a prefix that has not been added.
func (f *PrefixFilter) MayContain(prefix Prefix) bool {
	for _, position := range getFilterPositions(prefix) {
		if f[position/64]&(1<<(position%64)) == 0 {
			return false
		}
	}
	return true
}

func getFilterPositions(prefix Prefix) [3]uint64 {
	const multiplier, bitCount = 0x9e3779b97f4a7c15, 64 * uint64(len(PrefixFilter{}))
	var hash uint64
	for _, word := range [...]uint64{prefix.High, prefix.Low, uint64(prefix.Length)<<8 | uint64(prefix.Family)} {
		hash = (hash ^ word) * multiplier
		hash ^= hash >> 32
	}
	return [...]uint64{hash % bitCount, hash >> 21 % bitCount, hash >> 42 % bitCount}
}
