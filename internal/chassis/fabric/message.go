package fabric

import (
	"encoding/binary"
	"io"

	"nsfr/internal/platform/binarycodec"
)

// AppendMessage appends a frame whose payload is the binarycodec encoding of message.
func AppendMessage[T any](buffer []byte, frameType FrameType, message T) []byte {
	start := len(buffer)
	buffer = binarycodec.Append(append(buffer, byte(frameType), 0, 0, 0, 0), message)
	binary.BigEndian.PutUint32(buffer[start+1:], uint32(len(buffer)-start-FrameHeaderSize))
	return buffer
}

// WriteMessage writes the frame of AppendMessage with one call.
func WriteMessage[T any](writer io.Writer, frameType FrameType, message T) error {
	const typicalSize = 256
	_, err := writer.Write(AppendMessage(make([]byte, 0, typicalSize), frameType, message))
	return err
}

// ReadMessage reads one frame of AppendMessage, which must have expectedType.
func ReadMessage[T any](reader io.Reader, expectedType FrameType) (message T, err error) {
	payload, err := readExpectedFrame(reader, expectedType, MaximumPayloadSize)
	if err != nil {
		return message, err
	}
	return binarycodec.Decode[T](payload)
}
