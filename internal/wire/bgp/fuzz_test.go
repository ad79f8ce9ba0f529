package bgp

import (
	"bytes"
	"reflect"
	"slices"
	"testing"

	"nsfr/internal/wire/route"
)

// FuzzUpdate checks that whatever the parser accepts is passed on in a form that
// the next router accepts unchanged.
func FuzzUpdate(f *testing.F) {
	f.Add(buildUpdate(reachHex + typicalHex + "c06301 aa")[HeaderLength:], true)
	f.Add(buildUpdate(originHex + nextHopHex + "400206 0202 fbf5 5ba0 c01106 0201 00010000 c00706 5ba0 c0000202")[HeaderLength:], false)
	f.Fuzz(func(t *testing.T, body []byte, fourByteAS bool) {
		message := frameBody(t, TypeUpdate, body)
		ParseEndOfRIB(message)
		var update Update
		err := (&Parser{FourByteAS: fourByteAS}).ParseUpdate(message, &update)
		if getErrorCode(err) != 0 {
			return
		}
		for _, routes := range slices.Concat(update.Withdrawn[:], update.Announced[:]) {
			checkPrefixRoundTrip(t, routes)
		}
		if IsTreatAsWithdraw(err) {
			return
		}
		for _, receiver := range []Parser{{FourByteAS: true}, {FourByteAS: false}} {
			var received Attributes
			block := update.Attributes.Append(nil, receiver.FourByteAS)
			err := receiver.ParseAttributes(block, false, &received)
			if err != nil || !bytes.Equal(received.Append(nil, true), update.Attributes.Append(nil, true)) {
				t.Fatalf("block %x is read as %x (error %v)", block, received.Append(nil, true), err)
			}
		}
	})
}

func checkPrefixRoundTrip(t *testing.T, routes Routes) {
	prefixes, _ := DecodePrefixes(nil, routes.Family, routes.NLRI) // Those before an error are valid.
	for _, prefix := range prefixes {
		if decoded, _ := DecodePrefix(prefix.Family, AppendPrefix(nil, prefix)); decoded != route.PrefixFrom(prefix.NetIP()) {
			t.Fatalf("prefix %+v is read back as %+v", prefix, decoded)
		}
	}
}

// FuzzFastPath checks that decodeCommonStart changes no result.
func FuzzFastPath(f *testing.F) {
	numbers := []uint32{1, 2, 3, 4, 5, 6, 7, 8, 9}
	for count := range len(numbers) + 1 {
		path := AppendAttribute(nil, FlagTransitive, AttributeASPath, AppendASSequence(nil, numbers[:count]...))
		for _, localAS := range numbers {
			f.Add(slices.Concat(decodeHex(originHex), path, decodeHex(nextHopHex+"800404 0000000a c00804 00010002")), localAS)
		}
	}
	f.Fuzz(func(t *testing.T, block []byte, localAS uint32) {
		var actual, expected Attributes
		actualError := (&Parser{FourByteAS: true, LocalAS: localAS}).ParseAttributes(slices.Clip(block), true, &actual)
		expectedError := (&Parser{FourByteAS: true, LocalAS: localAS}).parseRemaining(block, true, &expected)
		if !reflect.DeepEqual(actual, expected) || !reflect.DeepEqual(actualError, expectedError) {
			t.Fatalf("got %+v (error %v), expected %+v (error %v)", actual, actualError, expected, expectedError)
		}
	})
}

func FuzzOpen(f *testing.F) {
	f.Add(decodeHex("04 5ba0 005a c0000201 16 0214 0104 00020001 4006 c078 00020180 4104 fa56ea00"))
	f.Fuzz(func(t *testing.T, body []byte) {
		open, err := ParseOpen(frameBody(t, TypeOpen, body))
		if getErrorCode(err) != 0 || open.Families == (route.FamilySet{}) {
			return
		}
		if decoded, err := ParseOpen(open.Append(nil)); err != nil || decoded != open {
			t.Fatalf("OPEN %+v is read back as %+v (error %v)", open, decoded, err)
		}
	})
}

// frameBody skips a body whose length is invalid for the message type.
func frameBody(t *testing.T, messageType MessageType, body []byte) []byte {
	stream := append(AppendHeader(nil, messageType, HeaderLength+len(body)), body...)
	_, message, err := ReadMessage(bytes.NewReader(stream), nil, MaxMessageLength)
	if err != nil {
		t.Skip(err)
	}
	return slices.Clip(message)
}
