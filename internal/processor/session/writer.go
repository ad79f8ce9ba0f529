package session

import (
	"errors"
	"fmt"
	"os"

	"nsfr/internal/wire/bgp"
	"nsfr/internal/wire/route"
)

var errWriteFailed = errors.New("write to neighbor")

func (c *connection) runWriter() {
	for {
		select {
		case task := <-c.writerTasks:
			task()
		case <-c.keepaliveTicks:
			c.writeControlMessage(bgp.AppendKeepalive(nil))
		case <-c.ctx.Done():
			if c.notification != nil {
				c.deliverNotification()
			}
			return
		}
	}
}

// deliverNotification closes the socket only after the neighbor has. Closing it
// with unread input would send a TCP reset, which can discard the NOTIFICATION.
func (c *connection) deliverNotification() {
	for len(c.writerTasks) > 0 {
		(<-c.writerTasks)()
	}
	c.writeControlMessage(c.notification.Append(nil))
	<-c.readerDone
	c.socket.Close()
}

func (c *connection) runExporter() {
	err := c.stream.Export(c.ctx, c)
	if err != nil && c.ctx.Err() == nil && !errors.Is(err, errWriteFailed) {
		c.reportFailure(fmt.Errorf("export routes: %w", err))
	}
}

// writeControlMessage leaves a transport error to the reader, which first sees
// any NOTIFICATION that the neighbor sent before it closed the connection.
func (c *connection) writeControlMessage(message []byte) {
	_, _ = c.Write(message)
}

// Write sends whole messages. It is safe for concurrent use.
func (c *connection) Write(messages []byte) (int, error) {
	summary := summarizeMessages(messages) // They may have left the cache after a blocked write.
	c.writeLock <- struct{}{}
	defer func() { <-c.writeLock }()
	if c.writeError == nil {
		_, c.writeError = c.socket.Write(messages)
	}
	if c.writeError != nil {
		return 0, fmt.Errorf("%w: %w", errWriteFailed, c.writeError)
	}
	c.recordSent(summary)
	return len(messages), nil
}

// messageSummary describes the messages of one Write.
type messageSummary struct {
	messageCount, updateCount uint64
	endOfRIB                  route.FamilySet
	hasNotification           bool
}

func summarizeMessages(messages []byte) (summary messageSummary) {
	for ; ; summary.messageCount++ {
		skippedSize, skippedCount := bgp.SkipUpdates(messages)
		summary.messageCount += skippedCount
		summary.updateCount += skippedCount
		if messages = messages[skippedSize:]; len(messages) == 0 {
			return summary
		}
		length := bgp.GetMessageLength(messages)
		if messageType := bgp.GetMessageType(messages); messageType == bgp.TypeUpdate {
			summary.updateCount++
			if family, isMarker := bgp.ParseEndOfRIB(messages[:length]); isMarker {
				summary.endOfRIB[family] = true
			}
		} else if messageType == bgp.TypeNotification {
			summary.hasNotification = true
		} else if messageType > bgp.TypeRouteRefresh {
			summary.messageCount-- // A control message of the socket does not reach the neighbor.
		}
		messages = messages[length:]
	}
}

func (c *connection) recordEndOfRIB(families route.FamilySet) {
	for family, isSent := range families {
		if isSent {
			c.isEndOfRIBSent[family].Store(true)
		}
	}
}

func (c *connection) recordSent(summary messageSummary) {
	c.recordEndOfRIB(summary.endOfRIB)
	if summary.hasNotification {
		c.writeError = os.ErrClosed // No message may follow it.
	}
	c.peer.sent.add(summary.messageCount, summary.updateCount)
}
