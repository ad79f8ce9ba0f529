package binarycodec

import (
	"bytes"
	"net/netip"
	"reflect"
	"testing"

	"pgregory.net/rapid"
)

type Inner struct {
	Flag  bool
	Count int32
	Text  string
}

type message struct {
	Inner
	Number   uint64
	Small    uint8
	Fraction float64
	Pair     [2]Inner
	List     []Inner
	ByID     map[uint16]Inner
	Optional *Inner
}

func TestRoundTrip(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		expected := rapid.Make[message]().Draw(t, "message")
		expected.Fraction += 0 // Negative zero equals the zero value.
		encoded := Append(nil, expected)
		actual, err := Decode[message](encoded)
		if err != nil || !reflect.DeepEqual(actual, expected) {
			t.Fatalf("decoded %+v (error %v), expected %+v", actual, err, expected)
		}
		if repeated := Append(nil, actual); !bytes.Equal(repeated, encoded) {
			t.Fatalf("an equal value has the encoding %x, expected %x", repeated, encoded)
		}
	})
}

func TestDecoderSkipsUnknownFields(t *testing.T) {
	type newer struct {
		Added   []string
		Data    []byte
		Address netip.Addr
		Omitted int `json:"-"`
	}
	type older struct {
		Address netip.Addr
		Removed int
		Data    []byte
		Omitted int
	}
	address, data := netip.MustParseAddr("fe80::1%eth0"), bytes.Repeat([]byte{7}, 300)
	actual, err := Decode[older](Append(nil, newer{[]string{"a", ""}, data, address, 1}))
	if expected := (older{Address: address, Data: data}); err != nil || !reflect.DeepEqual(actual, expected) {
		t.Errorf("decoded %+v (error %v), expected %+v", actual, err, expected)
	}
}

func TestDamagedInputDoesNotPanic(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		encoded := Append(nil, message{Inner: rapid.Make[Inner]().Draw(t, "inner"), List: make([]Inner, 2), ByID: map[uint16]Inner{1: {}}})
		if _, err := Decode[message](encoded[:len(encoded)-1]); err == nil {
			t.Fatalf("the truncation of %x was decoded", encoded)
		}
		encoded[rapid.IntRange(0, len(encoded)-1).Draw(t, "offset")] = rapid.Byte().Draw(t, "byte")
		_, _ = Decode[message](encoded) // A changed value is valid.
	})
}

func TestNumberOutOfRangeIsRefused(t *testing.T) {
	if value, err := Decode[uint8](Append(nil, uint16(256))); err == nil {
		t.Errorf("256 was decoded as %d", value)
	}
}
