package bgp

import (
	"encoding/binary"
	"math"
	"net/netip"
	"time"

	"nsfr/internal/wire/route"
)

// ASTrans replaces a four-byte AS number in a two-byte field (RFC 6793).
const ASTrans = 23456

// MaxRestartTime is the largest Restart Time that an OPEN can carry.
const MaxRestartTime = restartTimeMask * time.Second

const (
	version       = 4
	minOpenLength = HeaderLength + 10

	parameterCapabilities = 2
	// parameterExtended announces two-byte parameter lengths (RFC 9072).
	parameterExtended = 255

	capabilityMultiprotocol   = 1
	capabilityRouteRefresh    = 2
	capabilityExtendedMessage = 6
	capabilityRole            = 9
	capabilityGracefulRestart = 64
	capabilityFourByteAS      = 65
	capabilityEnhancedRefresh = 70

	restartStateFlag    = 0x8000
	notificationFlag    = 0x4000
	restartTimeMask     = 0x0fff
	forwardingStateFlag = 0x80
)

// Open is an OPEN message with the capabilities that this package knows.
type Open struct {
	// AS comes from the four-byte AS capability if that is present.
	AS       uint32
	HoldTime time.Duration
	RouterID netip.Addr
	// Families is IPv4 alone if the sender has no multiprotocol capability.
	Families        route.FamilySet
	FourByteAS      bool
	RouteRefresh    bool
	EnhancedRefresh bool
	ExtendedMessage bool
	GracefulRestart GracefulRestart
	Role            Role `json:",omitzero"`
}

// GracefulRestart is capability 64 (RFC 4724 section 3, RFC 8538 section 2).
type GracefulRestart struct {
	// Present is false if the OPEN lacks the capability.
	Present bool `json:"present"`
	// Restarted is the R bit.
	Restarted bool `json:"restarted"`
	// Notification is the N bit.
	Notification bool          `json:"notification"`
	RestartTime  time.Duration `json:"restart_time"`
	// Families lists the families whose routes a helper should retain.
	Families route.FamilySet `json:"families"`
	// Forwarding holds the F bit of each listed family.
	Forwarding route.FamilySet `json:"forwarding"`
}

// HasExtensions reports whether a capability offers anything beyond RFC 4271.
func (o *Open) HasExtensions() bool {
	return o.Families[route.IPv6] || o.FourByteAS || o.RouteRefresh || o.EnhancedRefresh || o.ExtendedMessage ||
		o.GracefulRestart.Present || o.Role != NoRole
}

// Append appends the message. RouterID must be an IPv4 address.
func (o *Open) Append(buffer []byte) []byte {
	var parameters []byte
	if capabilities := o.encodeCapabilities(); len(capabilities) > 0 {
		parameters = appendOption(nil, parameterCapabilities, capabilities)
	}
	buffer = AppendHeader(buffer, TypeOpen, minOpenLength+len(parameters))
	buffer = append(buffer, version)
	buffer = binary.BigEndian.AppendUint16(buffer, narrowAS(o.AS))
	buffer = binary.BigEndian.AppendUint16(buffer, uint16(o.HoldTime/time.Second))
	buffer = append(buffer, o.RouterID.AsSlice()...)
	return append(append(buffer, byte(len(parameters))), parameters...)
}

func encodeFamilyCapabilities(families route.FamilySet) (buffer []byte) {
	for _, family := range route.Families {
		if families[family] {
			buffer = appendOption(buffer, capabilityMultiprotocol, append(appendAFI(nil, family), 0, safiUnicast))
		}
	}
	return buffer
}

// NewUnsupportedFamilies returns the NOTIFICATION for an OPEN that has none of
// families. It lists their capabilities (RFC 5492 section 5).
func NewUnsupportedFamilies(families route.FamilySet) *Notification {
	return NewNotification(UnsupportedCapability, encodeFamilyCapabilities(families)...)
}

func (o *Open) encodeCapabilities() []byte {
	buffer := encodeFamilyCapabilities(o.Families)
	if o.RouteRefresh {
		buffer = appendOption(buffer, capabilityRouteRefresh, nil)
	}
	if o.ExtendedMessage {
		buffer = appendOption(buffer, capabilityExtendedMessage, nil)
	}
	if o.Role != NoRole {
		buffer = appendOption(buffer, capabilityRole, []byte{byte(o.Role - 1)})
	}
	if o.GracefulRestart.Present {
		buffer = appendOption(buffer, capabilityGracefulRestart, o.GracefulRestart.encode())
	}
	if o.FourByteAS {
		buffer = appendOption(buffer, capabilityFourByteAS, binary.BigEndian.AppendUint32(nil, o.AS))
	}
	if o.EnhancedRefresh {
		buffer = appendOption(buffer, capabilityEnhancedRefresh, nil)
	}
	return buffer
}

func (g *GracefulRestart) encode() []byte {
	header := uint16(min(g.RestartTime, MaxRestartTime) / time.Second)
	if g.Restarted {
		header |= restartStateFlag
	}
	if g.Notification {
		header |= notificationFlag
	}
	value := binary.BigEndian.AppendUint16(nil, header)
	for _, family := range route.Families {
		if !g.Families[family] {
			continue
		}
		var flags byte
		if g.Forwarding[family] {
			flags = forwardingStateFlag
		}
		value = append(appendAFI(value, family), safiUnicast, flags)
	}
	return value
}

