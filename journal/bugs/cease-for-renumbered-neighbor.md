# The Cease for a removed address hit a renumbered neighbor

**Found by** an independent tester, a model, as a regression of `78709ed`.

**Symptom.** A takeover had reset an absent neighbor's connection, and a commit changed its `address` but not its `transport`.
The card kept dialing that endpoint after the new session was established, and its Cease made the neighbor delete all routes.

**Cause.** The card took a neighbor for removed if the settings lacked its address. A speaker identifies the session by its endpoints.

**Fix.** The card sends no such Cease while a neighbor on an enabled port of any card has the same local host and remote endpoint. The new session replaces the retained routes.

**Test.** `router/TestRenumberedNeighborGetsNoLateCease`.
