# A card with many ports cannot be upgraded

**Found by** a model that tested commit `3eb33345`.

**Symptom.** Every handover of a card with 700 ports fails with "the successor has not answered in time", so `nsfr upgrade` goes back. A
router may have 1,000 ports. The slow path paused for 0.32 s with 250 ports, and for 0.98 s with 500. Each port had BFD and a local
address of its own, and the router had 2 CPUs.

**Cause.** The successor must import about 20 sockets for each port within `frozenTimeout` (internal/linecard/handover.go). By reading,
the time is quadratic because `inherit.Take` searches and shifts one slice for each socket.

**Fix.** Open.

**Test.** The black-box `TestHandoverOfCardWithManyPorts`, which needs a limit of 20,000 descriptors.
