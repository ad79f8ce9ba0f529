# A card with many ports cannot be upgraded

**Found by** a model that tested commit `3eb33345`.

**Symptom.** Every handover of a card with 700 ports fails with "the successor has not answered in time", so `nsfr upgrade` goes back. A
router may have 1,000 ports. The slow path paused for 0.32 s with 250 ports, and for 0.98 s with 500. Each port had BFD and a local
address of its own, and the router had 2 CPUs.

**Cause.** The successor must import about 20 sockets for each port within `frozenTimeout` (internal/linecard/handover.go). Two steps took
quadratic time: `inherit.Take` searched and shifted one slice for each socket, and `Engine.Inherit` published all BFD sessions again for each.

**Fix.** The inherited sockets are in a map, and the sessions are published once. The first guess, `Take` alone, left the test failing. A profile
then showed 0.71 s for the BFD sessions, of a pause of 1.14 s with 900 ports on 4 CPUs. Three runs with both changes paused for 0.46, 0.50 and 0.56 s.
Half of that is the transfer of 18,003 descriptors, so a card with 1,000 ports can still abandon an attempt on a busy machine.

**Test.** The black-box `TestHandoverOfCardWithManyPorts`, which needs a limit of 20,000 descriptors.
