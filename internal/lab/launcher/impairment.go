package launcher

import (
	"bytes"
	"context"
	"slices"
	"sync"

	"golang.org/x/time/rate"
)

const (
	// preambleBytes is the part of a stream that Impairment.Preamble can match.
	preambleBytes = 2 << 10
	// segmentBytes is the unit in which the streams of a slow direction take turns.
	segmentBytes = 1 << 10
)

// Impairment is a fault of one direction of a proxied path. Several can apply at once.
type Impairment struct {
	// From and To are names of topology.ProxyEnd.
	From, To string
	// DropsDatagrams loses all UDP.
	DropsDatagrams bool
	// WithholdsStreams holds back the bytes and the end of each TCP stream, and
	// lets no connection be established in either direction.
	WithholdsStreams bool
	// OnlyEstablished limits WithholdsStreams to the connections that exist when it
	// starts, and whose dialer has sent Preamble within its first preambleBytes.
	OnlyEstablished bool
	Preamble        string
	// BytesPerSecond, unless 0, limits all TCP streams together.
	BytesPerSecond int
}

// activeImpairment is an Impairment in force.
type activeImpairment struct {
	Impairment
	// connections holds those that OnlyEstablished selected.
	connections []*connection
	limiter     *rate.Limiter
	// lifetime ends when the impairment is removed.
	lifetime context.Context
}

// connection is one proxied TCP connection.
type connection struct {
	mutex    sync.Mutex
	preamble []byte
}

// Write keeps the first bytes that the dialer sends.
func (c *connection) Write(data []byte) (int, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.preamble = append(c.preamble, data[:min(len(data), preambleBytes-len(c.preamble))]...)
	return len(data), nil
}

func (c *connection) hasPreamble(text string) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return bytes.Contains(c.preamble, []byte(text))
}

// gate is the state of one direction. The zero gate passes traffic.
type gate struct {
	mutex       sync.Mutex
	impairments []*activeImpairment
}

func (g *gate) add(impairment *activeImpairment) {
	if impairment.BytesPerSecond > 0 {
		impairment.limiter = rate.NewLimiter(rate.Limit(impairment.BytesPerSecond), segmentBytes)
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.impairments = slices.DeleteFunc(g.impairments, func(other *activeImpairment) bool { return other.lifetime.Err() != nil })
	g.impairments = append(g.impairments, impairment)
}

// find returns an impairment in force that matches, or nil.
func (g *gate) find(matches func(*activeImpairment) bool) *activeImpairment {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for _, impairment := range g.impairments {
		if matches(impairment) && impairment.lifetime.Err() == nil {
			return impairment
		}
	}
	return nil
}

func (g *gate) dropsDatagrams() bool {
	return g.find(func(impairment *activeImpairment) bool { return impairment.DropsDatagrams }) != nil
}

// waitUntilOpen returns when no impairment withholds the stream of current, and reports whether one did.
func (g *gate) waitUntilOpen(current *connection) (hasWaited bool) {
	for ; ; hasWaited = true {
		cut := g.find(func(impairment *activeImpairment) bool {
			return impairment.WithholdsStreams && (!impairment.OnlyEstablished || slices.Contains(impairment.connections, current))
		})
		if cut == nil {
			return hasWaited
		}
		<-cut.lifetime.Done()
	}
}

// admit waits until some of byteCount bytes of current may pass, and returns their number.
func (g *gate) admit(current *connection, byteCount int) int {
	if slow := g.find(func(impairment *activeImpairment) bool { return impairment.limiter != nil }); slow != nil {
		byteCount = min(byteCount, segmentBytes)
		_ = slow.limiter.WaitN(slow.lifetime, byteCount) // It fails when the impairment is removed.
	}
	g.waitUntilOpen(current)
	return byteCount
}
