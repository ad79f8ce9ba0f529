package workload

import (
	"fmt"
	"slices"
)

// The methods of a Churn that draw changes.
const (
	nextMethod              = "next"
	withdrawBestPathsMethod = "vanish"
	toggleMarkerMethod      = "toggle-marker"
	// The argument of these two is the feed's position, shifted by indexBits, and the prefix index.
	announceMarkerMethod = "announce-marker"
	withdrawMarkerMethod = "withdraw-marker"
)

// History determines every change that a Churn has drawn.
type History struct {
	Seed  uint64 `json:"seed"`
	Calls []Call `json:"calls"`
	// Checksum covers the changes.
	Checksum uint64 `json:"checksum"`
}

// Call stands for Count successive calls of one method of a Churn.
type Call struct {
	Method   string `json:"method"`
	Argument int    `json:"argument,omitempty"`
	Count    int    `json:"count"`
}

func (h *History) addCall(method string, argument int) {
	if last := len(h.Calls) - 1; last >= 0 && h.Calls[last].Method == method && h.Calls[last].Argument == argument {
		h.Calls[last].Count++
	} else {
		h.Calls = append(h.Calls, Call{method, argument, 1})
	}
}

func (h *History) addToChecksum(changed feedRoute) {
	h.Checksum = derive(h.Checksum, uint64(changed.index)<<32|uint64(changed.position)<<16|uint64(changed.variant))
}

// GetHistory returns the history of the changes drawn so far.
func (c *Churn) GetHistory() History {
	return History{c.history.Seed, slices.Clone(c.history.Calls), c.history.Checksum}
}

// Replay draws the changes again for the same feeds, and calls visit for each, without its Time.
func (h History) Replay(feeds []*Feed, visit func(Change)) error {
	churn := NewChurn(feeds, h.Seed)
	visitIfFound := func(change Change, found bool) {
		if found {
			visit(change)
		}
	}
	for _, call := range h.Calls {
		for range call.Count {
			switch call.Method {
			case nextMethod:
				visitIfFound(churn.Next())
			case toggleMarkerMethod:
				visitIfFound(churn.ToggleMarker())
			case announceMarkerMethod, withdrawMarkerMethod:
				position, index := call.Argument>>indexBits, call.Argument%MaxPrefixCount
				if call.Argument < 0 || position >= len(feeds) || index >= churn.universe.Len() {
					return fmt.Errorf("churn history has a marker at feed position %d and prefix index %d, which do not exist", position,
						index)
				}
				visit(churn.SetMarker(position, uint32(index), call.Method == announceMarkerMethod))
			case withdrawBestPathsMethod:
				for _, change := range churn.WithdrawBestPaths(call.Argument) {
					visit(change)
				}
			}
		}
	}
	if churn.history.Checksum != h.Checksum {
		return fmt.Errorf("replayed churn has checksum %d, and had %d during the run", churn.history.Checksum, h.Checksum)
	}
	return nil
}
