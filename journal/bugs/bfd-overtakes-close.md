# A BFD failure overtook the close of a crashed neighbor

**Found by** an independent tester, a model.

**Symptom.** A neighbor without the C bit crashed in a burst, or during a pause or takeover of the processor. Its routes
were deleted instead of retained.

**Cause.** Its kernel closes TCP 150 ms before BFD fails, but the two reach the session on different fabric connections,
and the close waits behind unread input. The session saw a failure on an established connection.

**Fix.** The card decides the order when BFD fails, with or without a processor. The state of its socket is not enough,
because the FIN can be in the neighbor's own send queue. So the card moves the pending input to memory, up to 16 MiB,
until it finds the close or the sender is idle. The session asks for that result before it acts on either event, so a
close cannot overtake an earlier failure either. A failure after the card's own reset in a takeover also counts as part
of a restart (RFC 5882 section 4.3.2), if the neighbor can restart gracefully.

Waiting until the processor had imported the backlog was rejected: it would delay the repair of a real link failure for
as long as the import takes.

**Cost.** One fabric request for each failure without the C bit, and 100 ms more if input is queued; not measured. If
such a link really fails between the card's reset and the reconnection, its routes stay until the deadline.

**Tests.** `relay.TestCardOrdersABFDFailureWithACloseBehindUnreadInput`, `session.TestBFDFailureDoesNotOvertakeTheClose`,
`session.TestSuccessorAppliesOnlyTheBFDFailureOfAnOpenConnection`, and the black-box tests `TestNeighborCrashInBurst`,
`TestNeighborRestartDuringTakeover` and `TestNeighborRestartDuringShortPause`.

**A failed attempt.** The cost above was a regression, as a second tester, a model, showed: a link that died during a
takeover stayed in use for the grace period. Ending the session at once would again delete the routes of a neighbor that
crashes just after the reset. So the card now reports who closed, and after its own reset the neighbor's host must
answer. Such a dead link is removed after 3 s (6 s with `passive`), where `bc31373` did so at once. A crashed neighbor
that is not dialed, or whose RST is filtered, loses its routes then. Tests: `TestLinkFailureInTakeover`,
`session.TestSilentLinkEndsALocalRestart`.
