package rtr

import (
	"bufio"
	"bytes"
	"encoding/hex"
	"errors"
	"reflect"
	"strings"
	"testing"
	"time"

	"nsfr/internal/wire/route"
)

func readHex(t *testing.T, text string) ([]byte, PDU, error) {
	wire, err := hex.DecodeString(strings.ReplaceAll(text, " ", ""))
	if err != nil {
		t.Fatal(err)
	}
	pdu, err := Read(bufio.NewReaderSize(bytes.NewReader(wire), MaxSize))
	return wire, pdu, err
}

func TestPDUsMatchTheirWireForm(t *testing.T) {
	for text, expected := range map[string]PDU{
		"01 02 0000 00000008":          {Version: 1, Type: ResetQuery},
		"01 01 1234 0000000c 00000007": {Version: 1, Type: SerialQuery, SessionID: 0x1234, Serial: 7},
		"00 07 1234 0000000c 00000007": {Type: EndOfData, SessionID: 0x1234, Serial: 7},
		"01 07 1234 00000018 00000007 00000e10 00000258 00001c20": {
			Version: 1, Type: EndOfData, SessionID: 0x1234, Serial: 7, Timers: Timers{time.Hour, 10 * time.Minute, 2 * time.Hour},
		},
		"01 04 0000 00000014 01 18 1a 00 c0000200 0000fbf4": {
			Version: 1, Type: IPv4Prefix, IsAnnouncement: true, Prefix: route.MustParsePrefix("192.0.2.0/24"), MaxLength: 26, AS: 64500,
		},
		"01 06 0000 00000020 00 20 30 00 20010db8000000000000000000000000 00000000": {
			Version: 1, Type: IPv6Prefix, Prefix: route.MustParsePrefix("2001:db8::/32"), MaxLength: 48,
		},
		"01 0a 0002 00000012 00000000 00000002 6e6f": {Version: 1, Type: ErrorReport, Error: &Error{NoDataAvailable, "no"}},
	} {
		wire, actual, err := readHex(t, text)
		if err != nil || !reflect.DeepEqual(actual, expected) || !bytes.Equal(expected.Append(nil), wire) {
			t.Errorf("%s gives %+v and error %v, expected %+v, whose encoding is %x", text, actual, err, expected, expected.Append(nil))
		}
	}
}

func TestMalformedPDUsHaveTheirErrorCode(t *testing.T) {
	for text, expected := range map[string]ErrorCode{
		"02 03 0000 00000008":                               UnsupportedVersion,
		"01 0b 0000 00000008":                               UnsupportedType,
		"01 09 0000 ffffffff":                               CorruptData,
		"01 09 0000 00000000":                               CorruptData,
		"01 07 1234 0000000c 00000007":                      CorruptData,
		"01 04 0000 00000014 01 18 17 00 c0000200 0000fbf4": CorruptData,
		"01 04 0000 00000014 01 21 21 00 c0000200 0000fbf4": CorruptData,
		"01 04 0000 00000014 01 18 18 00 c0000201 0000fbf4": CorruptData,
	} {
		_, _, err := readHex(t, text)
		if failure, isProtocolError := errors.AsType[*Error](err); !isProtocolError || failure.Code != expected {
			t.Errorf("%s gives error %v, expected %s", text, err, expected)
		}
	}
	if _, pdu, err := readHex(t, "01 0a 0001 00000010 fffffffe 00000000"); err != nil || *pdu.Error != (Error{Code: InternalError}) {
		t.Errorf("a malformed Error Report gives %+v and error %v, expected only its code", pdu, err)
	}
}
