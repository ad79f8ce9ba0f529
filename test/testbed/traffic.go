package testbed

import (
	"encoding/binary"
	"encoding/json"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/net/icmp"
	"golang.org/x/net/ipv4"
	"golang.org/x/net/ipv6"
)

// Ping sends one echo request with further flags of ping(8). It returns the output, and whether the request was answered.
func (n *Namespace) Ping(destination string, flags ...string) (output string, isAnswered bool) {
	combined, err := n.NewCommand(append(append([]string{"ping", "-n", "-c", "1", "-W", "1"}, flags...), destination)...).CombinedOutput()
	return string(combined), err == nil
}

// WaitForPing waits until each of destinations answers.
func (n *Namespace) WaitForPing(destinations ...string) {
	n.T.Helper()
	for _, destination := range destinations {
		WaitUntil(n.T, destination+" answers a ping from "+n.Name, func() bool {
			_, isAnswered := n.Ping(destination)
			return isAnswered
		})
	}
}

// TraceRoute returns the address of each hop toward destination, or "*".
func (n *Namespace) TraceRoute(destination string) (hops []string) {
	n.T.Helper()
	output := n.Run("traceroute", "-n", "-q", "1", "-N", "1", "-m", "10", "-w", "10,0,0", destination)
	for _, line := range strings.Split(strings.TrimSpace(output), "\n")[1:] {
		hops = append(hops, strings.Fields(line)[1])
	}
	return hops
}

// RunIperf runs iperf3 with flags toward address, which server has, and returns the bytes that arrived.
func (n *Namespace) RunIperf(server *Namespace, address string, flags ...string) (receivedBytes uint64) {
	n.T.Helper()
	defer server.Start("iperf3.log", "iperf3", "--server")()
	WaitUntil(n.T, "iperf3 listens", func() bool {
		return server.Run("ss", "--no-header", "--listening", "--tcp", "sport", "=", "5201") != ""
	})
	timeout := strconv.Itoa(int(HangTimeout.Seconds()))
	output := n.Run(append([]string{"timeout", timeout, "iperf3", "--json", "--client", address}, flags...)...)
	var result struct {
		End struct {
			SumReceived struct{ Bytes uint64 } `json:"sum_received"`
		}
	}
	RequireNoError(n.T, json.Unmarshal([]byte(output), &result))
	return result.End.SumReceived.Bytes
}

const (
	// pingInterval separates the echo requests of a PingFlow.
	pingInterval = 5 * time.Millisecond
	// steadyReplyCount exceeds the burst that a card passes to the kernel for a host whose MAC address it lacks.
	steadyReplyCount = 20
)

// PingFlow is a continuous ping that counts the replies to each request.
type PingFlow struct {
	namespace   *Namespace
	destination string
	mutex       sync.Mutex
	// replyCounts has an element for each request.
	replyCounts []int
	// firstIndex is that of the first request that is judged.
	firstIndex int
}

// StartPingFlow pings destination every 5 ms until the end of the test.
func (n *Namespace) StartPingFlow(destination string) *PingFlow {
	n.T.Helper()
	network, request, reply := "ip4:icmp", icmp.Type(ipv4.ICMPTypeEcho), icmp.Type(ipv4.ICMPTypeEchoReply)
	address := netip.MustParseAddr(destination)
	if address.Is6() {
		network, request, reply = "ip6:ipv6-icmp", ipv6.ICMPTypeEchoRequest, ipv6.ICMPTypeEchoReply
	}
	var conn *net.IPConn
	RequireNoError(n.T, n.Call(func() (err error) {
		if conn, err = net.ListenIP(network, nil); err != nil {
			return err
		}
		return conn.SetReadBuffer(4 << 20)
	}))
	flow, id := &PingFlow{namespace: n, destination: destination}, rand.N(1<<16)
	var group sync.WaitGroup
	group.Go(func() { flow.sendRequests(conn, &net.IPAddr{IP: address.AsSlice()}, request, id) })
	group.Go(func() { flow.countReplies(conn, reply, id) })
	n.T.Cleanup(func() {
		RequireNoError(n.T, conn.Close())
		group.Wait()
	})
	return flow
}

