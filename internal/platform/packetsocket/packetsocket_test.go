package packetsocket

import (
	"bytes"
	"encoding/binary"
	"net"
	"net/netip"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"nsfr/internal/testutil"
)

var (
	leftMAC, rightMAC, subinterfaceMAC = MAC{2, 0, 0, 0, 0, 1}, MAC{2, 0, 0, 0, 0, 2}, MAC{2, 0, 0, 0, 0, 3}
	allIntermediateSystems             = MAC{0x09, 0x00, 0x2b, 0x00, 0x00, 0x05}
)

// createLink returns the indexes of the two ends of a veth pair. The right one has a subinterface.
func createLink(t *testing.T) (left, right int) {
	testutil.RunIP(t,
		"link add left index 10 address "+leftMAC.String()+" mtu 9000 "+
			"type veth peer name right index 11 address "+rightMAC.String()+" mtu 9000",
		"link add sub link right address "+subinterfaceMAC.String()+" type macvlan",
		"link set left up", "link set right up", "link set sub up")
	testutil.WaitUntil(t, "the link is running", func() bool {
		device, err := net.InterfaceByName("left")
		return err == nil && device.Flags&net.FlagRunning != 0
	})
	return 10, 11
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestConnReceivesOnlyTransitFramesOfItsDevice(t *testing.T) {
	testutil.RunInNetworkNamespace(t, func() {
		left, right := createLink(t)
		sender, err := OpenSender(left, 1<<20)
		requireNoError(t, err)
		receiver, err := Listen(right, unix.ETH_P_IP, 1<<20)
		requireNoError(t, err)
		requireNoError(t, receiver.IgnoreDestinations([]netip.Addr{netip.MustParseAddr("192.0.2.1")}))

		writer, reader := NewWriter(2), NewReader(8)
		add := func(destination MAC, etherType uint16, prefix []byte, host byte) {
			packet := [20]byte{0: 0x45, 16: 192, 18: 2, 19: host}
			copy(writer.Add(sender, Header{destination, leftMAC, etherType}, len(prefix)+len(packet)), append(prefix, packet[:]...))
		}
		add(rightMAC, unix.ETH_P_IP, nil, 100)
		add(rightMAC, unix.ETH_P_IP, nil, 1)
		add(subinterfaceMAC, unix.ETH_P_IP, nil, 2)
		add(MAC{2, 0, 0, 0, 0, 9}, unix.ETH_P_IP, nil, 3)
		add(MAC{0xff, 0xff, 0xff, 0xff, 0xff, 0xff}, unix.ETH_P_IP, nil, 4)
		add(rightMAC, unix.ETH_P_8021Q, []byte{0, 100, 0x08, 0x00}, 5)
		writer.Add(sender, Header{rightMAC, leftMAC, unix.ETH_P_IP}, 9001)
		add(rightMAC, unix.ETH_P_IP, nil, 101)
		if count := writer.Flush(); count != 1 {
			t.Errorf("Flush() = %d, expected 1 for the frame above the MTU", count)
		}
		var hosts []byte
		testutil.WaitUntil(t, "the last frame arrives", func() bool {
			for index := range reader.Receive(receiver) {
				if frame := reader.GetFrame(index); frame.Source == leftMAC {
					hosts = append(hosts, frame.Payload[19])
				}
			}
			return slices.Contains(hosts, 101)
		})
		if !slices.Equal(hosts, []byte{100, 101}) {
			t.Errorf("received the frames for hosts %v, expected 100 and 101", hosts)
		}
	})
}

func TestLLCConnCarriesBothFramings(t *testing.T) {
	testutil.RunInNetworkNamespace(t, func() {
		left, right := createLink(t)
		sender, err := ListenLLC(left, SAPOSI)
		requireNoError(t, err)
		spanningTree, err := ListenLLC(left, 0x42)
		requireNoError(t, err)
		receiver, err := ListenLLC(right, SAPOSI, allIntermediateSystems)
		requireNoError(t, err)
		testutil.RunIP(t, "link set right down", "link set right up")
		jumboCapture, err := openConn(right, etherTypeJumboLLC, func(*Conn) error { return nil })
		requireNoError(t, err)
		payloads := make(chan []byte, 8)
		go func() {
			defer close(payloads)
			receiver.Serve(func(source MAC, payload []byte) { payloads <- append(source[:], payload...) })
		}()
		requireNoError(t, spanningTree.Send(allIntermediateSystems, []byte("another service access point")))

		// 1,497 bytes are the most for a length field. One more byte would be neither a length nor an EtherType.
		for _, size := range []int{20, 1497, 1498, 8997} {
			payload := bytes.Repeat([]byte{byte(size)}, size)
			testutil.WaitUntil(t, "the payload arrives", func() bool {
				requireNoError(t, sender.Send(allIntermediateSystems, payload))
				select {
				case received := <-payloads:
					if received[len(leftMAC)] == 'a' {
						t.Errorf("received %q", received)
					}
					return bytes.Equal(received, append(leftMAC[:], payload...))
				case <-time.After(time.Second):
					return false
				}
			})
		}
		if size, err := unix.Read(jumboCapture.descriptor, make([]byte, 9100)); size != HeaderSize+LLCHeaderSize+1498 {
			t.Errorf("the first frame with the jumbo EtherType has %d bytes (error %v), expected 1515", size, err)
		}
		requireNoError(t, receiver.Close())
		for range payloads {
			continue
		}
	})
}

func TestLLCPayloadOmitsPaddingAndRejectsWrongLengths(t *testing.T) {
	for length, expectedSize := range map[uint16]int{2: -1, 3: 0, 10: 7, 46: 43, 47: -1, etherTypeJumboLLC: 43} {
		frame := make([]byte, 60)
		binary.BigEndian.PutUint16(frame[etherTypeOffset:], length)
		if payload, isValid := getLLCPayload(frame); isValid != (expectedSize >= 0) || isValid && len(payload) != expectedSize {
			t.Errorf("length field %d gives %d bytes and isValid %t, expected %d bytes", length, len(payload), isValid, expectedSize)
		}
	}
}
