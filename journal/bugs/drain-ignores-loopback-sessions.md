# A drain reported success although traffic depended on a loopback session

**Found by** a model that tested 00381d8b.

**Symptom.** `drain neighbor --wait` said "0 packets/s" for a loopback neighbor whose routes carried everything. `drain card --wait` did so for a card
that anchored a session without graceful restart, and its stop then lost traffic.

**Cause.** The wait sums the counters of the target's ports. A loopback session has none.

**Fix.** A loopback neighbor counts as quiet if it has no best route and another loopback session still carries this router's routes. Otherwise the traffic of
all IS-IS links is its upper bound. A card is not quiet while it anchors an established session without graceful restart, and the error names that session.

A counter for each source of a route would be exact for one direction, but costs the fast path a write for each packet.

**Open.** The drain does not move such a session to another card. Reassigning the anchor ends the connection, which makes that neighbor drop the routes just as the stop
does, and a drain must reset no session. Moving the socket with its relay state exists only for a whole card, in a handover, and was not tried for one connection.
`TestDrainedAnchorCanBeStoppedWithoutLoss` therefore still fails, now at the wait instead of with lost packets. It got a `--wait-timeout` of 10 s, since the default made it fail after 303 s.

**Tests.** `TestDrainOfALoopbackNeighborWaitsForItsTraffic`, `TestDrainOfOneOfTwoReflectorSessionsEnds`, `TestDrainWaitsForAnchoredSessionWithoutGracefulRestart`.
