package bgp

import (
	"bytes"
	"encoding/hex"
	"errors"
	"net/netip"
	"strings"
	"testing"
	"time"

	gobgp "github.com/osrg/gobgp/v4/pkg/packet/bgp"

	"nsfr/internal/wire/route"
)

var bothFamilies = route.NewFamilySet(route.IPv4, route.IPv6)

func decodeHex(text string) []byte {
	data, err := hex.DecodeString(strings.ReplaceAll(text, " ", ""))
	if err != nil {
		panic(err)
	}
	return data
}

func buildMessage(messageType MessageType, bodyHex string) []byte {
	body := decodeHex(bodyHex)
	return append(AppendHeader(nil, messageType, HeaderLength+len(body)), body...)
}

// getErrorCode returns 0 unless err is a *Notification.
func getErrorCode(err error) ErrorCode {
	if notification, isNotification := errors.AsType[*Notification](err); isNotification {
		return notification.Code
	}
	return 0
}

func TestReadMessageRejectsBadHeaders(t *testing.T) {
	for name, test := range map[string]struct {
		header    []byte
		maxLength int
		expected  ErrorCode
	}{
		"marker":            {append([]byte{0}, AppendKeepalive(nil)[1:]...), MaxMessageLength, ConnectionNotSynchronized},
		"type":              {AppendHeader(nil, 6, HeaderLength), MaxMessageLength, BadMessageType},
		"long KEEPALIVE":    {AppendHeader(nil, TypeKeepalive, 20), MaxMessageLength, BadMessageLength},
		"short UPDATE":      {AppendHeader(nil, TypeUpdate, 22), MaxMessageLength, BadMessageLength},
		"unnegotiated size": {AppendHeader(nil, TypeUpdate, 4097), MaxMessageLength, BadMessageLength},
		"extended OPEN":     {AppendHeader(nil, TypeOpen, 4097), MaxExtendedMessageLength, BadMessageLength},
	} {
		if _, _, err := ReadMessage(bytes.NewReader(test.header), nil, test.maxLength); getErrorCode(err) != test.expected {
			t.Errorf("%s: got %v, expected %v", name, err, test.expected)
		}
	}
}

func TestOpenAfterSwitchover(t *testing.T) {
	open := Open{
		AS: 4200000000, HoldTime: 90 * time.Second, RouterID: netip.MustParseAddr("192.0.2.1"), Families: bothFamilies,
		FourByteAS: true, RouteRefresh: true, ExtendedMessage: true,
		GracefulRestart: GracefulRestart{true, true, true, 120 * time.Second, bothFamilies, bothFamilies},
	}
	expected := buildMessage(TypeOpen, "04 5ba0 005a c0000201 24 02 22"+
		"0104 00010001 0104 00020001 0200 0600 400a c078 00010180 00020180 4104 fa56ea00")
	if encoded := open.Append(nil); !bytes.Equal(encoded, expected) {
		t.Fatalf("encoded %x, expected %x", encoded, expected)
	}
	if decoded, err := ParseOpen(expected); err != nil || decoded != open {
		t.Errorf("decoded %+v (error %v), expected %+v", decoded, err, open)
	}
	if _, err := gobgp.ParseBGPMessage(expected); err != nil {
		t.Errorf("GoBGP rejects the OPEN: %v", err)
	}
}

func TestParseOpenCapabilities(t *testing.T) {
	helperOnly := GracefulRestart{Present: true, RestartTime: 10 * time.Second}
	for name, test := range map[string]struct {
		parameters string
		expected   GracefulRestart
	}{
		"none":                  {"00", GracefulRestart{}},
		"reserved bits":         {"06 0204 4002 300a", helperOnly},
		"last instance applies": {"10 0208 4006 c078 00010180 0204 4002 000a", helperOnly},
		"unsupported family":    {"0a 0208 4006 000a 00018080", helperOnly},
		"long-lived restart":    {"0f 020d 4002 000a 4707 00010180ffffff", helperOnly},
		"extended parameters":   {"ff ff 0007 02 0004 4002 000a", helperOnly},
	} {
		open, err := ParseOpen(buildMessage(TypeOpen, "04 fbf4 005a c0000201"+test.parameters))
		if err != nil || open.GracefulRestart != test.expected || open.AS != 64500 || open.Families != route.NewFamilySet(route.IPv4) {
			t.Errorf("%s: decoded %+v (error %v)", name, open, err)
		}
	}
}

