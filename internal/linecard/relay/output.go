package relay

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"time"

	"nsfr/internal/chassis/cardlink"
	"nsfr/internal/platform/stack"
	"nsfr/internal/platform/tcp"
	"nsfr/internal/wire/bgp"
	"nsfr/internal/wire/route"
)

const (
	// minSendHoldTime is the default of RFC 9687 section 6.
	minSendHoldTime = 8 * time.Minute
	// maxProcessorSilence is how long the card sends KEEPALIVEs for an attached
	// processor that sends none, which may be starved or cut off.
	maxProcessorSilence = 2 * time.Minute
)

var errFenced = errors.New("the processor is no longer attached")

// relayOutput writes the whole messages of one processor to the neighbor.
func (c *connection) relayOutput(sender *attachment) {
	buffer := tcp.NewReadBuffer()
	defer buffer.Release()
	buffer.Enlarge() // A successor starts with a burst.
	stack.Reserve()
	for {
		byteCount, err := sender.Read(buffer.GetFreeSpace())
		if err == nil {
			byteCount, err = c.forwardOutput(sender, buffer.Extend(byteCount))
		}
		if err != nil {
			break
		}
		buffer.Discard(byteCount)
	}

	c.mutex.Lock()
	isAttached, isEstablished := c.attached == sender, c.parameters != nil
	isProtected := c.isProtected()
	switch {
	case !isAttached:
	case isEstablished:
		c.awaitResumption()
	case isProtected:
		c.detach()
	case !c.reoffer() && c.beginTerminationLocked(nil):
		go c.finishTermination(nil) // The last message of a handshake may be a NOTIFICATION.
	}
	c.mutex.Unlock()
}

// forwardOutput writes the whole messages at the start of output and returns
// their size. Once accepted they are written even if the processor is fenced,
// because its watermark says so.
func (c *connection) forwardOutput(sender *attachment, output []byte) (int, error) {
	parsed, err := parseOutput(output)
	if err != nil || parsed.size == 0 {
		return 0, err
	}
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	if !c.acceptOutput(sender, &parsed) {
		return 0, errFenced
	}
	c.writeAndLog(parsed.messages)
	c.history.withdrawals.recordWatermark(c.id, parsed.watermark)
	return parsed.size, nil
}

// parsedOutput is a run of whole messages, divided by their recipient.
type parsedOutput struct {
	size       int
	messages   []byte
	watermark  []byte
	parameters *cardlink.SessionParameters
	endOfRIB   route.FamilySet
}

// parseOutput moves the BGP messages to the start of output.
func parseOutput(output []byte) (parsed parsedOutput, err error) {
	parsed.messages = output[:0]
	for {
		rest := output[parsed.size:]
		length, _ := bgp.SkipUpdates(rest)
		if length == 0 {
			if len(rest) < bgp.HeaderLength || len(rest) < bgp.GetMessageLength(rest) {
				return parsed, nil
			}
			if length = bgp.GetMessageLength(rest); length < bgp.HeaderLength {
				return parsed, fmt.Errorf("message has length %d, expected at least %d", length, bgp.HeaderLength)
			}
		}
		switch body := rest[bgp.HeaderLength:length]; bgp.GetMessageType(rest) {
		case cardlink.TypeWatermark:
			parsed.watermark = bytes.Clone(body)
		case cardlink.TypeSessionParameters:
			if err := json.Unmarshal(body, &parsed.parameters); err != nil {
				return parsed, fmt.Errorf("decode session parameters: %w", err)
			}
		default:
			parsed.noteEndOfRIB(rest[:length])
			if len(parsed.messages) == parsed.size {
				parsed.messages = output[:parsed.size+length] // append would copy the messages onto themselves.
			} else {
				parsed.messages = append(parsed.messages, rest[:length]...)
			}
		}
		parsed.size += length
	}
}

