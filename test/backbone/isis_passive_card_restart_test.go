//go:build interop

package backbone

import (
	"syscall"
	"testing"
	"time"

	"nsfr/internal/api"
	"nsfr/test/testbed"
)

// A passive interface is advertised only while it is up. This one has no carrier, and is alone on its card.
// The restart of that card must therefore originate no LSP.
func TestCardRestartAdvertisesNoPassiveInterfaceWithoutCarrier(t *testing.T) {
	runCardRestartBesidePassiveInterface(t, 0)
}

// The restarted card has no interface.
func TestCardRestartAdvertisesNoPassiveInterfaceWithoutCarrierControl(t *testing.T) {
	runCardRestartBesidePassiveInterface(t, 1)
}

func runCardRestartBesidePassiveInterface(t *testing.T, slot int) {
	const subnet, settleTime = "10.1.0.0/24", 2 * time.Second
	a := newArea(t, 2)
	a.addLink(1, 2, 10)
	for number := range a.namespaces {
		a.routers[number] = testbed.StartRouter(a.namespaces[number], a.getISISOnlyConfig(number))
	}
	testbed.WaitUntil(t, "router 2 has "+subnet, func() bool { return hasISISPrefix(a.routers[2], subnet) })
	a.hosts[1].RunIP("link set lan down")
	testbed.WaitUntil(t, "router 2 lacks "+subnet, func() bool { return !hasISISPrefix(a.routers[2], subnet) })
	getSequence := func() uint32 {
		a.routers[1].WaitUntilReady()
		time.Sleep(settleTime)
		return testbed.QueryRouter[api.ISISDatabase](a.routers[2], "show", "isis", "database").LSPs[0].Sequence
	}
	before := getSequence()
	a.routers[1].SignalCard(slot, syscall.SIGKILL)
	if after := getSequence(); after != before {
		t.Errorf("the LSP of router 1 has sequence number %d after the restart of card %d, expected %d", after, slot, before)
	}
}
