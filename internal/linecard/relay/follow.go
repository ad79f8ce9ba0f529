package relay

import (
	"net"
	"time"

	"nsfr/internal/chassis/cardlink"
	"nsfr/internal/platform/tcp"
)

// followInterval aligns the writes of all connections to the standby. 0 writes at once.
const followInterval = 25 * time.Millisecond

// serveFollow writes the input log to the standby, until that overruns it or the connection ends.
func (r *Relay) serveFollow(standbySide net.Conn, request cardlink.RelayRequest) error {
	r.mutex.Lock()
	c, err := r.findConnection(request)
	r.mutex.Unlock()
	if err != nil {
		return err
	}
	defer standbySide.Close()
	err = cardlink.AnswerRelayRequest(standbySide, cardlink.RelayStatus{}, nil)
	writer := tcp.WrapRaw(standbySide)
	for offset := request.InputOffset; err == nil && c.waitForInputAfter(offset); {
		time.Sleep(time.Until(time.Now().Truncate(followInterval).Add(followInterval)))
		var input []byte
		c.mutex.Lock()
		input, err = c.input.readFrom(offset)
		c.mutex.Unlock()
		if err == nil {
			_, err = writer.Write(input)
		}
		offset += uint64(len(input))
	}
	return nil
}

// waitForInputAfter reports false once c is ending.
func (c *connection) waitForInputAfter(offset uint64) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for !c.isEnding && c.input.end <= offset {
		c.changed.Wait()
	}
	return !c.isEnding
}
