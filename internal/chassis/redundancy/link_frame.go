package redundancy

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"

	"nsfr/internal/chassis/consensus"
	"nsfr/internal/platform/exitnotify"
)

// A frame on a link has a fixed size: the message, the ID of the sender's exit
// notifier (8 bytes) and a CRC-32. The checksum exposes a frame that a full socket
// has truncated: see package heartbeat.
var (
	messageSize = binary.Size(consensus.Message{})
	frameSize   = messageSize + 8 + crc32.Size
)

func encodeFrame(message consensus.Message, notifierID exitnotify.ID) []byte {
	frame := binary.BigEndian.AppendUint64(consensus.Encode(message), uint64(notifierID))
	return binary.BigEndian.AppendUint32(frame, crc32.ChecksumIEEE(frame))
}

// readFrame needs a buffer of frameSize bytes.
func readFrame(reader io.Reader, buffer []byte) (consensus.Message, exitnotify.ID, error) {
	if _, err := io.ReadFull(reader, buffer); err != nil {
		return consensus.Message{}, 0, err
	}
	if content := buffer[:frameSize-crc32.Size]; crc32.ChecksumIEEE(content) != binary.BigEndian.Uint32(buffer[len(content):]) {
		return consensus.Message{}, 0, errors.New("a frame has a wrong checksum")
	}
	message, err := consensus.Decode[consensus.Message](buffer[:messageSize])
	return message, exitnotify.ID(binary.BigEndian.Uint64(buffer[messageSize:])), err
}
