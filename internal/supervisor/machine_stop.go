package supervisor

import (
	"context"
	"errors"
	"net"
	"sync"
	"time"

	"nsfr/internal/chassis/fabric"
	"nsfr/internal/platform/wait"
)

// A router with config.Machines stops with the cards' machine. Its supervisor first has the processors shut down, as on
// one machine. Theirs keep running, and start them again for the cards' return.
const (
	// serviceStop answers with one frameStopped once the processor has exited. It restarts when the connection closes.
	serviceStop  fabric.Service   = "machine-stop"
	frameStopped fabric.FrameType = 1
	// remoteStopTimeout is how long the cards wait for that answer.
	remoteStopTimeout = stopTimeout + time.Second
)

// errRouterStops is the cause with which serviceStop ends the context of a processor.
var errRouterStops = errors.New("the cards' machine stops")

// superviseChildren is the function of that name for those of children that run on this machine.
func (m *localMachine) superviseChildren(ctx context.Context, children []*child) {
	switch {
	case m.peers == nil:
		superviseChildren(ctx, children)
	case m.self == fabric.CardMachine:
		m.peers.superviseCards(ctx, children[fabric.ProcessorCount:])
	default:
		m.peers.superviseProcessor(ctx, children[m.self])
	}
}

func (p *peers) superviseCards(ctx context.Context, cards []*child) {
	holdContext, releaseProcessors := context.WithCancel(context.WithoutCancel(ctx))
	defer releaseProcessors()
	cardContext, stopCards := context.WithCancel(holdContext)
	defer stopCards()
	context.AfterFunc(ctx, func() {
		p.stopProcessors(holdContext)
		stopCards()
	})
	superviseChildren(cardContext, cards)
}

// stopProcessors returns once both have exited, or after remoteStopTimeout. They stay stopped until ctx ends.
func (p *peers) stopProcessors(ctx context.Context) {
	var pending sync.WaitGroup
	for _, machine := range p.listOtherMachines() {
		pending.Add(1)
		finish := sync.OnceFunc(pending.Done)
		go func() {
			defer finish()
			err := p.call(ctx, machine, serviceStop, func(connection net.Conn) error {
				if _, _, err := fabric.ReadFrame(connection, nil); err != nil {
					return err
				}
				finish()
				<-ctx.Done()
				return nil
			})
			if err != nil {
				p.options.Logger.Warn("the cards stop without a processor", "error", err)
			}
		}()
	}
	waitWithTimeout(&pending, remoteStopTimeout)
}

func (p *peers) superviseProcessor(ctx context.Context, processor *child) {
	requests := make(chan net.Conn) // Never closed: its senders end with the process.
	p.endpoint.Handle(serviceStop, func(connection net.Conn, _ fabric.Member) { requests <- connection })
	for ctx.Err() == nil {
		runContext, stop := context.WithCancelCause(ctx)
		var group sync.WaitGroup
		group.Go(func() { processor.supervise(runContext, runContext) })
		select {
		case <-ctx.Done():
			waitWithTimeout(&group, 2*stopTimeout)
		case connection := <-requests:
			p.options.Logger.Info("stopping the processor until the cards have stopped")
			stop(errRouterStops)
			group.Wait()
			timeout := wait.WatchConnection(connection, remoteStopTimeout+2*stopTimeout)
			if fabric.WriteFrame(connection, frameStopped, nil) == nil {
				_, _, _ = fabric.ReadFrame(connection, nil) // Any result ends the wait.
			}
			timeout.Stop()
			connection.Close()
		}
		stop(nil)
	}
}