// appendOption appends an optional parameter or a capability.
func appendOption(buffer []byte, code byte, value []byte) []byte {
	return append(append(buffer, code, byte(len(value))), value...)
}

// cutOption splits off the first optional parameter or capability, whose length
// field has lengthSize bytes.
func cutOption(data []byte, lengthSize int) (code byte, value, rest []byte, err error) {
	start := 1 + lengthSize
	if len(data) < start {
		return 0, nil, nil, NewNotification(MalformedOpen)
	}
	length := 0
	for _, digit := range data[1:start] {
		length = length<<8 | int(digit)
	}
	if len(data) < start+length {
		return 0, nil, nil, NewNotification(MalformedOpen)
	}
	return data[0], data[start : start+length], data[start+length:], nil
}

func narrowAS(as uint32) uint16 {
	if as > math.MaxUint16 {
		return ASTrans
	}
	return uint16(as)
}

// ParseOpen decodes an OPEN whose header ParseHeader accepted, and applies the
// checks of RFC 4271 section 6.2 that need no configuration. It ignores unknown
// capabilities.
func ParseOpen(message []byte) (Open, error) {
	body := message[HeaderLength:]
	if body[0] != version {
		return Open{}, NewNotification(UnsupportedVersion, 0, version)
	}
	open := Open{
		AS:       uint32(binary.BigEndian.Uint16(body[1:])),
		HoldTime: time.Duration(binary.BigEndian.Uint16(body[3:])) * time.Second,
		RouterID: netip.AddrFrom4([4]byte(body[5:9])),
	}
	capabilities, err := collectCapabilities(int(body[9]), body[10:])
	if err == nil {
		err = open.parseCapabilities(capabilities)
	}
	switch {
	case err != nil:
		return Open{}, err
	case open.AS == 0: // RFC 7607
		return Open{}, NewNotification(BadPeerAS)
	case open.HoldTime > 0 && open.HoldTime < 3*time.Second:
		return Open{}, NewNotification(UnacceptableHoldTime)
	case open.RouterID.IsUnspecified(): // RFC 6286
		return Open{}, NewNotification(BadIdentifier)
	}
	return open, nil
}

// collectCapabilities concatenates the values of all optional parameters.
func collectCapabilities(length int, parameters []byte) ([]byte, error) {
	lengthSize := 1
	if length > 0 && len(parameters) >= 3 && parameters[0] == parameterExtended {
		lengthSize, length, parameters = 2, int(binary.BigEndian.Uint16(parameters[1:])), parameters[3:]
	}
	if length != len(parameters) {
		return nil, NewNotification(MalformedOpen)
	}
	var capabilities []byte
	for len(parameters) > 0 {
		code, value, rest, err := cutOption(parameters, lengthSize)
		if err != nil {
			return nil, err
		}
		if code != parameterCapabilities {
			return nil, NewNotification(UnsupportedParameter)
		}
		capabilities, parameters = append(capabilities, value...), rest
	}
	return capabilities, nil
}

func (o *Open) parseCapabilities(capabilities []byte) error {
	hasMultiprotocol := false
	for len(capabilities) > 0 {
		code, value, rest, err := cutOption(capabilities, 1)
		if err != nil {
			return err
		}
		if !o.setCapability(code, value) {
			return NewNotification(MalformedOpen)
		}
		hasMultiprotocol = hasMultiprotocol || code == capabilityMultiprotocol
		capabilities = rest
	}
	if !hasMultiprotocol {
		o.Families[route.IPv4] = true
	}
	return nil
}

// setCapability records one capability and reports whether its length is valid.
func (o *Open) setCapability(code byte, value []byte) bool {
	switch code {
	case capabilityMultiprotocol:
		if len(value) != 4 {
			return false
		}
		if family, isSupported := parseFamily(value, value[3]); isSupported {
			o.Families[family] = true
		}
	case capabilityFourByteAS:
		if len(value) != 4 {
			return false
		}
		o.FourByteAS, o.AS = true, binary.BigEndian.Uint32(value)
	case capabilityGracefulRestart:
		if len(value)%4 != 2 {
			return false
		}
		o.GracefulRestart = parseGracefulRestart(value) // The last instance applies.
	case capabilityRole:
		if len(value) != 1 {
			return false
		}
		o.Role = o.Role.merge(value[0])
	case capabilityRouteRefresh:
		o.RouteRefresh = true
	case capabilityEnhancedRefresh:
		o.EnhancedRefresh = true
	case capabilityExtendedMessage:
		o.ExtendedMessage = true
	}
	return true
}

func parseGracefulRestart(value []byte) GracefulRestart {
	header := binary.BigEndian.Uint16(value)
	capability := GracefulRestart{
		Present:      true,
		Restarted:    header&restartStateFlag != 0,
		Notification: header&notificationFlag != 0,
		RestartTime:  time.Duration(header&restartTimeMask) * time.Second,
	}
	for entry := value[2:]; len(entry) > 0; entry = entry[4:] {
		if family, isSupported := parseFamily(entry, entry[2]); isSupported {
			capability.Families[family] = true
			capability.Forwarding[family] = entry[3]&forwardingStateFlag != 0
		}
	}
	return capability
}
