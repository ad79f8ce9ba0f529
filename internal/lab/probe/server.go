package probe

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"
	"time"

	"nsfr/internal/lab/record"
	"nsfr/internal/linecard/bfd"
)

const (
	resultInterval = 250 * time.Millisecond
	// transitTimeout is how long results wait for the probes that were already sent.
	transitTimeout = 200 * time.Millisecond
	// messageQueueCapacity covers many changes of every BFD session of a machine,
	// so that a slow parent does not block a BFD engine.
	messageQueueCapacity = 1 << 15
	// minEngineLinkCount links share a BFD engine, and so its wakeups. More would
	// make a cycle long enough to delay the probes.
	minEngineLinkCount = 200
)

// server is the state of the child.
type server struct {
	machine int
	// links holds the links of the emulated neighbors, by topology.Neighbor.Index.
	links    map[int]*link
	sender   *sender
	receiver *receiver
	// messages is closed by Serve after every other goroutine has ended.
	messages   chan message
	goroutines sync.WaitGroup
	// resultMutex keeps results in order.
	resultMutex sync.Mutex
}

// Serve is the child's main function. It returns when input ends.
func Serve(input io.Reader, output io.Writer) error {
	decoder := json.NewDecoder(input)
	var initial settings
	if err := decoder.Decode(&initial); err != nil {
		return fmt.Errorf("read probe settings: %w", err)
	}
	child := &server{machine: initial.Machine, links: map[int]*link{}, messages: make(chan message, messageQueueCapacity)}
	var writer sync.WaitGroup
	writer.Go(func() {
		encoder := json.NewEncoder(output)
		for sent := range child.messages {
			_ = encoder.Encode(sent) // If the parent has exited, input ends too.
		}
	})
	defer writer.Wait()
	defer close(child.messages)
	defer child.goroutines.Wait()
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()

	if err := child.start(ctx, initial.Links); err != nil {
		child.messages <- message{Error: err.Error()}
		return err
	}
	defer child.sender.stop()
	for child.messages <- (message{}); ; {
		var received request
		if err := decoder.Decode(&received); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return fmt.Errorf("read probe request: %w", err)
		}
		child.messages <- child.handleRequest(received)
	}
}

func (s *server) start(ctx context.Context, allSettings []LinkSettings) (err error) {
	driver, err := newBFDDriver()
	if err != nil {
		return err
	}
	defer s.goroutines.Go(func() { driver.run(ctx) })
	var engine *bfd.Engine
	var firstLinkIndex int
	sockets := socketSet{}
	for index, settings := range allSettings {
		// The links of a router may share sockets, and therefore need the same engine.
		if index == 0 || index-firstLinkIndex >= minEngineLinkCount && settings.Router != allSettings[index-1].Router {
			engine, firstLinkIndex = driver.addEngine(), index
		}
		opened, err := sockets.addLink(ctx, settings)
		if err == nil {
			err = opened.startBFD(engine, func(event record.BFDEvent) { s.messages <- message{BFD: &event} })
		}
		if err != nil {
			return fmt.Errorf("link %s/%s: %w", settings.Router, settings.Port, err)
		}
		if settings.Neighbor != noNeighbor {
			s.links[settings.Neighbor] = opened
		}
	}
	s.sender, s.receiver = newSender(s.machine, s.links), newReceiver(s.machine, slices.Collect(maps.Values(sockets)))
	s.goroutines.Go(func() { s.receiver.run(ctx) })
	s.goroutines.Go(func() { runEvery(ctx, resultInterval, func() { s.sendResults(false) }) })
	return nil
}

// sendResults sends the finished flows together with their arrivals, so that no
// snapshot of the record has a probe whose arrival is still to come.
func (s *server) sendResults(includesRunning bool) {
	s.resultMutex.Lock()
	defer s.resultMutex.Unlock()
	var sent results
	s.sender.moveResultsTo(&sent, includesRunning)
	time.Sleep(transitTimeout)
	s.receiver.moveResultsTo(&sent, includesRunning)
	s.messages <- message{Results: &sent}
}

func (s *server) handleRequest(received request) (reply message) {
	var err error
	switch {
	case received.Start != nil:
		err = s.sender.start(*received.Start)
	case received.Stop:
		s.sender.stop()
	case received.Collect:
		s.sendResults(true)
	case received.Cut != nil && s.links[received.Cut.Neighbor] != nil:
		s.receiver.setLinkCut(s.links[received.Cut.Neighbor], received.Cut.IsCut)
	case received.Cut != nil:
		err = fmt.Errorf("neighbor index %d is not on machine %d", received.Cut.Neighbor, s.machine)
	}
	if err != nil {
		reply.Error = err.Error()
	}
	return reply
}
