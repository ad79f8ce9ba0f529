package route

// SourceID identifies the origin of a route. The FIB's directory maps it to a
// neighbor address, so it means the same in every epoch.
type SourceID uint16

// Reserved sources. Neighbors get dense IDs from FirstNeighborSource up.
const (
	NoSource SourceID = iota
	// LocalSource covers static, discard and locally originated routes.
	LocalSource
	FirstNeighborSource
)

// PortID identifies a next hop. The FIB's directory maps it to a port name, so
// it means the same in every epoch.
type PortID uint16

// Reserved next hops. Configured ports get dense IDs from FirstPort up.
const (
	NoPort PortID = iota
	// DiscardPort drops packets.
	DiscardPort
	FirstPort
)

// Entry is the forwarding state of one prefix. The zero Entry means no route.
type Entry struct {
	Source SourceID
	Port   PortID
	// Backup is the port of the best path that avoids Port, or NoPort. Cards
	// use it while Port is down, without waiting for the processor. It may instead be a
	// multipath set that includes Port, whose members then share the flows and replace each other.
	Backup PortID
	// Stale is set while Source is restarting and has not resent the route.
	Stale bool
	// Flags play no part in forwarding, and lookups on a card return none.
	Flags EntryFlags
}

// EntryFlags tell a processor without tables what the paths of an entry were.
type EntryFlags uint8

const (
	// HasOtherPath is set unless the entry's path is known to be the only usable one.
	HasOtherPath EntryFlags = 1 << iota
	// HasGuessedSource marks an entry that has moved to its backup port. Its source is a neighbor on that port.
	HasGuessedSource
)

const (
	// StoredFingerprintBits is the size of the fingerprint that the cards keep.
	StoredFingerprintBits = 62
	// ShortFingerprintBits is the size of its part in an encoded annotation, which is all that a snapshot without fingerprints has.
	ShortFingerprintBits = 14
)

// TruncateFingerprint returns the low bitCount bits of fingerprint, and 0 only for 0.
func TruncateFingerprint(fingerprint uint64, bitCount int) uint64 {
	return max(fingerprint%(1<<bitCount), min(fingerprint, 1))
}

// HasOtherAttributes reports whether fingerprint is known to differ from stored, which the cards have kept and which may be 0 or short.
func HasOtherAttributes(stored, fingerprint uint64) bool {
	if stored < 1<<ShortFingerprintBits {
		return stored != 0 && stored != TruncateFingerprint(fingerprint, ShortFingerprintBits)
	}
	return stored != TruncateFingerprint(fingerprint, StoredFingerprintBits)
}

// Change installs Entry for Prefix. The zero Entry removes the prefix.
type Change struct {
	Prefix Prefix
	Entry  Entry
	// Fingerprint is a hash of the attributes that the prefix is advertised with,
	// and is the same in every process. It is 0 if there are none or they are unknown.
	Fingerprint uint64
}
