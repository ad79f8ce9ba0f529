package redundancy

import (
	"context"

	"nsfr/internal/chassis/consensus"
)

// ConfirmEpoch returns nil once a majority has confirmed, after the call began, that this
// processor is active. It waits for no disk. Every error matches ErrNotActive.
func (n *Node) ConfirmEpoch(ctx context.Context) error {
	_, err := n.read(ctx, func(consensus.Round) bool { return true })
	return err
}
