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

func TestRetainedInputReusesItsMemoryUntilATransferEnds(t *testing.T) {
	var log inputLog
	log.retainFrom(0)
	for _, size := range []int{300, 256 << 10} {
		input := make([]byte, size)
		relayInput := func() {
			for range 20 {
				log.append(input)
				log.retainFrom(log.end - min(log.end, uint64(2*size)))
			}
		}
		// A count includes what the goroutines of earlier tests allocate meanwhile.
		countAllocations := func() float64 { return testing.AllocsPerRun(10, relayInput) }
		if allocationCount := min(countAllocations(), countAllocations(), countAllocations()); allocationCount != 0 {
			t.Errorf("20 reads of %d bytes allocate %v times, expected 0", size, allocationCount)
		}
	}
	log.retainFrom(log.end)
	if capacity := log.retained.Cap(); capacity > maxSpareSize {
		t.Errorf("an empty log keeps %d bytes, expected at most %d", capacity, maxSpareSize)
	}
}
