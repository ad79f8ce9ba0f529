# A crash in a burst deleted a restarting neighbor's unchanged backup paths

**Found by** an independent tester (a model).

**Symptom.** One neighbor announced better paths while the standby lagged, another restarted, and the active processor crashed. The second
neighbor's stale paths were gone, and 1,000 prefixes were withdrawn when the first withdrew them.

**Cause.** The successor compared its selection with the FIB to find the paths that the restarting neighbor might have changed. It had imported
the first neighbor's retained input but not selected it, and blamed the difference on the second.

**Fix.** Paths whose input has been replayed are not compared at all (`standby-paths-in-both-modes.md`), which passed the tester's test.
`record/TestMissedReconnection` showed the fault still in the comparison that remains. That now follows a selection, and ignores a difference
for which the successor lacks the installed path.

**Cost.** Such a takeover selects the replayed input before its promotion. Not measured.

**Tests.** `router/TestUnchangedBackupPathSurvivesCrash`, `router/TestBackupPathBeforeResendSurvivesCrash` and `record/TestMissedReconnection`.
