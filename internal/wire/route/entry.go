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

// ShortFingerprintBits is the size of the fingerprint that the cards keep.
const ShortFingerprintBits = 14

// ShortenFingerprint returns 0 only for 0, and leaves a short fingerprint as it is.
func ShortenFingerprint(fingerprint uint64) uint16 {
	return uint16(max(fingerprint%(1<<ShortFingerprintBits), min(fingerprint, 1)))
}

// Change installs Entry for Prefix. The zero Entry removes the prefix.
type Change struct {
	Prefix Prefix
	Entry  Entry
	// Fingerprint is a hash of the attributes that the prefix is advertised with,
	// and is the same in every process. It is 0 if there are none or they are unknown.
	Fingerprint uint64
}
