//go:build blackbox

package router

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"nsfr/test/blackbox/wire"
)

// validateUpdate returns the first violation of RFC 4271, 6793, 7606 or 7607 in an announcement.
func validateUpdate(update wire.UpdateMessage, asSize int, isInternal bool) error {
	const optionalTransitive = wire.FlagOptional | wire.FlagTransitive
	if len(update.Announced) == 0 {
		return nil
	}
	path, err := wire.ParseASPath(asSize, update.Attributes[wire.AttributeASPath].Value)
	if err != nil || slices.Contains(path, 0) || !isInternal && (len(path) == 0 || path[0] != routerAS) {
		return fmt.Errorf("AS_PATH %v: %w", path, err)
	}
	if _, hasPreference := update.Attributes[wire.AttributeLocalPreference]; hasPreference != isInternal {
		return fmt.Errorf("the presence of LOCAL_PREF is %v", hasPreference)
	}
	for typeCode, entry := range update.Attributes {
		size, flags := len(entry.Value), entry.Flags
		isList := func(elementSize int) bool {
			return flags&^wire.FlagPartial == optionalTransitive && size > 0 && size%elementSize == 0
		}
		isValid := flags == optionalTransitive|wire.FlagPartial
		switch typeCode {
		case wire.AttributeOrigin:
			isValid = flags == wire.FlagTransitive && size == 1 && entry.Value[0] < 3
		case wire.AttributeASPath:
			isValid = flags == wire.FlagTransitive
		case wire.AttributeNextHop, wire.AttributeLocalPreference:
			isValid = flags == wire.FlagTransitive && size == 4
		case wire.AttributeMED, wire.AttributeOriginatorID:
			isValid = flags == wire.FlagOptional && size == 4 && isInternal
		case wire.AttributeClusterList:
			isValid = flags == wire.FlagOptional && size > 0 && size%4 == 0 && isInternal
		case 6:
			isValid = flags == wire.FlagTransitive && size == 0
		case wire.AttributeAggregator:
			isValid = isList(size) && size == asSize+4
		case wire.AttributeCommunities:
			isValid = isList(4)
		case wire.AttributeExtendedCommunities:
			isValid = isList(8)
		case wire.AttributeLargeCommunities:
			isValid = isList(12)
		case wire.AttributeAS4Aggregator:
			isValid = isList(size) && size == 8 && asSize == 2
		case wire.AttributeAS4Path:
			widePath, err := wire.ParseASPath(4, entry.Value)
			isValid = isList(1) && asSize == 2 && err == nil && len(widePath) == len(path)
		case wire.AttributeMPReach:
			isValid = flags == wire.FlagOptional && size == 16
		}
		if !isValid {
			return fmt.Errorf("attribute %d has flags %#x and value %.64x", typeCode, flags, entry.Value)
		}
	}
	return nil
}

