package emulator

import (
	"runtime"
	"time"

	"nsfr/internal/lab/workload"
	"nsfr/internal/wire/route"
)

// This file applies runs of decoded sections to an adjRIBIn.

const (
	// minBulkDigestShift excludes the digest strides at which announceInBulk would pass too many routes to announce.
	minBulkDigestShift = 4
	wordsPerCacheLine  = 8
	// A read with bytesPerPrefetchedLine for each cache line of a bitset touches a quarter
	// of them. That takes about as long as loading them all in order.
	bytesPerPrefetchedLine = 5
)

// startRead sets the time of the next size bytes of messages. Before a large
// read, it loads the whole bitset that announceInBulk uses.
func (a *adjRIBIn) startRead(now time.Time, size int) {
	a.now = now
	a.isPrefetched = a.digestShift >= minBulkDigestShift && size >= len(a.held)/wordsPerCacheLine*bytesPerPrefetchedLine
	if !a.isPrefetched {
		return
	}
	set := a.held
	if a.hasStale != (route.FamilySet{}) {
		set = a.stale
	}
	var sum uint64
	for word := 0; word < len(set); word += wordsPerCacheLine {
		sum += set[word]
	}
	runtime.KeepAlive(sum)
}

// applyRun applies the sections of a nonempty run.
func (a *adjRIBIn) applyRun(run sectionRun) {
	if !a.canAnnounceInBulk(run) {
		a.prefetch(run.getIndexes())
		a.applySections(run)
		return
	}
	if !a.isPrefetched {
		a.prefetch(run.getIndexes())
	}
	a.announceInBulk(run)
}

func (a *adjRIBIn) applySections(run sectionRun) {
	for number := range run.sections {
		section := &run.sections[number]
		if !section.isWithdrawal {
			a.counters.AnnouncedCount += int64(section.indexes.getLength())
		}
		for offset, index := range run.block.indexes[section.indexes.start:section.indexes.end] {
			switch {
			case index == workload.NoIndex:
				a.applyForeign(run.block.foreign[int(section.indexes.start)+offset], section)
			case section.isWithdrawal:
				a.withdraw(index)
			default:
				a.announce(index, section)
			}
		}
	}
}

func (a *adjRIBIn) applyForeign(prefix route.Prefix, section *decodedSection) {
	if !section.isWithdrawal {
		a.foreign[prefix] = foreignRoute{digest: section.digest}
	} else if _, isHeld := a.foreign[prefix]; isHeld {
		delete(a.foreign, prefix)
		a.counters.WithdrawnCount++
	}
}

// prefetch loads the state of indexes in a loop without other work, so that the cache misses overlap.
func (a *adjRIBIn) prefetch(indexes []uint32) {
	held, stale, digests := a.held, a.stale, a.digests
	if a.hasStale == (route.FamilySet{}) {
		stale = nil
	}
	if a.digestShift > 0 {
		digests = nil
	}
	var sum uint64
	for _, index := range indexes {
		if word := int(index / 64); word < len(held) {
			if sum += held[word]; word < len(stale) {
				sum += stale[word]
			}
		}
		if int(index) < len(digests) {
			sum += uint64(digests[index])
		}
	}
	runtime.KeepAlive(sum)
}

// canAnnounceInBulk reports whether run only announces prefixes of the universe, of one family.
func (a *adjRIBIn) canAnnounceInBulk(run sectionRun) bool {
	if a.digestShift < minBulkDigestShift || len(run.block.foreign) > 0 {
		return false
	}
	for position := range run.sections {
		if section := &run.sections[position]; section.isWithdrawal || section.family != run.sections[0].family {
			return false
		}
	}
	return true
}

// announceInBulk equals applySections, but touches only one bitset for most
// routes, and has no branch at the end of each section.
func (a *adjRIBIn) announceInBulk(run sectionRun) {
	indexes, sections, family := run.getIndexes(), run.sections, run.sections[0].family
	firstPosition, sampleMask := int(sections[0].indexes.start), a.getSampleMask()
	a.counters.AnnouncedCount += int64(len(indexes))
	// addedMask is to new routes what sampleMask is to all: the indexes outside it need announce.
	addedMask := sampleMask
	if a.isWatching && a.isComplete[family] {
		addedMask &= a.eventMask
	}
	for offset := 0; ; offset++ {
		if a.hasStale[family] {
			offset += refreshRoutes(a.stale, indexes[offset:], sampleMask, a.digestOffset)
		} else {
			count, addedCount := addRoutes(a.held, indexes[offset:], addedMask, a.digestOffset&addedMask)
			offset += count
			a.heldCounts[family] += addedCount
		}
		if offset == len(indexes) {
			return
		}
		for int(sections[0].indexes.end) <= firstPosition+offset {
			sections = sections[1:]
		}
		a.announce(indexes[offset], &sections[0])
	}
}

// refreshRoutes removes indexes from stale, up to the first that is not in it or whose
// bits of mask equal sampled, and returns their number. A stale route is held, so nothing else changes.
func refreshRoutes(stale workload.Bitset, indexes []uint32, mask, sampled uint32) int {
	for offset, index := range indexes {
		if index&mask == sampled || !stale.Has(index) {
			return offset
		}
		stale.Remove(index)
	}
	return len(indexes)
}

// addRoutes adds indexes to held, up to the first whose bits of mask equal sampled. It
// returns their number, and how many of them were new.
func addRoutes(held workload.Bitset, indexes []uint32, mask, sampled uint32) (count, addedCount int) {
	for offset, index := range indexes {
		if index&mask == sampled {
			return offset, addedCount
		}
		addedCount += int(^held[index/64] >> (index % 64) & 1)
		held.Add(index)
	}
	return len(indexes), addedCount
}
