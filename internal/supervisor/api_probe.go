package supervisor

import (
	"errors"
	"io"
	"net"
	"net/netip"
	"time"
)

const apiProbeTimeout = time.Second

// isAPIResponding reports whether the process that listens on address runs. The kernel
// accepts a connection for a stuck process, but neither answers nor closes it.
func isAPIResponding(address netip.AddrPort) bool {
	if !address.IsValid() {
		return false
	}
	connection, err := net.DialTimeout("tcp", address.String(), apiProbeTimeout)
	if err != nil {
		return false
	}
	defer connection.Close()
	defer time.AfterFunc(apiProbeTimeout, func() { connection.Close() }).Stop()
	if _, err = io.WriteString(connection, "GET / HTTP/1.0\r\n\r\n"); err == nil {
		_, err = connection.Read(make([]byte, 1))
	}
	return err == nil || errors.Is(err, io.EOF)
}
