package isis

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	wire "nsfr/internal/wire/isis"
	"nsfr/internal/wire/route"
)

// Receive handles an LSP or SNP from port. An error says why it has discarded and counted the PDU.
func (i *Instance) Receive(port route.PortID, data []byte, now time.Time) error {
	err := i.dispatchPDU(port, data, now)
	i.counters.Drops.CountError(err)
	return err
}

func (i *Instance) dispatchPDU(port route.PortID, data []byte, now time.Time) error {
	source := i.findCircuit(port)
	if source == nil || !source.isUp() {
		return fmt.Errorf("port %d has no adjacency", port)
	}
	pdu, err := wire.Decode(data, i.config.Key)
	if err != nil {
		return err
	}
	switch pdu := pdu.(type) {
	case *wire.LSP:
		return i.receiveLSP(source, pdu, now)
	case *wire.SNP:
		return i.receiveSNP(source, pdu)
	default:
		return fmt.Errorf("%w: a hello is for the line card", wire.ErrUnsupported)
	}
}

// receiveLSP is ISO 10589 section 7.3.15.1.
func (i *Instance) receiveLSP(source *circuit, lsp *wire.LSP, now time.Time) error {
	i.counters.ReceivedLSPs++
	i.confirmNeighborLSP(source, lsp)
	stored := i.database.entries[lsp.ID]
	switch {
	case stored == nil && lsp.IsPurge():
		delete(i.overload.awaited, lsp.ID)
		source.queueSummary(lsp.Summary)
	case stored != nil && lsp.Compare(stored.Summary) < 0:
		source.queueLSP(lsp.ID)
	case stored != nil && lsp.Compare(stored.Summary) == 0:
		source.queueSummary(lsp.Summary)
	case lsp.ID.GetSystemID() == i.config.SystemID:
		i.supersedeOwnLSP(source, lsp.Summary)
	case i.database.size+i.database.getGrowth(lsp) > max(MaxDatabaseSize, i.database.size):
		i.reportDatabaseFull(now)
		return fmt.Errorf("LSP %s exceeds the database limit of %d bytes", lsp.ID, MaxDatabaseSize)
	default:
		lifetime := zeroAgeLifetime
		if !lsp.IsPurge() {
			lifetime = max(time.Duration(lsp.Lifetime)*time.Second, minReceivedLifetime)
		}
		i.install(lsp, lifetime, now)
		i.flood(lsp.ID)
		source.queueSummary(lsp.Summary)
	}
	return nil
}

// supersedeOwnLSP answers a version that an earlier life of this router left with a newer LSP or a purge (section 7.3.16.1).
func (i *Instance) supersedeOwnLSP(source *circuit, held wire.Summary) {
	i.counters.SupersededLSPs++
	if i.counters.SupersededLSPs == 1 {
		i.origination = throttle{} // That LSP can draw transit traffic until it is replaced (RFC 3277).
	}
	i.superseded[held.ID], i.origination.isRequested = max(i.superseded[held.ID], held.Sequence), true
	delete(source.unacknowledged, held.ID)
}

// receiveSNP is ISO 10589 section 7.3.15.2.
func (i *Instance) receiveSNP(source *circuit, snp *wire.SNP) error {
	if snp.Source != source.adjacency.Neighbor {
		return fmt.Errorf("SNP from system %s, expected %s", snp.Source, source.adjacency.Neighbor)
	}
	for _, summary := range snp.Entries {
		stored := i.database.entries[summary.ID]
		switch isNewer := stored == nil || summary.Compare(stored.Summary) > 0; {
		case stored == nil && (summary.IsPurge() || summary.Sequence == 0):
			delete(i.overload.awaited, summary.ID)
		case isNewer && summary.ID.GetSystemID() == i.config.SystemID:
			i.supersedeOwnLSP(source, summary) // The LSP itself may have the digest of an earlier password.
		case isNewer:
			i.requestLSP(source, summary)
		case summary.Compare(stored.Summary) < 0:
			source.queueLSP(summary.ID)
		default:
			delete(source.unacknowledged, summary.ID)
		}
	}
	if !snp.IsComplete {
		return nil
	}
	if !source.hasReceivedCSNP {
		// The neighbor's side of the adjacency may have been too late for the first CSNPs.
		source.hasReceivedCSNP, source.nextCSNPAt = true, time.Time{}
	}
	if snp.First == 0 || snp.First-1 <= source.describedUntil {
		source.describedUntil = max(source.describedUntil, snp.Last)
	}
	compareID := func(summary wire.Summary, id wire.LSPID) int { return cmp.Compare(summary.ID, id) }
	slices.SortFunc(snp.Entries, func(a, b wire.Summary) int { return compareID(a, b.ID) })
	for _, stored := range i.database.getRange(snp.First, snp.Last) {
		if _, isListed := slices.BinarySearchFunc(snp.Entries, stored.ID, compareID); !isListed && !stored.IsPurge() {
			source.queueLSP(stored.ID)
		}
	}
	return nil
}

// requestLSP asks source for the newer version that summary names.
func (i *Instance) requestLSP(source *circuit, summary wire.Summary) {
	if i.IsStarting() && len(i.overload.awaited) < MaxDatabaseSize/entryOverhead {
		i.overload.awaited[summary.ID] = summary.Sequence
	}
	summary.Sequence = 0
	source.queueSummary(summary)
}

// flood queues an LSP on every circuit.
func (i *Instance) flood(id wire.LSPID) {
	for _, current := range i.circuits {
		if current.isUp() {
			current.queueLSP(id)
		}
	}
}
