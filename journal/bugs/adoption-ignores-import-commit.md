# A crash after an import commit kept a restarting neighbor's rejected routes

**Found by** an independent tester (a model).

**Symptom.** A commit rejected the 500,000 stale routes of a neighbor that had reconnected, and the active processor was killed 20 to 100 ms later.
Up to 172,288 of them stayed installed and advertised.

**Cause.** The successor compared paths under the new policy with FIB entries from the old one, and took the difference for missed input.
It deleted those paths, and no policy applies to an entry without one.

**Fix.** Paths whose input has been replayed are not compared (`standby-paths-in-both-modes.md`). Nor are others after a commit, unless the
directory shows a change that the standby has missed.

**Remaining.** After such a missed change that no card retains, the successor cannot tell the two causes apart, and the entry stays until it is resent.

Since [the neighbor's log](../neighbor-log.md), paths are compared only if that log lacks records or input, and then also after a commit.

**Tests.** `router/TestImportCommitReachesStalePathsAfterCrash` and `rib.TestImportCommitReachesTheEntriesOfAdoptedPaths`.
