package emulator

import (
	"nsfr/internal/lab/workload"
	"nsfr/internal/wire/bgp"
	"nsfr/internal/wire/route"
)

// decodedBlock is a series of UPDATEs, reduced to prefix indexes and digests.
type decodedBlock struct {
	sections []decodedSection
	// indexes has workload.NoIndex at the positions in foreign.
	indexes []uint32
	foreign map[int]route.Prefix
	// messages holds the UPDATEs that an UpdateCache can match, with zeroed next hops.
	messages []byte
}

// decodedSection holds the withdrawals or the announcements of one family in one UPDATE.
type decodedSection struct {
	// indexes and message are ranges of the block's fields. message is empty
	// unless this section is all that the UPDATE contains.
	indexes, message span
	// nextHopOffset and nextHopLength locate the next hop in the message.
	nextHopOffset uint16
	nextHopLength uint8
	family        route.Family
	isWithdrawal  bool
	// isLast marks, in a segment, the last of the sections that were added together.
	isLast bool
	digest workload.Digest
}

// getNextHop returns the bytes of message at the position of the section's next hop.
func (s *decodedSection) getNextHop(message []byte) []byte {
	return message[s.nextHopOffset:][:s.nextHopLength]
}

func (b *decodedBlock) getMessage(section *decodedSection) []byte {
	return b.messages[section.message.start:section.message.end]
}

type span struct{ start, end uint32 }

func newSpan(start, length int) span { return span{uint32(start), uint32(start + length)} }

func (s span) getLength() int { return int(s.end - s.start) }

// decoder builds a decodedBlock. It looks up all prefixes together, so that their cache misses overlap.
type decoder struct {
	block decodedBlock
	// batch has a placeholder for each of ipv6Prefixes.
	batch        workload.LookupBatch
	ipv6Prefixes []positionedPrefix
}

type positionedPrefix struct {
	position int
	prefix   route.Prefix
}

// addSection requires four readable bytes behind routes.NLRI. attributes is nil for withdrawals.
func (d *decoder) addSection(routes *bgp.Routes, attributes *bgp.Attributes) error {
	start, addPrefixes := len(d.batch.Prefixes), d.addIPv4Prefixes
	if routes.Family == route.IPv6 {
		addPrefixes = d.addIPv6Prefixes
	}
	err := addPrefixes(routes.NLRI)
	section := decodedSection{indexes: newSpan(start, len(d.batch.Prefixes)-start), family: routes.Family, isWithdrawal: attributes == nil}
	if attributes != nil {
		section.digest = workload.DigestReceived(attributes)
	}
	d.block.sections = append(d.block.sections, section)
	return err
}

func (d *decoder) addIPv4Prefixes(nlri []byte) error {
	prefixes := d.batch.Prefixes
	for len(nlri) > 0 {
		size := bgp.GetPrefixSize(nlri[0])
		if nlri[0] > 32 || size > len(nlri) {
			return bgp.ErrInvalidNLRI
		}
		prefixes, nlri = append(prefixes, workload.DecodeIPv4Prefix(nlri[:5])), nlri[size:]
	}
	d.batch.Prefixes = prefixes
	return nil
}

func (d *decoder) addIPv6Prefixes(nlri []byte) error {
	for len(nlri) > 0 {
		prefix, size := bgp.DecodePrefix(route.IPv6, nlri)
		if size == 0 {
			return bgp.ErrInvalidNLRI
		}
		d.ipv6Prefixes = append(d.ipv6Prefixes, positionedPrefix{len(d.batch.Prefixes), prefix})
		d.batch.Prefixes, nlri = append(d.batch.Prefixes, workload.IPv4Prefix{}), nlri[size:]
	}
	return nil
}

// keepMessage stores the UPDATE whose only section was added last. nextHop is a
// slice of message, or empty.
func (d *decoder) keepMessage(message, nextHop []byte) {
	section := &d.block.sections[len(d.block.sections)-1]
	for offset := 0; len(nextHop) > 0 && section.nextHopLength == 0 && offset < len(message); offset++ {
		if &message[offset] == &nextHop[0] {
			section.nextHopOffset, section.nextHopLength = uint16(offset), uint8(len(nextHop))
		}
	}
	section.message = newSpan(len(d.block.messages), len(message))
	d.block.messages = append(d.block.messages, message...)
	clear(section.getNextHop(d.block.getMessage(section)))
}

// finishBlock returns the block, which is valid until resetBlock.
func (d *decoder) finishBlock(universe *workload.Universe) *decodedBlock {
	universe.FindIndexes(&d.batch)
	block := &d.block
	block.indexes = d.batch.Indexes
	if block.foreign == nil {
		block.foreign = map[int]route.Prefix{}
	}
	ipv6Prefixes := d.ipv6Prefixes
	for position, ipv4 := range d.batch.Prefixes {
		if len(ipv6Prefixes) > 0 && ipv6Prefixes[0].position == position {
			if block.indexes[position], _ = universe.FindIndex(ipv6Prefixes[0].prefix); block.indexes[position] == workload.NoIndex {
				block.foreign[position] = ipv6Prefixes[0].prefix
			}
			ipv6Prefixes = ipv6Prefixes[1:]
		} else if block.indexes[position] == workload.NoIndex {
			block.foreign[position] = route.PrefixFromIPv4(ipv4.Address, ipv4.Length)
		}
	}
	return block
}

func (d *decoder) resetBlock() {
	clear(d.block.foreign)
	d.block.sections, d.block.messages = d.block.sections[:0], d.block.messages[:0]
	d.batch.Prefixes, d.ipv6Prefixes = d.batch.Prefixes[:0], d.ipv6Prefixes[:0]
}
