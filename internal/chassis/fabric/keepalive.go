package fabric

import (
	"encoding/binary"
	"net"
)

// KeepaliveByte may be written to the socket of a TLS connection between two records, none of
// which starts with it. It shows that the sender runs, and needs no state of the TLS session.
const KeepaliveByte = 0

// recordHeaderSize covers a TLS record's type, version and 16-bit length (RFC 8446 section 5.1).
const recordHeaderSize = 5

// HandleKeepalives makes each Read of connection call onKeepalive after it has
// received a KeepaliveByte. No Read may be running. Without TLS it does nothing.
func HandleKeepalives(connection net.Conn, onKeepalive func()) {
	if encrypted, isEncrypted := connection.(encryptedConn); isEncrypted {
		encrypted.NetConn().(*keepaliveFilter).onKeepalive = onKeepalive
	}
}

// keepaliveFilter lies beneath TLS, and removes each KeepaliveByte from the input.
type keepaliveFilter struct {
	net.Conn
	onKeepalive func()
	// header holds the first headerSize bytes of the next record. remainingSize bytes precede it.
	header                    [recordHeaderSize]byte
	headerSize, remainingSize int
}

// NetConn returns the socket.
func (f *keepaliveFilter) NetConn() net.Conn { return f.Conn }

func (f *keepaliveFilter) Read(buffer []byte) (int, error) {
	for {
		readSize, err := f.Conn.Read(buffer)
		size := f.removeKeepalives(buffer[:readSize])
		if size < readSize && f.onKeepalive != nil {
			f.onKeepalive()
		}
		if size > 0 || readSize == 0 || err != nil {
			return size, err
		}
	}
}

// removeKeepalives compacts data and returns its new size.
func (f *keepaliveFilter) removeKeepalives(data []byte) (size int) {
	for position := 0; position < len(data); {
		keptSize := 1
		switch {
		case f.remainingSize > 0:
			keptSize = min(f.remainingSize, len(data)-position)
			f.remainingSize -= keptSize
		case f.headerSize == 0 && data[position] == KeepaliveByte:
			position++
			continue
		default:
			f.header[f.headerSize] = data[position]
			if f.headerSize++; f.headerSize == recordHeaderSize {
				f.headerSize, f.remainingSize = 0, int(binary.BigEndian.Uint16(f.header[recordHeaderSize-2:]))
			}
		}
		if size < position {
			copy(data[size:], data[position:position+keptSize])
		}
		size, position = size+keptSize, position+keptSize
	}
	return size
}
