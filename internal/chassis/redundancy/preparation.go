package redundancy

import (
	"context"
	"net"
	"time"

	"nsfr/internal/chassis/configstore"
	"nsfr/internal/chassis/fabric"
)

// framePreparation carries a config's text, and is empty as the reply.
const framePreparation fabric.FrameType = 1

// LargeTextSize is the size from which both processors compile a candidate while they store it.
const LargeTextSize = 1 << 20

// prepareStandby gives the standby the part of preparationTimeout that prepareConfig withholds from a
// confirmed commit, before the time for the confirmation runs. A failure only delays the compilation.
func (n *Node) prepareStandby(ctx context.Context, pending pendingRollback, request configstore.Request) {
	timeout := preparationTimeout - request.ConfirmTimeout/confirmationTimeDivisor
	if pending.confirmation != nil { // The commit must precede that rollback.
		timeout = min(timeout, time.Until(pending.deadline)/confirmationTimeDivisor)
	}
	if timeout <= 0 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	err := n.callOtherProcessor(ctx, fabric.ServicePreparation, func(_ context.Context, connection net.Conn) error {
		if err := fabric.WriteFrame(connection, framePreparation, request.Text); err != nil {
			return err
		}
		_, _, err := fabric.ReadFrame(connection, nil)
		return err
	})
	if err != nil {
		n.logger.Debug("the standby has not prepared the config", "error", err)
	}
}

// servePreparation is the handler of fabric.ServicePreparation.
func (n *Node) servePreparation(connection net.Conn, _ fabric.Member) {
	defer n.closeWithOtherProcessor(n.ctx, connection)()
	if _, text, err := fabric.ReadFrame(connection, nil); err == nil {
		n.runPreparation(configstore.Config{Text: text}, preparationTimeout)
		_ = fabric.WriteFrame(connection, framePreparation, nil) // The commit continues without a reply.
	}
}

// runPreparation calls Options.PrepareConfig, and waits for it for at most timeout.
func (n *Node) runPreparation(config configstore.Config, timeout time.Duration) {
	if n.options.PrepareConfig == nil {
		return
	}
	ctx, cancel := context.WithTimeout(n.ctx, timeout)
	go func() {
		defer cancel()
		n.options.PrepareConfig(config)
	}()
	<-ctx.Done()
}
