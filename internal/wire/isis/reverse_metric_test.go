package isis

import (
	"bytes"
	"testing"
)

func TestHelloCarriesTheReverseMetric(t *testing.T) {
	encoded := (&Hello{Source: 1, HoldTime: 30, ReverseMetric: AvoidedLinkMetric}).Encode("", 0)
	if expected := []byte{16, 5, 0, 0xff, 0xff, 0xfe, 0}; !bytes.Contains(encoded, expected) { // RFC 8500 section 2
		t.Fatalf("hello %x lacks the TLV %x", encoded, expected)
	}
	if pdu, err := Decode(encoded, ""); err != nil || pdu.(*Hello).ReverseMetric != AvoidedLinkMetric {
		t.Errorf("decoded %+v, %v, expected the metric %d", pdu, err, AvoidedLinkMetric)
	}
}
