package schedule

import (
	"encoding/binary"
	"net/netip"
	"slices"
	"time"

	"nsfr/internal/wire/bgp"
	"nsfr/internal/wire/route"
	"nsfr/test/simulator/model"
)

// minPaddingCount is the number of routes with which each table begins. Every import policy rejects them.
// They exceed twice a maximum_prefixes of 1, so that such a limit admits no path of the model.
const minPaddingCount = 3

// paddingBurstSize exceeds the number of routes by which a transfer must grow to count as advancing.
const paddingBurstSize = 110

var paddingRange = netip.MustParsePrefix("10.128.0.0/9")

// outputItem is a part of a message, or a pause.
type outputItem struct {
	data  []byte
	pause time.Duration
	// onSent, if set, tells the model about the message that data completes.
	onSent func()
	// isContinuation is set if an earlier item holds the start of the message.
	isContinuation bool
}

// output is what a neighbor has yet to write on its connection.
type output struct {
	items []outputItem
	// resumeTime ends the pause in progress.
	resumeTime model.Time
}

func (n *neighbor) queue(items ...outputItem) {
	if n.connection != nil {
		n.items = append(n.items, items...)
		n.writeOutput()
	}
}

func (n *neighbor) writeOutput() {
	for len(n.items) > 0 && (n.getTime() >= n.resumeTime || n.isRepairing) {
		item := n.items[0]
		n.items = n.items[1:]
		if item.pause > 0 {
			n.resumeTime = n.getTime() + item.pause
			n.runAfter(item.pause, n.writeOutput)
			continue
		}
		_, _ = n.connection.Write(item.data) // The next read reports a failure.
		if item.onSent != nil {
			item.onSent()
		}
	}
}

// finishMessage writes the rest of a message that a pause has cut, and drops all other output.
func (n *neighbor) finishMessage() {
	n.items = slices.DeleteFunc(n.items, func(item outputItem) bool { return item.pause > 0 })
	if len(n.items) > 0 && n.items[0].isContinuation {
		n.output = output{items: n.items[:1]}
		n.writeOutput()
	}
	n.output = output{}
}

// cutMessage returns item with a pause at a random byte.
func (n *neighbor) cutMessage(item outputItem, pause time.Duration) []outputItem {
	offset := 1 + n.random.IntN(len(item.data)-1)
	return []outputItem{{data: item.data[:offset]}, {pause: pause}, {data: item.data[offset:], onSent: item.onSent, isContinuation: true}}
}

func (n *neighbor) drawPath() model.Path {
	n.lastVersion++
	return model.Path{Version: n.lastVersion, Length: 1 + n.index + n.neighborCount*n.random.IntN(3)}
}

func (n *neighbor) appendAnnouncement(path model.Path, announced []route.Prefix) []byte {
	asPath := slices.Repeat([]uint32{uint32(firstNeighborAS + n.index)}, path.Length)
	attributes := bgp.Attributes{ASPath: bgp.AppendASSequence(nil, asPath...)}
	if n.isLoopback() {
		attributes.SetLocalPreference(100)
	}
	attributes.Communities = binary.BigEndian.AppendUint32(nil, sourceCommunity<<16|uint32(n.index))
	attributes.Communities = binary.BigEndian.AppendUint32(attributes.Communities, versionCommunity<<16|uint32(path.Version))
	nextHop := getNeighborAddress(n.index, int(announced[0].Family))
	return bgp.AppendAnnouncements(nil, nextHop, attributes.Append(nil, true), announced, bgp.MaxMessageLength)
}

// newUpdate returns one UPDATE for prefixes of one family.
func (n *neighbor) newUpdate(path model.Path, indexes ...int) outputItem {
	var changed []route.Prefix
	for _, prefix := range indexes {
		changed = append(changed, route.PrefixFrom(prefixes[prefix]))
	}
	item := outputItem{data: bgp.AppendWithdrawals(nil, changed, bgp.MaxMessageLength), onSent: func() {
		n.trace("  neighbor %d sends %v for %v", n.index, path, indexes)
		for _, prefix := range indexes {
			n.model.Send(n.index, prefix, path)
		}
	}}
	if path.Exists() {
		item.data = n.appendAnnouncement(path, changed)
	}
	return item
}

