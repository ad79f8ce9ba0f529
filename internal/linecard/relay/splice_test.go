package relay

import (
	"io"
	"net"
	"runtime"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func (c *testCard) connectPair() (client, server net.Conn) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	c.check(err)
	defer listener.Close()
	client = c.adopt(new(net.Dialer).DialContext(c.Context(), "tcp", listener.Addr().String()))
	return client, c.adopt(listener.Accept())
}

// opaqueConn hides that a connection is TCP, as TLS does.
type opaqueConn struct{ net.Conn }

func TestCopyStreamWithoutSplice(t *testing.T) {
	c := &testCard{TB: t}
	producer, source := c.connectPair()
	destination, consumer := c.connectPair()
	c.write(producer, "UPDATE")
	c.check(producer.Close())
	c.check(copyStream(opaqueConn{destination}, source, newUnpacedReads()))
	c.expectText(consumer, "UPDATE")
}

// measureThreadCPU returns the CPU time that work takes, the kernel's included.
func measureThreadCPU(work func()) time.Duration {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var before, after unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &before)
	work()
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &after)
	return time.Duration(after.Nano() - before.Nano())
}

// BenchmarkCopyStream reports the relaying thread's CPU time for each GB.
func BenchmarkCopyStream(b *testing.B) {
	for name, relay := range map[string]func(destination, source net.Conn){
		"pooled-splice":  func(destination, source net.Conn) { _ = copyStream(destination, source, newUnpacedReads()) },
		"library-splice": func(destination, source net.Conn) { _, _ = io.Copy(destination, source) },
		"copy": func(destination, source net.Conn) {
			_, _ = io.CopyBuffer(opaqueConn{destination}, opaqueConn{source}, make([]byte, 256<<10))
		},
	} {
		b.Run(name, func(b *testing.B) {
			c := &testCard{TB: b}
			producer, source := c.connectPair()
			destination, consumer := c.connectPair()
			go func() {
				_, _ = io.CopyBuffer(struct{ io.Writer }{io.Discard}, opaqueConn{consumer}, make([]byte, 256<<10))
			}()
			cpuTime := make(chan time.Duration)
			go func() { cpuTime <- measureThreadCPU(func() { relay(destination, source) }) }()
			block := make([]byte, 256<<10)
			b.SetBytes(int64(len(block)))
			for b.Loop() {
				_, err := producer.Write(block)
				c.check(err)
			}
			c.check(producer.Close())
			b.ReportMetric((<-cpuTime).Seconds()/float64(b.N*len(block))*1e9, "core-s/GB")
		})
	}
}
