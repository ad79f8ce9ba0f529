package binarycodec

import (
	"bytes"
	"strings"
	"testing"
)

func TestLastFieldIsLeftInTheReaderOrSkipped(t *testing.T) {
	type message struct {
		Count int
		Text  string
	}
	expected, large := message{3, strings.Repeat("x", 300)}, make([]byte, 1000)
	encoded := append(AppendFieldHeader(Append(nil, expected), "Large", len(large)), large...)
	for name, expectedSize := range map[string]int{"Large": len(large), "Other": 0} {
		reader := bytes.NewReader(encoded)
		fields, size, err := ReadFieldsBefore(reader, len(encoded), name)
		if err != nil || size != expectedSize || reader.Len() != size {
			t.Fatalf("field %s: %d bytes reported, %d unread, error %v, expected %d", name, size, reader.Len(), err, expectedSize)
		}
		if actual, err := Decode[message](fields); err != nil || actual != expected {
			t.Errorf("field %s: the message is %v with error %v, expected %v", name, actual, err, expected)
		}
	}
	for _, size := range []int{1, 2, 10, len(encoded) - 1} {
		if _, _, err := ReadFieldsBefore(bytes.NewReader(encoded), size, "Large"); err == nil {
			t.Errorf("the first %d of %d bytes were accepted", size, len(encoded))
		}
	}
}
