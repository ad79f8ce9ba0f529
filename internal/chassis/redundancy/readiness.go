package redundancy

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
)

// ErrUnprotectedSessions means that a takeover would interrupt BGP sessions.
var ErrUnprotectedSessions = errors.New("the standby does not protect every session")

var errEpochChanged = errors.New("the epoch has just changed")

// checkProcess returns what the callbacks of the process say against a switchover.
// It is called without the mutex.
func (n *Node) checkProcess() (protection Protection, err error) {
	if n.options.CheckSwitchover != nil {
		err = n.options.CheckSwitchover()
	}
	if n.options.GetProtection != nil {
		protection = n.options.GetProtection()
	}
	return protection, cmp.Or(err, protection.check())
}

// check returns ErrUnprotectedSessions, with the neighbors and reasons, if there are any.
func (p Protection) check() error {
	if len(p.Unprotected) == 0 {
		return nil
	}
	var reasons []string
	neighbors := map[string][]string{}
	for _, session := range p.Unprotected {
		if neighbors[session.Reason] == nil {
			reasons = append(reasons, session.Reason)
		}
		neighbors[session.Reason] = append(neighbors[session.Reason], session.Neighbor.String())
	}
	for index, reason := range reasons {
		reasons[index] = fmt.Sprintf("%s (%s)", strings.Join(neighbors[reason], ", "), reason)
	}
	return fmt.Errorf("%w: %s", ErrUnprotectedSessions, strings.Join(reasons, "; "))
}
