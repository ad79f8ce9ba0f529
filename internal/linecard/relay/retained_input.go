package relay

import (
	"cmp"
	"fmt"
	"net"
	"slices"
	"time"

	"nsfr/internal/chassis/cardlink"
)

// keepEndedInput requires mutex.
func (r *Relay) keepEndedInput(c *connection) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.input.isRetaining {
		r.ended[c.id] = c
	}
}

// releaseEndedInput frees the input of the ended connections that inputOffsets omits. It requires mutex.
func (r *Relay) releaseEndedInput(inputOffsets map[cardlink.ConnectionID]uint64) {
	for id := range r.ended {
		if _, isNamed := inputOffsets[id]; !isNamed {
			delete(r.ended, id)
		}
	}
}

// serveReadInput answers only a live epoch, so the input includes all that an earlier one has read.
func (r *Relay) serveReadInput(processorSide net.Conn, request cardlink.RelayRequest) error {
	var c *connection
	err := r.runWhenGranted(request, func(isGranted bool) (bool, error) {
		c = cmp.Or(r.connections[request.ID], r.ended[request.ID])
		return isGranted, nil
	})
	if err != nil {
		return err
	}
	if c == nil || c.neighbor.Address != request.Neighbor {
		return fmt.Errorf("card has no input of connection %d to %s", request.ID, request.Neighbor)
	}
	status, input, err := c.readRetainedInput(request.InputOffset)
	if err != nil {
		return err
	}
	// The processor notices a failed write by the missing bytes.
	_ = processorSide.SetWriteDeadline(time.Now().Add(cardlink.CutOffTimeout))
	_ = cardlink.AnswerRelayRequest(processorSide, status, nil)
	_, _ = processorSide.Write(input)
	return processorSide.Close()
}

func (c *connection) readRetainedInput(offset uint64) (cardlink.RelayStatus, []byte, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	status := c.getStatus()
	if c.history.wasReset(c.id) {
		status.Inspection.State = cardlink.ConnectionReset
	} else if !c.isEnding && isEstablished(c.neighborSide) {
		status.Inspection.State = cardlink.ConnectionOpen
	}
	input, err := c.input.readFrom(offset)
	return status, input, err
}

func (h *neighborHistory) wasReset(id cardlink.ConnectionID) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return slices.Contains(h.resetIDs, id)
}