// generateIrregularUpdate returns an UPDATE whose errors, if any, do not reset the session.
func generateIrregularUpdate(random *rand.Rand, s *speaker, unknownTypes []byte) []byte {
	prefixes := generatePrefixes(random.IntN(2000), 1+random.IntN(3))
	base := s.buildAttributes(wire.AFIIPv4, slices.Repeat([]uint32{174}, []int{0, 1, 2, 7, 8, 62, 63, 253, 254, 255, 600}[random.IntN(11)])...)
	var list [][]byte
	for typeCode := range byte(6) {
		if entry, isPresent := base[typeCode]; isPresent {
			list = append(list, wire.AppendAttribute(nil, typeCode, entry.Flags, entry.Value))
		}
	}
	totalSize := 0
	for range random.IntN(5) {
		typeCode := []byte{1, 2, 3, 4, 5, 6, 7, 7, 8, 8, 9, 10, 16, 16, 17, 17, 18, 32, 32, 0, 0, 0, 0}[random.IntN(23)]
		flags, isKnown := map[byte]byte{1: 0x40, 2: 0x40, 3: 0x40, 4: 0x80, 5: 0x40, 6: 0x40, 9: 0x80, 10: 0x80}[typeCode]
		if !isKnown {
			flags = 0xc0
		}
		count := []int{1, 1, 1, 2, 3, 21, 22, 32, 64, 255}[random.IntN(10)]
		if random.IntN(100) == 0 {
			count = random.IntN(8000)
		}
		size := map[byte]int{0: count, 1: 1, 2: 2 + s.getASSize()*count, 3: 4, 4: 4, 5: 4, 7: s.getASSize() + 4, 8: 4 * count, 9: 4, 10: 4 * count, 16: 8 * count, 17: 2 + 4*count, 18: 8, 32: 12 * count}[typeCode]
		if random.IntN(8) == 0 {
			size = random.IntN(14)
		}
		if totalSize += size; totalSize > 62000 {
			break
		}
		value := make([]byte, size)
		for index := range value {
			value[index] = []byte{0, 1, 2, 0xff, byte(random.Uint32()), byte(random.Uint32())}[random.IntN(6)]
		}
		if (typeCode == wire.AttributeASPath || typeCode == wire.AttributeAS4Path) && size > 2 {
			value[0], value[1] = []byte{2, 2, 2, 2, 1, 3, 4}[random.IntN(7)], byte(count)
		}
		if typeCode == wire.AttributeAggregator && size == 6 && random.IntN(2) == 0 {
			wire.NetworkOrder.PutUint16(value, wire.ASTrans)
		}
		if random.IntN(6) == 0 {
			flags ^= 1 << random.IntN(8)
		}
		if typeCode == 0 {
			typeCode, flags = unknownTypes[random.IntN(len(unknownTypes))], flags|wire.FlagOptional
		}
		if flags&wire.FlagExtendedLength != 0 {
			list = append(list, append([]byte{flags, typeCode, byte(size >> 8), byte(size)}, value...))
		} else {
			list = append(list, wire.AppendAttribute(nil, typeCode, flags, value))
		}
	}
	if random.IntN(3) == 0 {
		if list = append(list, encodeReach(wire.AFIIPv6, s.link.peerIPv6, generateIPv6Prefixes(random.IntN(2000), 1)...)); random.IntN(50) > 0 {
			prefixes = nil
		}
	}
	if random.IntN(2) == 0 {
		random.Shuffle(len(list), func(a, b int) { list[a], list[b] = list[b], list[a] })
	}
	return wire.EncodeUpdate(nil, slices.Concat(list...), wire.EncodePrefixes(prefixes))
}

func TestIrregularUpdatesResetNoSession(t *testing.T) {
	r := newSerialRouter(t)
	for index, as := range []uint32{64501, 64502, 64503, routerAS, routerAS, routerAS} {
		options := speakerOptions{noFourByteAS: index%3 == 0, hasExtendedMessage: index%2 == 0}
		options.onUpdate = func(update wire.UpdateMessage) {
			if err := validateUpdate(update, map[bool]int{true: 2, false: 4}[index%3 == 0], as == routerAS); err != nil && !t.Failed() {
				t.Errorf("speaker %d received an invalid UPDATE: %v", index, err)
			}
		}
		s := r.addSpeaker(as, options)
		s.neighbor["route_reflector_client"], s.neighbor["enforce_first_as"] = as == routerAS, false
	}
	r.addDaemon().startBIRD(nil, "enable extended messages on;", "")
	r.addDaemon().startFRR(nil, "")
	r.addDaemon().startOpenBGPD(nil, "")
	r.addDaemon().startGoBGP(nil, "ipv4")
	r.startRouter()
	for _, d := range r.daemons {
		d.waitUntilEstablished(30 * time.Second)
	}
	random := rand.New(rand.NewPCG(*firstModelSeed, 0))
	for range 3 {
		for index := range 20_000 {
			s := r.speakers[random.IntN(len(r.speakers))]
			if s.sendMessage(generateIrregularUpdate(random, s, []byte{63, 64, 72, 100, 200})); index%20 == 0 {
				time.Sleep(5 * time.Millisecond)
			}
		}
		r.waitUntilReady()
		r.forceTakeover()
	}
	assertEqual(t, "the epoch", r.getRedundancy().Epoch.Counter, 4)
	for _, s := range r.speakers {
		s.requireFirstSession()
		size := readState(s, func(state *speakerState) int { return state.maxMessageSize })
		t.Logf("%s received %d UPDATEs of at most %d bytes", s.port["name"], s.countUpdates(), size)
		assertEqual(t, "whether the message size is valid", size <= wire.StandardMessageSize || s.getOptions().hasExtendedMessage, true)
	}
	for _, d := range r.daemons {
		if status := d.getNeighborStatus(); status.FlapCount+status.RestartCount > 0 {
			t.Errorf("a daemon's session was reset\n%s\n%s", d.describeNeighbor(), d.readLog())
		}
	}
}
