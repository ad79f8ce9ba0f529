package workload

import (
	"fmt"
	"maps"
	"slices"

	"nsfr/internal/wire/bgp"
	"nsfr/internal/wire/mrt"
	"nsfr/internal/wire/route"
)

// dumpVisitor receives one route of a dump. attributes is nil for a withdrawal.
type dumpVisitor func(key peerKey, prefix route.Prefix, attributes *bgp.Attributes)

func (u *Universe) loadDumps() error {
	recorded := recording{prefixNumbers: map[route.Prefix]uint32{}, peersByKey: map[peerKey]*recordedPeer{}}
	if err := u.readDump(u.Spec.RIBFile, "RIB dump", recorded.addRoute, mrt.RIBRoute); err != nil {
		return err
	}
	if err := u.readDump(u.Spec.UpdateFile, "update dump", recorded.addUpdate, mrt.Announcement, mrt.Withdrawal); err != nil {
		return err
	}
	return recorded.buildUniverse(u)
}

// readDump passes the entries of the given kinds to visit, and notes the
// others. It does nothing for an empty path.
func (u *Universe) readDump(path, format string, visit dumpVisitor, kinds ...mrt.Kind) error {
	if path == "" {
		return nil
	}
	var usedCount, skippedCount int
	summary, err := mrt.ReadFile(path, func(entry *mrt.Entry) error {
		if !slices.Contains(kinds, entry.Kind) {
			skippedCount++
			return nil
		}
		usedCount++
		visit(peerKey{entry.Peer.Address, entry.Peer.AS}, entry.Prefix, entry.Attributes)
		return nil
	})
	if err != nil {
		return err
	}
	if usedCount == 0 {
		return fmt.Errorf("%s is no usable %s: it has %d RIB routes, %d announcements and %d withdrawals; notes: %v",
			path, format, summary.RouteCount, summary.AnnouncementCount, summary.WithdrawalCount, summary.Notes)
	}
	for _, note := range slices.Sorted(maps.Keys(summary.Notes)) {
		u.addNote(summary.Notes[note], path+": "+note)
	}
	u.addNote(skippedCount, path+": state changes and other entries that are not replayed")
	return nil
}
