package dataplane

import (
	"testing"

	"nsfr/internal/testutil"
)

func (r *testRouter) expectFabricStatus(slot int, expected FabricStatus) {
	r.Helper()
	testutil.WaitUntil(r, "the probes have their expected result", func() bool { return r.planes[slot].GetFabricStatus() == expected })
}

func TestSilentPathIsFoundByItsTrafficAndHeals(t *testing.T) {
	r := newTestRouter(t)
	silent := r.planes[1]
	silent.options.Loop.Unwatch(silent.fabricConn.GetDescriptor())
	r.sendProbe(newProbe("10.1.0.1", 64, 8))
	r.expectRoute("10.2.0.1", card2Port)
	r.expectFabricStatus(0, FabricStatus{Cut: newCardSet(1)})
	r.expectDrops(0, "fabric_unanswered", 1)
	r.check(silent.options.Loop.Watch(silent.fabricConn.GetDescriptor()))
	r.expectFabricStatus(0, FabricStatus{})
}

func TestProbesFindTheProgrammedCards(t *testing.T) {
	r := newTestRouter(t)
	r.planes[2].ConfigureProbes(true, false)
	r.planes[0].ConfigureProbes(false, true)
	r.expectFabricStatus(0, FabricStatus{Programmed: newCardSet(2)})
	r.planes[0].ConfigureProbes(true, false)
	r.expectFabricStatus(0, FabricStatus{})
}
