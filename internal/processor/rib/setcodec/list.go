package setcodec

import "nsfr/internal/processor/rib/hotloop"

// List is a reusable list of compact attribute sets.
type List struct {
	sets [][]byte
	data []byte
}

// Encode returns the compact form of each of plainSets that is not nil.
func (l *List) Encode(codec *Codec, plainSets [][]byte) [][]byte {
	if codec.IsIdentity {
		return plainSets
	}
	l.sets, l.data = hotloop.Resize(l.sets, len(plainSets)), l.data[:0]
	for index, plain := range plainSets {
		l.sets[index] = nil
		if plain != nil {
			start := len(l.data)
			l.data = codec.AppendCompact(l.data, plain)
			l.sets[index] = l.data[start:]
		}
	}
	return l.sets
}
