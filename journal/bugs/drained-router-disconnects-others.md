# `drain router` disconnected a single-homed router

**Found by** a model that tested 00381d8b.

**Cause.** It set the overload bit, with which no router may use it for transit, even without another path.

**Fix.** Each of its links gets the highest usable metric, as for a drained port, so it remains the last resort. It sends no reverse metric, because the outward
one suffices for transit, also with routers that ignore RFC 8500. `isis.overload` still sets the bit.

**Cost.** The drained router's own traffic no longer weighs its first link, so it may leave by another one.

**Tests.** `TestDrainedRouterCarriesTrafficWithoutAnotherPath`. `TestDrainedLinkAndRouterCanBeStoppedWithoutLoss` still passes.
