# Any commit during a recovery stopped the export of resent routes

**Found by** an independent tester, a model, as a regression of 842a2b6.

**Symptom.** During a recovery by graceful restart with one neighbor offline, a commit added an unrelated static route.
None of the routes that a source then resent was advertised within 10 s (GR-5).

**Cause.** Every commit deferred advertisement until the full selection, although only new rules can leak an old best path.

**Fix.** A commit defers it only if it changes the set of neighbors, the RIB's settings, or a neighbor's import or export.
Any other commit that keeps the set of ports advances the directory's selected revision at once, because a successor compares
only revisions. A successor still defers after a commit that its predecessor had not applied, or had not finished
selecting if it changed the set of ports. Those cases have no test.

**Cost.** Not measured.

**Tests.** `TestCommitDuringRecoveryDelaysExport` and `TestSecondRecoveryAfterCommit` (black box).
