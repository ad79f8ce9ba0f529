package fabric

import (
	"bufio"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
)

const (
	// FrameHeaderSize is the size of a frame's type (1 byte) and payload length
	// (4 bytes, big-endian).
	FrameHeaderSize = 5
	// MaximumPayloadSize bounds the payload of one frame.
	MaximumPayloadSize = 128 << 20
)

// FrameType names the payload of a frame. Each service defines its own values.
type FrameType uint8

// WriteFrame writes one frame, with a single system call if writer is a
// *net.TCPConn. The caller serializes concurrent writers.
func WriteFrame(writer io.Writer, frameType FrameType, payload []byte) error {
	if len(payload) > MaximumPayloadSize {
		return newPayloadSizeError(frameType, int64(len(payload)), MaximumPayloadSize)
	}
	buffers := net.Buffers{appendFrameHeader(make([]byte, 0, FrameHeaderSize), frameType, len(payload)), payload}
	if len(payload) == 0 {
		buffers = buffers[:1]
	}
	_, err := buffers.WriteTo(writer)
	return err
}

// BufferFrame writes one frame, whose payload is the concatenation of parts. It allocates nothing.
func BufferFrame(writer *bufio.Writer, frameType FrameType, parts ...[]byte) (err error) {
	size := 0
	for _, part := range parts {
		size += len(part)
	}
	if size > MaximumPayloadSize {
		return newPayloadSizeError(frameType, int64(size), MaximumPayloadSize)
	}
	_, err = writer.Write(appendFrameHeader(writer.AvailableBuffer(), frameType, size))
	for _, part := range parts {
		_, err = writer.Write(part) // It repeats any earlier error.
	}
	return err
}

func appendFrameHeader(data []byte, frameType FrameType, payloadSize int) []byte {
	return binary.BigEndian.AppendUint32(append(data, byte(frameType)), uint32(payloadSize))
}

// ReadFrame reads one frame and nothing after it. The payload reuses buffer,
// which may be nil, if its capacity suffices. The error is io.EOF only if the
// stream ends between two frames.
func ReadFrame(reader io.Reader, buffer []byte) (FrameType, []byte, error) {
	return readBoundedFrame(reader, buffer, MaximumPayloadSize)
}

func readBoundedFrame(reader io.Reader, buffer []byte, sizeLimit int64) (FrameType, []byte, error) {
	header := slices.Grow(buffer[:0], FrameHeaderSize)[:FrameHeaderSize]
	if _, err := io.ReadFull(reader, header); err != nil {
		return 0, nil, err
	}
	frameType, size := FrameType(header[0]), int64(binary.BigEndian.Uint32(header[1:]))
	if size > sizeLimit {
		return 0, nil, newPayloadSizeError(frameType, size, sizeLimit)
	}
	payload := slices.Grow(header[:0], int(size))[:size]
	if _, err := io.ReadFull(reader, payload); err != nil {
		if errors.Is(err, io.EOF) {
			err = io.ErrUnexpectedEOF
		}
		return 0, nil, err
	}
	return frameType, payload, nil
}

func newPayloadSizeError(frameType FrameType, size, sizeLimit int64) error {
	return fmt.Errorf("frame type %d: payload size %d exceeds the limit of %d bytes", frameType, size, sizeLimit)
}

// WriteJSONFrame writes value as one frame with a JSON payload.
func WriteJSONFrame(writer io.Writer, frameType FrameType, value any) error {
	payload, err := json.Marshal(value)
	if err != nil {
		return fmt.Errorf("encode frame type %d: %w", frameType, err)
	}
	return WriteFrame(writer, frameType, payload)
}

// ReadJSONFrame reads one frame, which must have expectedType, into value.
func ReadJSONFrame(reader io.Reader, expectedType FrameType, value any) error {
	return readBoundedJSONFrame(reader, expectedType, value, MaximumPayloadSize)
}

func readBoundedJSONFrame(reader io.Reader, expectedType FrameType, value any, sizeLimit int64) error {
	payload, err := readExpectedFrame(reader, expectedType, sizeLimit)
	if err != nil {
		return err
	}
	if err := json.Unmarshal(payload, value); err != nil {
		return fmt.Errorf("decode frame type %d: %w", expectedType, err)
	}
	return nil
}

func readExpectedFrame(reader io.Reader, expectedType FrameType, sizeLimit int64) ([]byte, error) {
	frameType, payload, err := readBoundedFrame(reader, nil, sizeLimit)
	if err == nil && frameType != expectedType {
		return nil, fmt.Errorf("received frame type %d, expected %d", frameType, expectedType)
	}
	return payload, err
}
