package consensus

import (
	"bytes"
	"encoding/binary"
	"testing"

	"pgregory.net/rapid"

	"nsfr/internal/fabric"
)

// TestCodecMatchesEncodingBinary also fails for a new field that the codec omits.
func TestCodecMatchesEncodingBinary(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var message Message
		size := binary.Size(message)
		if _, err := binary.Decode(rapid.SliceOfN(rapid.Byte(), size, size).Draw(t, "fields"), binary.BigEndian, &message); err != nil {
			t.Fatal(err)
		}
		for _, epoch := range []*fabric.Epoch{&message.Epoch, &message.Version.Epoch, &message.Claim} {
			epoch.Slot %= fabric.ProcessorCount
		}
		message.Role %= Role(len(roleNames))
		message.Cause %= Cause(len(causeNames))
		checkCodec(t, message)
		checkCodec(t, message.Record)
	})
}

func checkCodec[T interface {
	Message | Record
	isValid() bool
}](t *rapid.T, value T) {
	expected, err := binary.Append(nil, binary.BigEndian, value)
	if actual := Encode(value); err != nil || !bytes.Equal(actual, expected) {
		t.Fatalf("%+v is encoded as %x, expected %x (error %v)", value, actual, expected, err)
	}
	if decoded, err := Decode[T](expected); err != nil || decoded != value {
		t.Fatalf("%x is decoded as %+v (error %v), expected %+v", expected, decoded, err, value)
	}
	for _, invalid := range [][]byte{nil, expected[:len(expected)-1], bytes.Repeat(expected, 2)} {
		if _, err := Decode[T](invalid); err == nil {
			t.Fatalf("a %T of %d bytes is accepted", value, len(invalid))
		}
	}
}
