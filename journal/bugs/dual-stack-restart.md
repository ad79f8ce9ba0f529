# The restart of a dual-stack session withdrew its other family

**Found by** an independent tester, a model.

**Symptom.** BIRD sent both families over one IPv6 session and ran BFD in both. Its graceful restart withdrew the IPv4 routes.

**Cause.** A card tolerates a BFD failure without the C bit while a BGP session depends on that path. It matched sessions to
paths by the neighbor's address, so the IPv4 path had none.

**Fix.** A path also stays in use while a neighbor that carries its family restarts, and for 4 s after that. The card sees
the restart in its own socket, without waiting for the processor. Outside a restart, the path still goes down at once.

**Cost.** Not measured.

**Test.** `linecard.TestDualStackSessionKeepsTheOtherPathOnlyDuringARestart`.

**A failed attempt.** `e5c37c9` took the search for a close as a restart, and started the 4 s for every failure. A second
tester, a model, measured 4.2 s instead of 150 ms for a cut of IPv4 alone. A pending search now only defers the
decision. Test: `TestIPv4FailureOfDualStackSession`.
