// Package decompress reads input that may be compressed.
package decompress

import (
	"bufio"
	"bytes"
	"compress/bzip2"
	"compress/gzip"
	"io"
)

const (
	bufferSize    = 64 << 10
	signatureSize = 5
)

// NewReader returns the content of a gzip or bzip2 source, which it recognizes
// by its first bytes, and any other source unchanged.
func NewReader(source io.Reader) (io.Reader, error) {
	buffered := bufio.NewReaderSize(source, bufferSize)
	start, _ := buffered.Peek(signatureSize) // A short source is for the caller to judge.
	switch {
	case bytes.HasPrefix(start, []byte("\x1f\x8b\x08")):
		return gzip.NewReader(buffered)
	// "BZh" is also an MRT timestamp in April 2005, but the fifth byte of an MRT header is 0.
	case bytes.HasPrefix(start, []byte("BZh")) && len(start) == signatureSize && start[4] != 0:
		return bzip2.NewReader(buffered), nil
	default:
		return buffered, nil
	}
}