// noteEndOfRIB takes one message, or a run of UPDATEs that are longer than any marker.
func (p *parsedOutput) noteEndOfRIB(message []byte) {
	const minUpdateLength = bgp.HeaderLength + 4
	if bgp.GetMessageType(message) != bgp.TypeUpdate || len(message) < minUpdateLength {
		return
	}
	if family, isMarker := bgp.ParseEndOfRIB(message); isMarker {
		p.endOfRIB[family] = true
	}
}

// acceptOutput applies the control messages, unless sender has been fenced. It removes an OPEN that the neighbor has.
func (c *connection) acceptOutput(sender *attachment, parsed *parsedOutput) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.attached != sender {
		return false
	}
	var isConsistent bool
	if parsed.messages, isConsistent = c.opening.filterOutput(parsed.messages); !isConsistent {
		c.abortLocked()
		return false
	}
	c.lastAcceptTime, sender.outputOffset = time.Now(), sender.outputOffset+uint64(parsed.size)
	if parsed.watermark != nil {
		if c.watermark == nil {
			c.history.recordConfirmation()
		}
		c.watermark, c.watermarkEpoch = parsed.watermark, c.epoch
	}
	for family, isMarker := range parsed.endOfRIB {
		c.endOfRIB[family] = c.endOfRIB[family] || isMarker
	}
	if parsed.parameters != nil && c.parameters == nil {
		if c.parameters = parsed.parameters; !c.parameters.GracefulRestart {
			c.input.tailSize = cardlink.FullResendSize
		}
		_ = configureConn(c.neighborSide, socket.reserveSendBuffer)
		c.history.recordEstablishment(c, c.parameters.MayRestart)
		c.history.withdrawals.recordEstablishment(c.id)
		c.history.withdrawals.setRetentionTime(c.parameters)
		_ = tcp.SetDeliveryTimeout(c.neighborSide, max(minSendHoldTime, 2*c.parameters.HoldTime)) // It fails only on a closed socket.
		c.startKeepalives()
	}
	return true
}

// startKeepalives follows the session parameters.
func (c *connection) startKeepalives() {
	if holdTime := c.parameters.HoldTime; holdTime > 0 {
		// The processor sends one every third of the hold time.
		go c.sendLateKeepalives(holdTime * 2 / 5)
	}
}

// writeMessages writes unsent and messages, and keeps in unsent what the write deadline excludes. It leaves
// a failure to relayInput, which first passes on any NOTIFICATION that the neighbor sent. The caller holds writeMutex.
func (c *connection) writeMessages(messages []byte) error {
	isOwned := len(c.unsent) > 0
	if isOwned {
		messages = append(c.unsent, messages...)
	} else if len(messages) == 0 {
		return nil
	}
	byteCount, err := c.neighborWriter.Write(messages)
	c.history.recordSocketError(c.id, err)
	if !errors.Is(err, os.ErrDeadlineExceeded) {
		c.unsent, c.unfinishedSize, c.lastWriteTime = nil, 0, time.Now()
		return err
	}
	end := c.unfinishedSize
	for end < byteCount {
		end += bgp.GetMessageLength(messages[end:])
	}
	if c.unsent, c.unfinishedSize, c.lastWriteTime = messages[byteCount:], end-byteCount, time.Now(); !isOwned {
		c.unsent = bytes.Clone(c.unsent)
	}
	return err
}

// sendLateKeepalives sends a KEEPALIVE whenever nothing has been written for interval.
func (c *connection) sendLateKeepalives(interval time.Duration) {
	for delay := interval; ; {
		select {
		case <-c.ctx.Done():
			return
		case <-time.After(delay):
		}
		c.writeMutex.Lock()
		if delay = interval - time.Since(c.lastWriteTime); delay <= 0 {
			if delay = interval; c.maySendKeepalive() {
				_ = c.writeMessages(bgp.AppendKeepalive(nil))
			}
		}
		c.writeMutex.Unlock()
	}
}

func (c *connection) maySendKeepalive() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return !c.isEnding && (c.attached == nil || time.Since(c.lastAcceptTime) < maxProcessorSilence)
}
