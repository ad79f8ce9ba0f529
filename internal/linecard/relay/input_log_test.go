package relay

import (
	"math/rand/v2"
	"testing"

	"nsfr/internal/wire/bgp"
)

func TestRetentionCanStartAtAnIncompleteMessage(t *testing.T) {
	var log inputLog
	text, random := generateText(8<<20), rand.New(rand.NewPCG(1, 1))
	for end := 0; end < len(text)/2; {
		size := random.IntN(1 << random.IntN(19))
		log.append([]byte(text[end : end+size]))
		if end += size; random.IntN(8) == 0 {
			start := max(end-bgp.MaxExtendedMessageLength, 0)
			log.retainFrom(uint64(start))
			if input, err := log.readFrom(uint64(start)); err != nil || string(input) != text[start:end] {
				t.Fatalf("the input from %d to %d has %d bytes and error %v", start, end, len(input), err)
			}
			log.stopRetaining()
		}
	}
}
