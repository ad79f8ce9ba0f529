package probe

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"slices"
	"sync"

	"nsfr/internal/config"
	"nsfr/internal/lab/record"
	"nsfr/internal/lab/topology"
)

// Options configures Start.
type Options struct {
	// Command runs Serve on its standard input and output. Start starts it.
	Command *exec.Cmd
	// Links lists the links of each router consecutively.
	Links   []LinkSettings
	Machine int
	// OnRecord receives BFD events and single probes as they happen, and continuous flows on Collect.
	OnRecord func(*record.Record)
	// OnBFD, if not nil, is called for each BFD event, in order. It must not
	// call the Process, except for IsBFDUp.
	OnBFD func(record.BFDEvent)
}

// Process controls the child process. It is safe for concurrent use.
type Process struct {
	options Options
	input   io.Closer
	// isBFDUp maps a LinkSettings.Neighbor to a bool.
	isBFDUp sync.Map

	// mutex allows one request at a time.
	mutex   sync.Mutex
	encoder *json.Encoder
	// replies holds the one outstanding reply. readMessages closes it when the child exits.
	replies chan message
}

// Start starts the child and returns once it has bound all sockets.
func Start(options Options) (*Process, error) {
	command := options.Command
	if command.Stderr == nil {
		command.Stderr = os.Stderr
	}
	input, inputErr := command.StdinPipe()
	output, outputErr := command.StdoutPipe()
	if err := errors.Join(inputErr, outputErr); err != nil {
		return nil, err
	}
	if err := command.Start(); err != nil {
		return nil, fmt.Errorf("start probe process: %w", err)
	}
	process := &Process{options: options, input: input, encoder: json.NewEncoder(input), replies: make(chan message, 1)}
	go process.readMessages(output)
	if err := process.call(settings{options.Machine, options.Links}); err != nil {
		_ = process.Close() // The exit status only repeats err.
		return nil, err
	}
	return process, nil
}

// ListLinks returns the links of the emulated neighbors and hosts on machine.
func ListLinks(network *topology.Topology, machine int) (links []LinkSettings) {
	for _, router := range network.GetRoutersOn(machine) {
		for _, neighbor := range router.Neighbors {
			ports := router.Config.Ports
			timers := ports[slices.IndexFunc(ports, func(port config.Port) bool { return port.Name == neighbor.Port })].BFD
			timers.Transport = neighbor.BFD
			links = append(links, LinkSettings{router.Name, neighbor.Port, neighbor.Index, neighbor.Packets, 0, timers})
		}
		if router.Host != nil {
			links = append(links, LinkSettings{router.Name, topology.HostPortName, noNeighbor, *router.Host, 0, config.BFD{Disabled: true}})
		}
	}
	return links
}

func (p *Process) readMessages(output io.Reader) {
	defer close(p.replies)
	for decoder := json.NewDecoder(output); ; {
		var received message
		if decoder.Decode(&received) != nil {
			return
		}
		switch {
		case received.BFD != nil:
			p.handleBFDEvent(*received.BFD)
		case received.Results != nil:
			results := received.Results
			p.options.OnRecord(&record.Record{Flows: results.Flows, Arrivals: results.Arrivals, Stalls: results.Stalls})
		default:
			p.replies <- received
		}
	}
}

func (p *Process) handleBFDEvent(event record.BFDEvent) {
	p.isBFDUp.Store(event.Neighbor, event.Up)
	p.options.OnRecord(&record.Record{BFDEvents: []record.BFDEvent{event}})
	if p.options.OnBFD != nil {
		p.options.OnBFD(event)
	}
}

// call sends value and waits for the reply.
func (p *Process) call(value any) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if err := p.encoder.Encode(value); err != nil {
		return fmt.Errorf("write to probe process: %w", err)
	}
	reply, isRunning := <-p.replies
	switch {
	case !isRunning:
		return errors.New("probe process exited before it replied")
	case reply.Error != "":
		return fmt.Errorf("probe process: %s", reply.Error)
	}
	return nil
}

// StartProbes replaces the running plan, if any, by plan.
func (p *Process) StartProbes(plan Plan) error { return p.call(request{Start: &plan}) }

// StopProbes stops sending. The child goes on receiving.
func (p *Process) StopProbes() error { return p.call(request{Stop: true}) }

// Collect waits for the probes in transit, then moves all results to the recorder.
func (p *Process) Collect() error { return p.call(request{Collect: true}) }

// SetLinkCut makes the link of an emulated neighbor drop BFD and probe packets
// silently in both directions, or restores it.
func (p *Process) SetLinkCut(neighborIndex int, isCut bool) error {
	return p.call(request{Cut: &linkCut{neighborIndex, isCut}})
}

// IsBFDUp reports whether the BFD session of an emulated neighbor is Up.
func (p *Process) IsBFDUp(neighborIndex int) bool {
	isUp, _ := p.isBFDUp.Load(neighborIndex)
	return isUp == true
}

// Close ends the child and discards the results that were not collected.
func (p *Process) Close() error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	err := p.input.Close()
	<-p.replies // Wait must not close the pipe before readMessages has ended.
	return errors.Join(err, p.options.Command.Wait())
}
