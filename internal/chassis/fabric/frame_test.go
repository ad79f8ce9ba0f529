package fabric

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"io"
	"strings"
	"testing"
)

func TestReadFrameReportsWhereTheStreamEnds(t *testing.T) {
	for input, expected := range map[string]error{"": io.EOF, "\x07\x00": io.ErrUnexpectedEOF, "\x07\x00\x00\x00\x01": io.ErrUnexpectedEOF} {
		if _, _, err := ReadFrame(strings.NewReader(input), nil); !errors.Is(err, expected) {
			t.Errorf("input %q returned %v, expected %v", input, err, expected)
		}
	}
}

func TestReadFrameRejectsOversizedPayload(t *testing.T) {
	if _, _, err := ReadFrame(strings.NewReader("\x07\xff\xff\xff\xff"), nil); err == nil || !strings.Contains(err.Error(), "4294967295 exceeds") {
		t.Errorf("error is %v", err)
	}
}

func TestBufferFrameJoinsItsPartsWithoutAllocation(t *testing.T) {
	var output, expected bytes.Buffer
	writer, head, tail := bufio.NewWriter(&output), []byte("head"), bytes.Repeat([]byte("tail"), 10_000)
	allocationCount := testing.AllocsPerRun(10, func() {
		output.Reset()
		if err := cmp.Or(BufferFrame(writer, 7, head, tail), writer.Flush()); err != nil {
			t.Fatal(err)
		}
	})
	if err := WriteFrame(&expected, 7, append(head, tail...)); err != nil || !bytes.Equal(output.Bytes(), expected.Bytes()) {
		t.Errorf("the frame has %d bytes and differs from the %d of WriteFrame, whose error is %v", output.Len(), expected.Len(), err)
	}
	if allocationCount != 0 {
		t.Errorf("a frame allocates %v times, expected 0", allocationCount)
	}
}

// FuzzReadFrame checks that a frame encodes to exactly the bytes that were read.
func FuzzReadFrame(f *testing.F) {
	f.Add([]byte("\x07\x00\x00\x00\x03abcnext frame"), uint8(0))
	f.Add([]byte("\x01\x00\x00\x00\x00"), uint8(16))
	f.Fuzz(func(t *testing.T, data []byte, bufferSize uint8) {
		reader := bytes.NewReader(data)
		frameType, payload, err := readBoundedFrame(reader, make([]byte, bufferSize), 1<<16)
		if err != nil {
			return
		}
		var encoded bytes.Buffer
		consumed := data[:len(data)-reader.Len()]
		if err := WriteFrame(&encoded, frameType, payload); err != nil || !bytes.Equal(encoded.Bytes(), consumed) {
			t.Errorf("frame encodes to %x with error %v, expected %x", encoded.Bytes(), err, consumed)
		}
	})
}
