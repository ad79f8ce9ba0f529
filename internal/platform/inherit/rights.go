package inherit

import (
	"net"

	"golang.org/x/sys/unix"
)

// ReadRights reads into data, and returns the descriptors that came with it. It has room for maxCount.
func ReadRights(channel *net.UnixConn, data []byte, maxCount int) (numbers []int, err error) {
	const descriptorSize = 4
	ancillary := make([]byte, unix.CmsgLen(maxCount*descriptorSize)) // The kernel closes any further descriptors.
	_, size, _, _, err := channel.ReadMsgUnix(data, ancillary)
	if err != nil || size == 0 {
		return nil, err
	}
	header, rights, _, err := unix.ParseOneSocketControlMessage(ancillary[:size])
	if err != nil {
		return nil, err
	}
	return unix.ParseUnixRights(&unix.SocketControlMessage{Header: header, Data: rights})
}
