// Package handover is the channel over which a line card passes its work to a successor process.
// Package linecard has the steps (handover.go and succession.go).
package handover

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"nsfr/internal/platform/binarycodec"
	"nsfr/internal/platform/inherit"
	"nsfr/internal/platform/monotonic"
)

// Version covers the steps, the names of the descriptors and the names and types of the fields of the state.
// A release may add a field whose zero value is right, or remove one. Any other change needs a new Version.
// A release reads and writes that of its predecessor too, which is its oldestVersion.
const Version, oldestVersion = 1, 1

// The failpoints of the old process and of its successor, in the order in which they are reached.
const (
	OldStarted   = "handover-old-started"
	NewStarted   = "handover-new-started"
	NewBuilt     = "handover-new-built"
	OldDrained   = "handover-old-drained"
	OldFrozen    = "handover-old-frozen"
	NewReceived  = "handover-new-received"
	NewImported  = "handover-new-imported"
	NewReady     = "handover-new-ready"
	OldCommit    = "handover-old-commit"
	OldCommitted = "handover-old-committed"
	// NewCommitted is the only step at which the loss of the successor is the loss of the card.
	NewCommitted = "handover-new-committed"
)

// Failpoints lists them all.
var Failpoints = []string{
	OldStarted, NewStarted, NewBuilt, OldDrained, OldFrozen, NewReceived, NewImported, NewReady, OldCommit, OldCommitted, NewCommitted,
}

const (
	maxMessageSize = 1 << 30
	// mappedBufferSize is address space, of which a message occupies only its own pages.
	mappedBufferSize = 128 << 20
	// descriptorsPerMessage is below the kernel's SCM_MAX_FD.
	descriptorsPerMessage = 200
)

// Channel is one end of a Unix stream socket.
type Channel struct{ *net.UnixConn }

// NewChannel returns both ends of a channel.
func NewChannel() (own Channel, other *os.File, err error) {
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return own, nil, os.NewSyscallError("socketpair", err)
	}
	other = os.NewFile(uintptr(pair[1]), "handover")
	if own, err = OpenChannel(os.NewFile(uintptr(pair[0]), "handover")); err != nil {
		return own, nil, errors.Join(err, other.Close())
	}
	return own, other, nil
}

// OpenChannel closes file.
func OpenChannel(file *os.File) (Channel, error) {
	defer file.Close()
	connection, err := net.FileConn(file)
	socket, isUnix := connection.(*net.UnixConn)
	if err != nil || !isUnix {
		return Channel{}, errors.Join(errors.New("the handover channel is not a Unix socket"), err)
	}
	return Channel{socket}, nil
}

// Send writes message with all its fields, as binarycodec.AppendState describes.
func Send[T any](channel Channel, message *T) error {
	// A buffer in the Go heap would be copied as it grows, and start collections while the card is frozen.
	buffer, err := unix.Mmap(-1, 0, mappedBufferSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON|unix.MAP_NORESERVE)
	if err != nil {
		return os.NewSyscallError("mmap", err)
	}
	defer unix.Munmap(buffer) //nolint:errcheck // It fails only for a range that is not mapped.
	encoded := binarycodec.AppendState(buffer[:4], message)
	binary.BigEndian.PutUint32(encoded, uint32(len(encoded)-4))
	_, err = channel.Write(encoded)
	return err
}

// Receive reads the message of one Send.
func Receive[T any](channel Channel) (*T, error) {
	var size uint32
	if err := binary.Read(channel, binary.BigEndian, &size); err != nil {
		return nil, err
	} else if size > maxMessageSize {
		return nil, fmt.Errorf("a handover message has %d bytes, the limit is %d", size, maxMessageSize)
	}
	encoded := make([]byte, size)
	if _, err := io.ReadFull(channel, encoded); err != nil {
		return nil, err
	}
	return binarycodec.DecodeState[T](encoded)
}

// offer is the first message. Its fields never change.
type offer struct {
	oldestVersion, newestVersion int
	clockOrigin                  time.Duration
}

// Offer returns the version that the successor has chosen in Accept.
func (c Channel) Offer() (version int, err error) {
	err = Send(c, &offer{oldestVersion, Version, monotonic.GetOrigin()})
	if err := cmp.Or(c.AwaitReply(), err); err != nil {
		return 0, err
	}
	chosen, err := Receive[int](c)
	if err != nil {
		return 0, err
	}
	return *chosen, nil
}

// Accept returns the newest version of both processes. It gives this one the monotonic clock of the other.
func (c Channel) Accept() (version int, err error) {
	offered, err := Receive[offer](c)
	if err != nil {
		return 0, err
	}
	if version = min(offered.newestVersion, Version); version < max(offered.oldestVersion, oldestVersion) {
		return 0, c.Reply(fmt.Errorf("the card has the handover versions %d to %d, and its successor %d to %d",
			offered.oldestVersion, offered.newestVersion, oldestVersion, Version))
	}
	monotonic.SetOrigin(offered.clockOrigin)
	return version, cmp.Or(c.Reply(nil), Send(c, &version))
}

// reply ends each step of the successor.
type reply struct{ failure string }

// Reply tells the old process the result of a step, and returns that.
func (c Channel) Reply(result error) error {
	if result != nil {
		_ = Send(c, &reply{result.Error()}) // The old process also notices the exit that follows.
		return result
	}
	return Send(c, &reply{})
}

// AwaitReply returns the argument of the successor's next Reply.
func (c Channel) AwaitReply() error {
	answer, err := Receive[reply](c)
	switch {
	case IsClosed(err):
		return errors.New("the successor has exited")
	case errors.Is(err, os.ErrDeadlineExceeded):
		return errors.New("the successor has not answered in time")
	case err == nil && answer.failure != "":
		return fmt.Errorf("the successor has failed: %s", answer.failure)
	}
	return err
}

// IsClosed reports whether err shows that the other end of a channel is closed.
func IsClosed(err error) bool {
	return errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, unix.ECONNRESET) || errors.Is(err, unix.EPIPE)
}

// SendDescriptors gives the other process copies of descriptors.
func (c Channel) SendDescriptors(descriptors []inherit.Descriptor) error {
	names, numbers := make([]string, len(descriptors)), make([]int, len(descriptors))
	for index, descriptor := range descriptors {
		names[index], numbers[index] = descriptor.Name, descriptor.Number
	}
	if err := Send(c, &names); err != nil {
		return err
	}
	for chunk := range slices.Chunk(numbers, descriptorsPerMessage) {
		if _, _, err := c.WriteMsgUnix([]byte{0}, unix.UnixRights(chunk...), nil); err != nil {
			return err
		}
	}
	return nil
}

// ReceiveDescriptors is the counterpart of SendDescriptors. After an error the process must exit.
func (c Channel) ReceiveDescriptors() (descriptors []inherit.Descriptor, err error) {
	names, err := Receive[[]string](c)
	if err != nil {
		return nil, err
	}
	for chunk := range slices.Chunk(*names, descriptorsPerMessage) {
		numbers, err := inherit.ReadRights(c.UnixConn, make([]byte, 1), len(chunk))
		if err != nil {
			return nil, err
		} else if len(numbers) != len(chunk) {
			return nil, fmt.Errorf("received %d descriptors, expected %d: the limit of open files may be too low", len(numbers), len(chunk))
		}
		for index, name := range chunk {
			descriptors = append(descriptors, inherit.Descriptor{Name: name, Number: numbers[index]})
		}
	}
	return descriptors, nil
}
