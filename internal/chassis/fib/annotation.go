package fib

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"unsafe"

	"nsfr/internal/wire/route"
)

// annotation is what a processor without tables must know about a route, and no lookup needs: its
// route.EntryFlags in 2 bits, above route.StoredFingerprintBits of its fingerprint. No digest covers it.
type annotation uint64

const (
	// AnnotationSize is the size of an element of Annotations.Words.
	AnnotationSize = 2
	// FingerprintSize is the size of an element of Annotations.Fingerprints.
	FingerprintSize = 8
	fingerprintMask = 1<<route.StoredFingerprintBits - 1
)

// Annotations has a big-endian element in each field for each of some Changes, or is empty.
// An annotation without a fingerprint keeps the previous one, because neighbors keep that route.
type Annotations struct {
	// Words have the route.EntryFlags above route.ShortFingerprintBits of the fingerprint, which count only if Fingerprints is empty.
	Words, Fingerprints []byte
}

// AppendAnnotationWord appends the element of Annotations.Words for change.
func AppendAnnotationWord(words []byte, change route.Change) []byte {
	short := uint16(route.TruncateFingerprint(change.Fingerprint, route.ShortFingerprintBits))
	return binary.BigEndian.AppendUint16(words, uint16(change.Entry.Flags)<<route.ShortFingerprintBits|short)
}

// Append returns the sequence extended by the annotation of change.
func (a Annotations) Append(change route.Change) Annotations {
	return Annotations{AppendAnnotationWord(a.Words, change), binary.BigEndian.AppendUint64(a.Fingerprints, change.Fingerprint)}
}

// AppendAll returns the sequence extended by other.
func (a Annotations) AppendAll(other Annotations) Annotations {
	return Annotations{append(a.Words, other.Words...), append(a.Fingerprints, other.Fingerprints...)}
}

// get returns 0 for an index beyond the end.
func (a *Annotations) get(index int) annotation {
	if (index+1)*AnnotationSize > len(a.Words) {
		return 0
	}
	word := uint64(binary.BigEndian.Uint16(a.Words[index*AnnotationSize:]))
	fingerprint := word % (1 << route.ShortFingerprintBits)
	if (index+1)*FingerprintSize <= len(a.Fingerprints) {
		whole := binary.BigEndian.Uint64(a.Fingerprints[index*FingerprintSize:])
		fingerprint = route.TruncateFingerprint(whole, route.StoredFingerprintBits)
	}
	return annotation(word>>route.ShortFingerprintBits<<route.StoredFingerprintBits | fingerprint)
}

func (a annotation) getFlags() route.EntryFlags {
	return route.EntryFlags(a >> route.StoredFingerprintBits)
}
func (a annotation) getFingerprint() uint64 { return uint64(a & fingerprintMask) }

func (a Annotations) checkCount(changeCount int) error {
	switch {
	case len(a.Words) > 0 && len(a.Words) != changeCount*AnnotationSize:
		return fmt.Errorf("%d changes have %d bytes of annotations, expected %d", changeCount, len(a.Words), changeCount*AnnotationSize)
	case len(a.Fingerprints) > 0 && len(a.Fingerprints)*AnnotationSize != len(a.Words)*FingerprintSize:
		return fmt.Errorf("%d annotations have %d bytes of fingerprints", len(a.Words)/AnnotationSize, len(a.Fingerprints))
	default:
		return nil
	}
}

// WalkAnnotated is Walk with the flags of each change, and the part of its fingerprint that the cards keep.
func (c Changes) WalkAnnotated(annotations Annotations, visit func(route.Change)) error {
	count := 0
	err := c.walkValues(func(prefix route.Prefix, value uint64) {
		entry, decoded := unpackEntry(value), annotations.get(count)
		entry.Flags = decoded.getFlags()
		count++
		visit(route.Change{Prefix: prefix, Entry: entry, Fingerprint: decoded.getFingerprint()})
	})
	return cmp.Or(err, annotations.checkCount(count))
}

// ApplyAnnotatedRoutes is ApplyRoutes with annotations.
func (r *Replica) ApplyAnnotatedRoutes(changes Changes, annotations Annotations) error {
	r.lockTable()
	defer r.mutex.Unlock()
	return r.applyChanges(changes, annotations, r.newExpiryTest())
}

// walkAnnotations calls visit with the annotations of each node's routes, in the order of walkValues and of the families.
func (t *Table) walkAnnotations(visit func([]annotation)) {
	var walkNode func(offset uint32)
	walkNode = func(offset uint32) {
		current := t.arena.getNode(offset)
		firstChildIndex, _ := current.findSlot(firstChildSlot)
		visit(t.arena.getAnnotations(offset)[current.getHeaderWordCount():firstChildIndex])
		for _, child := range current[firstChildIndex:current.getWordCount()] {
			walkNode(child)
		}
	}
	for family := range t.roots {
		walkNode(t.roots[family].Load())
	}
}

func (t *Table) appendAnnotations(encoded Annotations) Annotations {
	t.walkAnnotations(func(annotations []annotation) {
		for _, stored := range annotations {
			encoded = encoded.Append(route.Change{Entry: route.Entry{Flags: stored.getFlags()}, Fingerprint: stored.getFingerprint()})
		}
	})
	return encoded
}

// getAnnotations returns an element for each word from offset on. Only those of routes have a meaning.
func (a *arena) getAnnotations(offset uint32) []annotation {
	return a.annotations[offset/wordsPerChunk][offset%wordsPerChunk:]
}

// getSlotAnnotations returns an element for each occupied slot of the node at offset.
func (a *arena) getSlotAnnotations(offset uint32) []annotation {
	current := a.getNode(offset)
	return a.getAnnotations(offset)[current.getHeaderWordCount():current.getWordCount()]
}

func (a *arena) annotate(wordOffset uint32, added annotation) {
	stored := &a.getAnnotations(wordOffset)[0]
	if added.getFingerprint() == 0 {
		added |= *stored & fingerprintMask
	}
	a.hasNewFingerprint = route.HasOtherAttributes(stored.getFingerprint(), added.getFingerprint())
	*stored = added
}

// getAnnotationMemory returns the memory of count annotations from offset, for a prefetch.
func (a *arena) getAnnotationMemory(offset uint32, count int) []uint32 {
	return unsafe.Slice((*uint32)(unsafe.Pointer(&a.getAnnotations(offset)[0])), 2*count)
}

// moveAnnotations gives the node at to those of the node at from, which lacks the slot of rank or has only that one more.
func (a *arena) moveAnnotations(to, from uint32, rank int) {
	target, source := a.getSlotAnnotations(to), a.getSlotAnnotations(from)
	copy(target, source[:rank])
	if len(target) < len(source) {
		copy(target[rank:], source[rank+1:])
		return
	}
	target[rank] = 0
	copy(target[rank+1:], source[rank:])
}

func (n node) getHeaderWordCount() int {
	if n.isSmall() {
		return 1
	}
	return headerWordCount
}
