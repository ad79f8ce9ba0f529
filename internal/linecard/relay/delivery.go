package relay

import (
	"errors"
	"math"
	"net"
	"time"

	"golang.org/x/sys/unix"

	"nsfr/internal/wire/bgp"
)

// deliveryPollInterval is how often a connection checks on a NOTIFICATION that the neighbor has yet to read.
const deliveryPollInterval = 500 * time.Millisecond

// maxAcknowledgmentAge is how long after the neighbor's last ACK a NOTIFICATION delays a dial. Zero-window
// probes back off to 2 minutes, so a longer silence can hide a reboot of the neighbor.
const maxAcknowledgmentAge = 10 * time.Second

// reserveSendBuffer keeps queued output from filling a send buffer that the kernel has enlarged.
func (s socket) reserveSendBuffer() error {
	const maxUnsentSize = 256 << 10
	return unix.SetsockoptInt(int(s), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsentSize)
}

// releaseSendBuffer makes room for the last messages, even if the neighbor does not read.
func (s socket) releaseSendBuffer() error {
	const defaultMaxSize = 208 << 10 // That of net.core.wmem_max. The kernel doubles a requested size.
	size, err := unix.GetsockoptInt(int(s), unix.SOL_SOCKET, unix.SO_SNDBUF)
	if err == nil && size < 2*defaultMaxSize {
		err = unix.SetsockoptInt(int(s), unix.SOL_SOCKET, unix.SO_SNDBUF, defaultMaxSize)
	}
	return errors.Join(err, unix.SetsockoptInt(int(s), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, math.MaxInt32))
}

// requiresDelivery reports whether notification deletes routes that a mere reset
// would retain. The caller holds mutex.
func (c *connection) requiresDelivery(notification []byte) bool {
	if c.parameters == nil || !c.parameters.GracefulRestart || len(notification) == 0 {
		return false
	}
	hasNBit := isHardReset(c.parameters.ShutdownNotification)
	return !hasNBit || isHardReset(notification)
}

// encodeReconfigureNotification returns the Cease for a change of the neighbor's settings, in the
// form of the connection's shutdown notification. Both are nil during the handshake.
func encodeReconfigureNotification(shutdown []byte) []byte {
	switch cease := bgp.NewNotification(bgp.ConfigurationChange); {
	case shutdown == nil:
		return nil
	case isHardReset(shutdown):
		return cease.WrapInHardReset().Append(nil)
	default:
		return cease.Append(nil)
	}
}

func isHardReset(notification []byte) bool {
	return len(notification) >= bgp.HeaderLength+2 && bgp.ParseNotification(notification).Code == bgp.HardReset
}

// superviseDelivery resets c unless the neighbor is reachable and may still read its way to the
// NOTIFICATION. That can be in the neighbor's receive buffer for as long as the send hold time.
func (c *connection) superviseDelivery() {
	_ = c.neighborSide.SetKeepAliveConfig(net.KeepAliveConfig{Enable: true, Idle: time.Second, Interval: time.Second})
	for queueSize, progressTime := -1, time.Now(); c.isNeighborReachable() && time.Since(progressTime) < minSendHoldTime; {
		if size := getQueueSize(c.neighborSide, unix.SIOCOUTQ); size != queueSize {
			queueSize, progressTime = size, time.Now()
		}
		info, err := readTCPInfo(c.neighborSide)
		isStalled := err != nil || time.Duration(info.Last_ack_recv)*time.Millisecond > maxAcknowledgmentAge
		if c.isDeliveryStalled.Swap(isStalled) != isStalled {
			c.wakeDials()
		}
		time.Sleep(deliveryPollInterval)
	}
	c.abort()
}

// isNeighborReachable reports whether the socket is open and the neighbor's kernel answers its segments and probes.
func (c *connection) isNeighborReachable() bool {
	const maxUnansweredProbeCount, answerTimeoutMs = 3, 200
	info, err := readTCPInfo(c.neighborSide)
	if err != nil {
		return false
	}
	isSegmentUnanswered := info.Unacked > 0 && info.Last_data_sent > answerTimeoutMs && info.Last_ack_recv > info.Last_data_sent
	isSilent := time.Duration(info.Last_ack_recv)*time.Millisecond >= drainTimeout
	return !isSilent || !isSegmentUnanswered && info.Probes < maxUnansweredProbeCount
}

// abandon closes c in a process that exits. The kernel goes on delivering a required
// NOTIFICATION. It would answer further input with a reset, so a filter truncates each
// segment to its header.
func (c *connection) abandon() {
	const maxLingerSeconds = 120
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.isDeliveryRequired {
		c.abortLocked()
		return
	}
	_ = configureConn(c.neighborSide, func(s socket) error {
		truncate := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K, K: 1}}
		return errors.Join(
			unix.SetsockoptSockFprog(int(s), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &truncate),
			unix.SetsockoptInt(int(s), unix.IPPROTO_TCP, unix.TCP_LINGER2, maxLingerSeconds),
		)
	})
	c.close()
}
