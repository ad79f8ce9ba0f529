# A card's fence was read as the neighbor's close

**Found by** the project's own records, and by independent testers, which are models. The takeover simulation had
met the order of events, and `01c8983` removed it from the simulation instead of from the router.

**Symptom.** A pause of the active processor for about 1 s, or a stall of 1.2 s toward one card, withdrew unchanged
routes, often without a switchover.

**Cause.** A card that timed the processor out closed every relay. The processor was still active, read the end of the
stream, and took it for a restart of the neighbor. It deleted the routes of a neighbor without the capability or the F
bit, and told the standby to drop the session.

**Fix.**

- A silent processor keeps its relays, since only a higher epoch needs a fence. If it becomes live again, no byte is lost
  and no session notices. The card waits for 1 s, or for the 3 s that it stays in service if others still have the processor.
- The end of a relay proves nothing. The session asks the card who ended the connection, and a card answers only the live
  epoch. A new connection and the hold timer wait for the same answer.
- If the card has reset the connection, or only the relay has broken, the routes stay as in a graceful clear.

Marking a fence with a TCP reset and a close with a FIN was rejected, because proxies and TLS do not preserve the
difference. A relay whose fabric connection breaks is not resumed: the neighbor gets a new connection, and one without
graceful restart deletes this router's routes meanwhile.

**Cost.** One fabric request before a neighbor's close takes effect; not measured. Under a stopped processor without a
standby, an unprotected connection closes 1 s later, as a protected one does.

**Tests.** `processor.TestProcessorThatBecomesLiveAgainKeepsEveryConnection`,
`processor.TestFencedProcessorEndsNoSessionWhileItsStandbyFollows`, `relay.TestUnprotectedConnectionOutlastsAStallTowardOneCard`,
`session.TestResetByTheCardIsNoRestartOfTheNeighbor`, and the black-box tests `TestResumeAtHeartbeatTimeout`,
`TestFabricStallOfOneCard` and `TestPauseNearHeartbeatTimeout`. The simulation has its earlier order again.
