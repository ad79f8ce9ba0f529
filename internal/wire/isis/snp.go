package isis

import (
	"encoding/binary"
	"slices"
)

const (
	csnpHeaderSize = 33

	// MaxOriginatedSize bounds the LSPs and SNPs that this router creates. It is below the customary
	// 1,492 bytes, so that they also fit into a tunnel over Ethernet.
	MaxOriginatedSize = 1400
	// MaxSNPEntryCount is the number of entries that keep a signed CSNP within MaxOriginatedSize.
	MaxSNPEntryCount = 83
)

// SNP is a complete or partial sequence numbers PDU.
type SNP struct {
	Source SystemID
	// IsComplete marks a CSNP, which lists every LSP of the sender from First to Last, inclusive.
	IsComplete  bool
	First, Last LSPID
	Entries     []Summary
}

// Encode returns the PDU, signed unless key is empty.
func (s *SNP) Encode(key string) []byte {
	pduType := TypePSNP
	if s.IsComplete {
		pduType = TypeCSNP
	}
	header := appendCommonHeader(make([]byte, 0, csnpHeaderSize+authenticationTLVSize+(summarySize+1)*len(s.Entries)+1), pduType)
	header = appendUint(append(header, 0, 0), s.Source.GetNodeID(), nodeIDSize)
	if s.IsComplete {
		header = appendUint(header, s.First, lspIDSize)
		header = appendUint(header, s.Last, lspIDSize)
	}
	writer := newTLVWriter(header, key)
	var buffer [summarySize]byte
	for _, entry := range s.Entries {
		writer.appendEntry(tlvLSPEntries, entry.appendTo(buffer[:0])...)
	}
	return finishPDU(writer.data, key)
}

func (s *SNP) decode(data []byte, tlvs tlvSequence) error {
	s.Source = SystemID(readUint(data[10:][:systemIDSize]))
	if s.IsComplete {
		s.First, s.Last = LSPID(binary.BigEndian.Uint64(data[17:])), LSPID(binary.BigEndian.Uint64(data[25:]))
	}
	if s.First > s.Last {
		return newMalformedError("the CSNP range from %s to %s is empty", s.First, s.Last)
	}
	return tlvs.decodeEach(func(tlvType byte, value []byte) bool {
		if tlvType != tlvLSPEntries {
			return true
		}
		if len(value)%summarySize != 0 {
			return false
		}
		for entry := range slices.Chunk(value, summarySize) {
			s.Entries = append(s.Entries, decodeSummary(entry))
		}
		return true
	})
}
