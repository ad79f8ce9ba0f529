package cardlink

import (
	"encoding/binary"
	"fmt"

	"nsfr/internal/chassis/fib"
	"nsfr/internal/wire/route"
)

const (
	routeBatchHeaderSize = 8 + 8 + 4
	// trailerSize is what follows the routes for each change.
	trailerSize = fib.AnnotationSize + fib.FingerprintSize
)

// RouteBatch is one step of the FIB stream as the cards and the standby get it:
// its sequence, the table's digest after it, the size of its fib.Changes, those
// changes, and the two parts of their fib.Annotations, all big-endian. A batch is immutable.
type RouteBatch []byte

// NewRouteBatch encodes changes with sequence and digest 0.
func NewRouteBatch(changes []route.Change) RouteBatch {
	encoded := make(fib.Changes, routeBatchHeaderSize, routeBatchHeaderSize+len(changes)*(fib.MinChangeSize+trailerSize))
	for _, change := range changes {
		encoded = encoded.Append(change)
	}
	binary.BigEndian.PutUint32(encoded[16:], uint32(len(encoded)-routeBatchHeaderSize))
	for _, change := range changes {
		encoded = fib.AppendAnnotationWord(encoded, change)
	}
	for _, change := range changes {
		encoded = binary.BigEndian.AppendUint64(encoded, change.Fingerprint)
	}
	return RouteBatch(encoded)
}

// ParseRouteBatch checks the header of payload, which the result shares.
func ParseRouteBatch(payload []byte) (RouteBatch, error) {
	if len(payload) < routeBatchHeaderSize || RouteBatch(payload).getRoutesEnd() > len(payload) {
		return nil, fmt.Errorf("route batch of %d bytes is truncated", len(payload))
	}
	return payload, nil
}

func (b RouteBatch) setPosition(sequence, digest uint64) {
	binary.BigEndian.PutUint64(b, sequence)
	binary.BigEndian.PutUint64(b[8:], digest)
}

// GetSequence returns the batch's number in the stream.
func (b RouteBatch) GetSequence() uint64 { return binary.BigEndian.Uint64(b) }

// GetDigest returns the digest of a table that has applied the batch.
func (b RouteBatch) GetDigest() uint64 { return binary.BigEndian.Uint64(b[8:]) }

func (b RouteBatch) getRoutesEnd() int {
	return routeBatchHeaderSize + int(binary.BigEndian.Uint32(b[16:]))
}

// GetRoutes returns the changes without their fingerprints.
func (b RouteBatch) GetRoutes() fib.Changes {
	return fib.Changes(b[routeBatchHeaderSize:b.getRoutesEnd()])
}

// GetAnnotations returns those of GetRoutes.
func (b RouteBatch) GetAnnotations() fib.Annotations {
	trailer := b[b.getRoutesEnd():]
	wordsSize := len(trailer) / trailerSize * fib.AnnotationSize
	return fib.Annotations{Words: trailer[:wordsSize], Fingerprints: trailer[wordsSize:]}
}

// ApplyTo changes the routes of replica outside the order of the stream.
func (b RouteBatch) ApplyTo(replica *fib.Replica) error {
	return replica.ApplyAnnotatedRoutes(b.GetRoutes(), b.GetAnnotations())
}

// AppendChanges appends the decoded changes, with their fingerprints, to changes.
func (b RouteBatch) AppendChanges(changes []route.Change) ([]route.Change, error) {
	start, annotations := len(changes), b.GetAnnotations()
	fingerprints := annotations.Fingerprints
	if err := b.GetRoutes().WalkAnnotated(annotations, func(change route.Change) { changes = append(changes, change) }); err != nil {
		return nil, err
	}
	if count := len(changes) - start; len(fingerprints) != count*fib.FingerprintSize {
		return nil, fmt.Errorf("route batch has %d bytes of fingerprints for %d changes", len(fingerprints), count)
	}
	for index := range changes[start:] {
		changes[start+index].Fingerprint = binary.BigEndian.Uint64(fingerprints[index*fib.FingerprintSize:])
	}
	return changes, nil
}
