package statefile

import (
	"bytes"
	"errors"
	"slices"
	"testing"
)

// A flipped bit in the version field must read as corruption, not as a version.
func TestEveryBitFlipAndTruncationIsCorruption(t *testing.T) {
	envelope := Encode(FormatVersion, []byte("payload"))
	for bit := range 8 * len(envelope) {
		flipped := slices.Clone(envelope)
		flipped[bit/8] ^= 1 << (bit % 8)
		for _, damaged := range [][]byte{flipped, envelope[:bit/8]} {
			if _, err := Decode(damaged); !errors.Is(err, ErrCorrupt) {
				t.Fatalf("%x returned %v, expected ErrCorrupt", damaged, err)
			}
		}
	}
}

func TestNewerVersionIsNotCorruption(t *testing.T) {
	_, err := Decode(Encode(FormatVersion+1, nil))
	if mismatch, matches := errors.AsType[*VersionError](err); !matches || mismatch.Version != FormatVersion+1 {
		t.Errorf("error is %v, expected a VersionError", err)
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(Encode(FormatVersion, []byte("payload")))
	f.Fuzz(func(t *testing.T, data []byte) {
		if payload, err := Decode(data); err == nil && !bytes.HasPrefix(data, Encode(FormatVersion, payload)) {
			t.Errorf("payload %x does not encode to the input", payload)
		}
	})
}
