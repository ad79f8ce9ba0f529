package bfd

import (
	"bytes"
	"errors"
	"slices"
	"testing"
	"time"

	"nsfr/internal/platform/monotonic"
)

var exampleWire = []byte{
	0x23, 0xe8, 3, 24,
	0, 0, 0, 1,
	0, 0, 0, 2,
	0, 0, 0xc3, 0x50,
	0, 0x01, 0x86, 0xa0,
	0, 0, 0, 0,
}

func TestPacketWireForm(t *testing.T) {
	expected := Packet{
		State: Up, Diagnostic: NeighborSignaledDown, Poll: true, ControlPlaneIndependent: true, Multiplier: 3,
		MyDiscriminator: 1, YourDiscriminator: 2,
		DesiredTransmitInterval: 50 * time.Millisecond, RequiredReceiveInterval: 100 * time.Millisecond,
	}
	if actual, err := ParsePacket(exampleWire); err != nil || actual != expected {
		t.Errorf("decoded %+v, %v, expected %+v", actual, err, expected)
	}
	if actual := new(expected.Encode())[:]; !bytes.Equal(actual, exampleWire) {
		t.Errorf("encoded %x, expected %x", actual, exampleWire)
	}
}

func TestParsePacketDiscardsInvalidPackets(t *testing.T) {
	for _, test := range []struct {
		name     string
		offset   int
		value    byte
		expected error
	}{
		{"version 2", 0, 0x40, errVersion},
		{"Multipoint", 1, 0xc1, errFlags},
		{"Authentication", 1, 0xc4, errFlags},
		{"multiplier 0", 2, 0, errMultiplier},
		{"length 23", 3, 23, errLength},
		{"length beyond the datagram", 3, 25, errLength},
		{"My Discriminator 0", 7, 0, errDiscriminator},
		{"Your Discriminator 0 while Up", 11, 0, errDiscriminator},
	} {
		wire := slices.Clone(exampleWire)
		wire[test.offset] = test.value
		if _, err := ParsePacket(wire); !errors.Is(err, test.expected) {
			t.Errorf("%s: error is %v, expected %v", test.name, err, test.expected)
		}
	}
}

// FuzzReceive feeds a sequence of packets to the decoder and a state machine.
func FuzzReceive(f *testing.F) {
	initial := Packet{State: Init, Multiplier: 3, MyDiscriminator: 1, YourDiscriminator: 2, RequiredReceiveInterval: time.Second}
	f.Add(append(new(initial.Encode())[:], exampleWire...))
	f.Fuzz(func(t *testing.T, data []byte) {
		now := monotonic.Time(time.Second)
		machine := NewMachine(defaultParameters, 2, now)
		for wire := range slices.Chunk(data, PacketSize) {
			now = now.Add(time.Millisecond)
			packet, err := ParsePacket(wire)
			if err != nil {
				continue
			}
			if decoded, err := ParsePacket(new(packet.Encode())[:]); err != nil || decoded != packet {
				t.Fatalf("%+v became %+v, %v", packet, decoded, err)
			}
			machine.Receive(packet, now)
			machine.Expire(now)
			reply, err := ParsePacket(new(machine.BuildPacket().Encode())[:])
			if err != nil || reply.Poll && reply.Final || reply.State != Up && reply.DesiredTransmitInterval < time.Second {
				t.Fatalf("reply %+v is invalid: %v", reply, err)
			}
			if interval := machine.GetTransmitInterval(); interval != 0 && interval < defaultParameters.Interval {
				t.Fatalf("the neighbor lowered the transmit interval to %s", interval)
			}
		}
	})
}