func TestParseOpenErrors(t *testing.T) {
	for body, expected := range map[string]ErrorCode{
		"03 fbf4 005a c0000201 00":              UnsupportedVersion,
		"04 0000 005a c0000201 00":              BadPeerAS,
		"04 fbf4 0002 c0000201 00":              UnacceptableHoldTime,
		"04 fbf4 005a 00000000 00":              BadIdentifier,
		"04 fbf4 005a c0000201 02 0100":         UnsupportedParameter,
		"04 fbf4 005a c0000201 05 0202 0200":    MalformedOpen,
		"04 fbf4 005a c0000201 04 0202 4104":    MalformedOpen,
		"04 fbf4 005a c0000201 05 0203 4001 00": MalformedOpen,
	} {
		if _, err := ParseOpen(buildMessage(TypeOpen, body)); getErrorCode(err) != expected {
			t.Errorf("OPEN %s: got %v, expected %v", body, err, expected)
		}
	}
}

func TestHardResetCarriesItsCause(t *testing.T) {
	message := NewNotification(BFDDown).WrapInHardReset().Append(nil)
	if expected := buildMessage(TypeNotification, "06 09 06 0a"); !bytes.Equal(message, expected) {
		t.Errorf("encoded %x, expected %x", message, expected)
	}
	if text := ParseNotification(message).Error(); text != "NOTIFICATION 6/9 hard reset (6/10 BFD down)" {
		t.Errorf("error text is %q", text)
	}
	largest := NewNotification(OptionalAttributeError, make([]byte, 60000)...).WrapInHardReset().Append(nil)
	if len(largest) != MaxMessageLength {
		t.Errorf("largest NOTIFICATION has %d bytes, expected %d", len(largest), MaxMessageLength)
	}
}

func TestRouteRefresh(t *testing.T) {
	refresh, message := RouteRefresh{route.IPv6, RefreshBegin}, buildMessage(TypeRouteRefresh, "0002 01 01")
	decoded, isSupported, err := ParseRouteRefresh(message)
	if decoded != refresh || !isSupported || err != nil || !bytes.Equal(refresh.Append(nil), message) {
		t.Errorf("decoded %+v, %t, %v and encoded %x", decoded, isSupported, err, refresh.Append(nil))
	}
	if _, isSupported, err := ParseRouteRefresh(buildMessage(TypeRouteRefresh, "0003 00 01")); isSupported || err != nil {
		t.Errorf("unknown family: got %t, %v", isSupported, err)
	}
	if _, _, err := ParseRouteRefresh(buildMessage(TypeRouteRefresh, "0001")); getErrorCode(err) != InvalidRefreshLength {
		t.Errorf("short message: got %v", err)
	}
}

func TestEndOfRIB(t *testing.T) {
	for body, expected := range map[string]string{
		"0000 0000":                  "ipv4",
		"0000 0006 800f03 000201":    "ipv6",
		"0000 0007 900f0003 000201":  "ipv6",
		"0000 0006 800f03 000180":    "", // unsupported family
		"0000 0007 800f04 000201 00": "", // withdraws ::/0
		"0001 00 0000":               "", // withdraws 0.0.0.0/0
		"0000 0004 400601 00":        "", // empty only after attribute discard
	} {
		if family, isMarker := ParseEndOfRIB(buildMessage(TypeUpdate, body)); isMarker != (expected != "") || isMarker && family.String() != expected {
			t.Errorf("UPDATE %s: got %s, %t, expected %q", body, family, isMarker, expected)
		}
	}
	expected := append(buildMessage(TypeUpdate, "0000 0000"), buildMessage(TypeUpdate, "0000 0006 800f03 000201")...)
	if encoded := AppendEndOfRIB(AppendEndOfRIB(nil, route.IPv4), route.IPv6); !bytes.Equal(encoded, expected) {
		t.Errorf("encoded %x, expected %x", encoded, expected)
	}
}
