# A successor sends no Cease to a removed neighbor if the standby lags

**Found by** `processor.TestSuccessorEndsTheSessionThatACommitWouldHaveEnded/removed_neighbor`, which [failed 4 of 1,330 runs](two-races-found-by-ci.md) under overload.

**Symptom.** A commit removed a neighbor, and the processor died once the standby had that layout. The neighbor's connection was reset without a Cease, so it retained the router's routes.

**Cause.** The successor gave up the connection of a removed neighbor if the cards had any record of it that the standby lacked, such as its establishment.

The earlier guess, that the start of the log follows the layout, cannot be the cause: the test waits for protection, and that requires the acknowledgement of that start.
The unchanged test passed 1,076 runs, six at a time on 4 CPUs, so no failure of it was traced. By reading, its wait for the standby can end early, because a session counts an UPDATE before the log does.

**Fix.** A successor follows that log as a standby does: establishment and close take effect, and the UPDATEs and other records, which only change paths, are skipped.

**Test.** `processor.TestRemovedNeighborGetsItsCeaseAlthoughTheStandbyLags` pauses the replication after the layout, and lets the neighbor reconnect or send an UPDATE.
Only the first case fails without the fix. I had guessed that the second would too, because the removal closes the stream into which a successor replays.