// StartSteadyPingFlow waits for steadyReplyCount replies in a row, and judges the requests from the first of those on.
// A single reply does not show that the cards have learned the MAC addresses of the hosts.
func (n *Namespace) StartSteadyPingFlow(destination string) *PingFlow {
	n.T.Helper()
	flow := n.StartPingFlow(destination)
	WaitUntil(n.T, destination+" answers the ping flow steadily", flow.findSteadyStart)
	if flow.firstIndex > 0 {
		n.T.Logf("the ping flow to %s is steady from request %d on", destination, flow.firstIndex)
	}
	return flow
}

// findSteadyStart sets firstIndex, and reports whether the flow has become steady.
func (f *PingFlow) findSteadyStart() bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.firstIndex = 0
	for index, count := range f.replyCounts {
		if count == 0 {
			f.firstIndex = index + 1
		} else if index+1-f.firstIndex == steadyReplyCount {
			return true
		}
	}
	return false
}

func (f *PingFlow) sendRequests(conn *net.IPConn, destination *net.IPAddr, messageType icmp.Type, id int) {
	for index := 0; f.namespace.T.Context().Err() == nil; index++ {
		f.mutex.Lock()
		f.replyCounts = append(f.replyCounts, 0)
		f.mutex.Unlock()
		echo := icmp.Echo{ID: id, Seq: index, Data: binary.BigEndian.AppendUint32([]byte(f.destination), uint32(index))}
		if message, err := (&icmp.Message{Type: messageType, Body: &echo}).Marshal(nil); err == nil {
			_, _ = conn.WriteTo(message, destination) // A request that is not sent counts as lost.
		}
		time.Sleep(pingInterval)
	}
}

func (f *PingFlow) countReplies(conn *net.IPConn, messageType icmp.Type, id int) {
	buffer := make([]byte, 1500)
	for {
		size, _, err := conn.ReadFrom(buffer)
		if err != nil {
			return
		}
		message, err := icmp.ParseMessage(messageType.Protocol(), buffer[:size])
		if err != nil || message.Type != messageType {
			continue
		}
		echo := message.Body.(*icmp.Echo)
		if index, isOwn := strings.CutPrefix(string(echo.Data), f.destination); echo.ID == id && isOwn && len(index) == 4 {
			f.mutex.Lock()
			f.replyCounts[binary.BigEndian.Uint32([]byte(index))]++
			f.mutex.Unlock()
		}
	}
}

// CountFaults waits until a request that is sent after the call has been answered. It then returns
// how many of the earlier ones had no reply, and how many had several.
func (f *PingFlow) CountFaults() (lostCount, duplicatedCount int) {
	f.namespace.T.Helper()
	getCounts := func() []int {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		return slices.Clone(f.replyCounts[f.firstIndex:])
	}
	sentCount := len(getCounts())
	WaitUntil(f.namespace.T, f.destination+" answers the ping flow", func() bool { return slices.Contains(getCounts()[sentCount:], 1) })
	for _, count := range getCounts()[:sentCount] {
		lostCount, duplicatedCount = lostCount+1-min(count, 1), duplicatedCount+min(max(count-1, 0), 1)
	}
	return lostCount, duplicatedCount
}

// RequireNoLoss fails the test unless each request so far has had exactly one reply.
func (f *PingFlow) RequireNoLoss() {
	f.namespace.T.Helper()
	if lostCount, duplicatedCount := f.CountFaults(); lostCount+duplicatedCount > 0 {
		f.namespace.T.Errorf("the ping flow to %s has lost %d replies and duplicated %d", f.destination, lostCount, duplicatedCount)
	}
}
