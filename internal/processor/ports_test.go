package processor

import (
	"testing"

	"nsfr/internal/cardlink"
	"nsfr/internal/session"
)

func TestFailureBetweenTwoReportsReachesTheSession(t *testing.T) {
	newLink := func(failureCount, cardLossCount uint64, isIndependent bool) link {
		state := cardlink.PortState{Name: "uplink", BFDFailureCount: failureCount, PeerIndependent: isIndependent}
		return link{PortState: state, cardLossCount: cardLossCount}
	}
	for name, test := range map[string]struct {
		previous, current link
		expected          session.LinkState
	}{
		"no failure":                {newLink(1, 1, true), newLink(1, 1, true), session.LinkUp},
		"failure before this epoch": {link{}, newLink(3, 0, true), session.LinkUp},
		"BFD failure":               {newLink(0, 0, true), newLink(1, 0, true), session.LinkBFDDown},
		"BFD failure without C bit": {newLink(0, 0, false), newLink(1, 0, false), session.LinkBFDDownDependent},
		"card restart":              {newLink(2, 0, true), newLink(0, 1, true), session.LinkDown},
	} {
		if actual := test.current.withFailuresSince(test.previous).getSessionState(); actual != test.expected {
			t.Errorf("%s: the link state is %d, expected %d", name, actual, test.expected)
		}
	}
}