func (n *neighbor) newPadding(first, count int) outputItem {
	padding := make([]route.Prefix, count)
	for index := range padding {
		address := netip.AddrFrom4([4]byte{10, byte(128 + (first+index)>>8), byte(first + index), 0})
		padding[index] = route.PrefixFrom(netip.PrefixFrom(address, 24))
	}
	return outputItem{data: n.appendAnnouncement(model.Path{Length: 1}, padding)}
}

// listUpdates returns the neighbor's table of family, in a random order.
func (n *neighbor) listUpdates(family int) (items []outputItem) {
	for _, prefix := range n.random.Perm(n.prefixCount) {
		if model.GetFamily(prefix) == family && n.paths[prefix].Exists() {
			items = append(items, n.newUpdate(n.paths[prefix], prefix))
		}
	}
	return items
}

// queueTable starts the table transfer of a new connection. A misbehaving neighbor pauses in it.
func (n *neighbor) queueTable() {
	items := []outputItem{n.newPadding(0, minPaddingCount)}
	isPaced := n.drawMisbehavior()
	for first := minPaddingCount; first < n.paddingCount; first += paddingBurstSize {
		if isPaced {
			items = append(items, outputItem{pause: n.drawDuration(700*time.Millisecond, 1500*time.Millisecond)})
		}
		burst := n.newPadding(first, paddingBurstSize)
		burst.onSent = func() { n.advanceTime = n.getTime() }
		items = append(items, burst)
	}
	for _, family := range n.random.Perm(model.FamilyCount) {
		if !n.settings.HasFamily(family) {
			continue
		}
		items = append(items, n.listUpdates(family)...)
		if n.sendsEndOfRIB {
			items = append(items, outputItem{data: bgp.AppendEndOfRIB(nil, route.Family(family)), onSent: func() {
				n.trace("  neighbor %d sends End-of-RIB %d", n.index, family)
				n.model.SendEndOfRIB(n.index, family)
			}})
		}
	}
	if n.drawMisbehavior() && (!isPaced || n.paddingCount == minPaddingCount) {
		position, pause := drawOne(n.schedule, n.random.IntN(len(items)), len(items)-1), n.drawTransferPause()
		n.trace("neighbor %d: pauses for %s in message %d of %d", n.index, pause, position, len(items))
		items = slices.Replace(items, position, position+1, n.cutMessage(items[position], pause)...)
	}
	n.queue(items...)
}

type pathChange struct {
	neighbor *neighbor
	prefix   int
}

// drawChange returns a path that has changed recently, one that is installed, or any. A few prefixes get most of the changes.
func (s *schedule) drawChange() pathChange {
	const recentCount = 6
	change := pathChange{drawOne(s, s.neighbors...), s.random.IntN(1 + s.random.IntN(s.prefixCount))}
	switch entries, kind := s.cards[0].entries, s.random.IntN(3); {
	case kind == 0 && len(s.lastChanges) > 0:
		return drawOne(s, s.lastChanges...)
	case kind == 1 && entries != nil && entries[change.prefix].best != model.NoSource:
		change.neighbor = s.neighbors[entries[change.prefix].best]
	}
	s.lastChanges = append(s.lastChanges[max(len(s.lastChanges)-recentCount, 0):], change)
	return change
}

// churn changes some paths.
func (s *schedule) churn() {
	for range 1 + s.random.IntN(8) {
		change, path := s.drawChange(), model.Path{}
		n, prefix := change.neighbor, change.prefix
		if s.drawChance(0.4) || !n.paths[prefix].Exists() && s.drawChance(0.7) {
			path = n.drawPath()
		}
		changed := []int{prefix}
		for next := prefix + model.FamilyCount; next < s.prefixCount && s.drawChance(0.3); next += model.FamilyCount {
			changed = append(changed, next)
		}
		for _, index := range changed {
			n.paths[index] = path
		}
		if !n.settings.HasFamily(model.GetFamily(prefix)) {
			continue
		}
		if update := n.newUpdate(path, changed...); s.drawChance(0.1) {
			n.queue(n.cutMessage(update, s.drawDuration(100*time.Microsecond, time.Second))...)
		} else {
			n.queue(update)
		}
	}
}
