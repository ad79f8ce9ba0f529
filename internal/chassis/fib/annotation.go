package fib

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"unsafe"

	"nsfr/internal/wire/route"
)

// annotation is what a processor without tables must know about a route, and no lookup needs: its
// route.EntryFlags in 2 bits, above route.ShortenFingerprint in 14. No digest covers it.
type annotation uint16

const (
	// AnnotationSize is the size of an encoded annotation.
	AnnotationSize  = 2
	fingerprintMask = 1<<route.ShortFingerprintBits - 1
)

// Annotations has a big-endian annotation for each of some Changes, or is empty.
// An annotation without a fingerprint keeps the previous one, because neighbors keep that route.
type Annotations []byte

// Append returns the sequence extended by the annotation of change.
func (a Annotations) Append(change route.Change) Annotations {
	flags := uint16(change.Entry.Flags) << route.ShortFingerprintBits
	return binary.BigEndian.AppendUint16(a, flags|route.ShortenFingerprint(change.Fingerprint))
}

// get returns 0 for an index beyond the end.
func (a Annotations) get(index int) annotation {
	if (index+1)*AnnotationSize > len(a) {
		return 0
	}
	return annotation(binary.BigEndian.Uint16(a[index*AnnotationSize:]))
}

func (a Annotations) checkCount(changeCount int) error {
	if len(a) > 0 && len(a) != changeCount*AnnotationSize {
		return fmt.Errorf("%d route changes have %d bytes of annotations, expected %d", changeCount, len(a), changeCount*AnnotationSize)
	}
	return nil
}

// WalkAnnotated is Walk with the flags and the short fingerprint of each change.
func (c Changes) WalkAnnotated(annotations Annotations, visit func(route.Change)) error {
	count := 0
	err := c.walkValues(func(prefix route.Prefix, value uint64) {
		entry, encoded := unpackEntry(value), annotations.get(count)
		entry.Flags = route.EntryFlags(encoded >> route.ShortFingerprintBits)
		count++
		visit(route.Change{Prefix: prefix, Entry: entry, Fingerprint: uint64(encoded & fingerprintMask)})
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
			encoded = binary.BigEndian.AppendUint16(encoded, uint16(stored))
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
	if added&fingerprintMask == 0 {
		added |= *stored & fingerprintMask
	}
	*stored = added
}

// getAnnotationMemory returns the memory of count annotations from offset, for a prefetch.
func (a *arena) getAnnotationMemory(offset uint32, count int) []uint32 {
	return unsafe.Slice((*uint32)(unsafe.Pointer(&a.getAnnotations(offset &^ 1)[0])), (count+1)/2)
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
