package forwardbench

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/exec"

	"nsfr/internal/chassis/fabric"
	"nsfr/internal/linecard"
	"nsfr/internal/linecard/dataplane"
	"nsfr/internal/platform/scheduling"
	"nsfr/internal/platform/udpbatch"
)

// targetKind names what forwards the packets of a case.
type targetKind int

const (
	targetRelay targetKind = iota
	targetCard
	// targetKernel exists only on Ethernet, and has no process.
	targetKernel
	targetKindCount
)

// target tells a child process what to run.
type target struct {
	Layout  layout
	IsRelay bool
}

// runTargetProcess runs a target on cpus until ctx ends.
func runTargetProcess(ctx context.Context, arguments []string, cpus []int, description target) error {
	command := exec.CommandContext(ctx, arguments[0], arguments[1:]...)
	command.Stderr = os.Stderr
	input, err := command.StdinPipe()
	if err != nil {
		return err
	}
	if err := scheduling.RunWithAffinity(cpus, command.Start); err != nil {
		return err
	}
	err = errors.Join(json.NewEncoder(input).Encode(description), command.Wait())
	select {
	case <-ctx.Done():
		return nil
	default:
		return errors.Join(fmt.Errorf("target process %d ended early", command.Process.Pid), err)
	}
}

// RunTarget is the child process of Run. It runs the card or the relay that
// input describes until input ends, so it never outlives its parent.
func RunTarget(ctx context.Context, input io.Reader) error {
	var description target
	if err := json.NewDecoder(input).Decode(&description); err != nil {
		return fmt.Errorf("read the target description: %w", err)
	}
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		defer cancel()
		_, _ = io.Copy(io.Discard, input) // An error ends the input too.
	}()
	if description.IsRelay && description.Layout.IsEthernet {
		return runEthernetRelay(ctx)
	}
	if description.IsRelay {
		return runRelay(ctx, description.Layout)
	}
	directory, err := description.Layout.createStateDirectory(fabric.CardMember(0))
	if err != nil {
		return err
	}
	return linecard.Run(ctx, linecard.Options{
		StateDirectory: directory, Chassis: description.Layout.Chassis, Credentials: description.Layout.Credentials,
		Logger: newErrorLogger(),
	})
}

func newErrorLogger() *slog.Logger {
	return slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: slog.LevelError}))
}

// runRelay sends each datagram unchanged to the neighbor that its payload names.
// It has a card's batch size, socket buffers and sequence of destinations.
func runRelay(ctx context.Context, addresses layout) error {
	conn, err := udpbatch.Listen(addresses.getTargetEndpoint(true), udpbatch.Options{BufferSize: dataplane.SocketBufferSize})
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	reader, writer := udpbatch.NewReader(udpbatch.AllocateBuffers(dataplane.BatchSize, maxProbeSize)), udpbatch.NewWriter(dataplane.BatchSize)
	for ctx.Err() == nil {
		messages, _ := reader.Read(conn) // It fails only once ctx has ended.
		for index := range messages {
			if datagram := messages[index].Payload; len(datagram) >= probePayloadSize {
				writer.Add(conn, datagram, addresses.getNeighborEndpoint(int(datagram[len(datagram)-probePayloadSize])))
			}
		}
		writer.Flush()
	}
	return nil
}
