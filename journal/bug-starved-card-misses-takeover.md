# A takeover reset the protected sessions of a starved card

**Found by** an independent tester, a model, in `fa39f45`. Release 0.4.0 has it too.

**Symptom.** The active processor crashed while a card's slow path lacked CPU time. A neighbor on that card without graceful restart lost all routes.

**Cause.** The successor left out any card that reported 1 s later than the first, and cancelled its continuations. Three more timeouts counted
only the successor's own running time: 1 s for the FIB tail, 3 s for a continuation and 3 s for the retained input. The card's 5 s for the grant of an epoch were wall time.

**Fix.** The successor waits for each reachable card with a protected session, for 3 s in which both run. The other timeouts use that clock too. The wait ends
after a quarter of the time to the earliest grace deadline, so that unprotected sessions can still restart and no expiry is late. A stopped or cut-off card delays the takeover by about 1 s, as before.

**Cost.** Routing stands still during the wait, for up to 30 s with the default grace period, and so a starved card can delay other cards' neighbors
in a takeover. With a grace period of 24 s, a new route waited 6.1 s. The card's summary has a new field.

**Not built.** Taking over without the card and continuing its sessions later would remove both the cost and the bound. That card may hold the last FIB batches
and input that the standby lacks, so the successor would have to freeze every prefix that this input may have changed, without knowing which. A wait without a bound would let every other neighbor expire.

**Still open.** A shortage that outlasts the bound restarts or resets those sessions (`record/TestTakeoverWithLongStarvedCard`).

**Tests.** `record/TestTakeoverWithStarvedCard`, `cardlink.TestTakeoverWaitsForAStarvedCardUntilTheStarvationDeadline` and `wait.TestRunningTimeoutLeavesOutTheStarvedTimeOfAPeer`.
