package redundancy

import (
	"errors"
	"slices"
	"time"

	"nsfr/internal/platform/tcp"
)

const (
	// farewellTimeout bounds the wait for a peer that lacks CPU time.
	farewellTimeout      = 300 * time.Millisecond
	farewellPollInterval = 200 * time.Microsecond
)

// Inheritance is what the node of a card passes to that of its successor.
type Inheritance struct {
	// History and View are the successor's Options.ConfigHistory and Options.InheritedView.
	History ConfigHistory
	View    View
}

// Freeze keeps the node from voting, and from changing its view, until thaw is called. Its heartbeats are repeated meanwhile.
func (n *Node) Freeze() (thaw func()) {
	n.mutex.Lock()
	return n.mutex.Unlock
}

// Export requires Freeze. It fails during a write of the vote, which could otherwise overwrite one of the successor.
func (n *Node) Export() (Inheritance, error) {
	if n.machine.IsStoring() {
		return Inheritance{}, errors.New("the vote is being stored")
	}
	history := ConfigHistory{ID: n.voteFile.historyID, IncludesUnnamedVote: true, KnownRecord: n.machine.GetState().Record}
	return Inheritance{History: history, View: n.view}, nil
}

// AnnounceHandover requires a Freeze that never ends. It returns once each peer has closed its link, and so
// will take neither the exit of this process nor the connection of its successor for the loss of the card.
func (n *Node) AnnounceHandover() {
	links := slices.DeleteFunc(slices.Clone(n.links), func(l *link) bool { return l == nil })
	for _, link := range links {
		link.send(n.machine.GetFarewell())
	}
	isOpen := func(l *link) bool {
		_, err := tcp.ReadInfo(l.connection)
		return err == nil && !tcp.HasEnded(l.connection)
	}
	for deadline := time.Now().Add(farewellTimeout); slices.ContainsFunc(links, isOpen) && time.Now().Before(deadline); {
		time.Sleep(farewellPollInterval)
	}
}
