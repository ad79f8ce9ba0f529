package workload

import (
	"fmt"
	"maps"
	"slices"
	"strings"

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
	var usedCount, skippedCount, setCount int
	summary, err := mrt.ReadFile(path, func(entry *mrt.Entry) error {
		if !slices.Contains(kinds, entry.Kind) {
			skippedCount++
			return nil
		}
		usedCount++
		if entry.Attributes != nil && !u.Spec.KeepInvalidRoutes && hasSet(entry.Attributes.ASPath) {
			setCount++
		}
		visit(peerKey{entry.Peer.Address, entry.Peer.AS}, entry.Prefix, entry.Attributes)
		return nil
	})
	if err != nil {
		return err
	}
	if usedCount == 0 {
		return fmt.Errorf("%s is no usable %s: %s", path, format, describeUnusableDump(summary))
	}
	for _, note := range slices.Sorted(maps.Keys(summary.Notes)) {
		u.addNote(summary.Notes[note], path+": "+note)
	}
	u.addNote(setCount, path+": paths whose AS_SET is removed")
	u.addNote(skippedCount, path+": state changes and other entries that are not replayed")
	return nil
}

func hasSet(path []byte) bool {
	for segmentType := range bgp.IterateSegments(path) {
		if segmentType != bgp.SegmentSequence {
			return true
		}
	}
	return false
}

// describeUnusableDump says what a dump contains that has no entry of the required kind.
func describeUnusableDump(summary mrt.Summary) string {
	switch changeCount := summary.AnnouncementCount + summary.WithdrawalCount; {
	case summary.RouteCount > 0:
		return fmt.Sprintf("it is a RIB dump with %d routes, so pass it as --rib-file (rib_file)", summary.RouteCount)
	case changeCount > 0:
		return fmt.Sprintf("it is an update dump with %d changes, so pass it as --update-file (update_file)", changeCount)
	}
	parts := []string{fmt.Sprintf("its %d records contain no route", summary.RecordCount)}
	for _, note := range slices.Sorted(maps.Keys(summary.Notes)) {
		parts = append(parts, fmt.Sprintf("%s (%d)", note, summary.Notes[note]))
	}
	return strings.Join(parts, "; ")
}
