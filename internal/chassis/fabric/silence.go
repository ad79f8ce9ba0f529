package fabric

import (
	"net"
	"time"

	"nsfr/internal/platform/tcp"
)

// GetReceiveSilence returns the time since the kernel last received data on a
// connection of an Endpoint, whether or not that data has been read.
func GetReceiveSilence(connection net.Conn) (time.Duration, error) {
	info, err := tcp.ReadInfo(connection)
	if err != nil {
		return 0, err
	}
	return time.Duration(info.Last_data_recv) * time.Millisecond, nil
}
