# Any commit during a recovery stopped the export of resent routes

**Found by** an independent tester, a model, as a regression of 842a2b6.

**Symptom.** During a recovery by graceful restart with one neighbor offline, a commit added an unrelated static route.
None of the routes that a source then resent was advertised within 10 s, although a recovery must export each at once.

**Cause.** Every commit deferred advertisement until the full selection, although only new rules can leak an old best path.

**Fix.** A commit defers it only if it changes the set of neighbors, the RIB's settings, or a neighbor's import or export.
Any other commit that keeps the set of ports advances the directory's selected revision at once, because a successor compares
only revisions. A successor still defers after a commit that its predecessor had not applied, or had not finished
selecting if it changed the set of ports. Those cases have no test.

**Cost.** Not measured.

**Tests.** `TestCommitDuringRecoveryDelaysExport` and `TestSecondRecoveryAfterCommit` (black box).

## What that fix missed

An independent tester, a model, found two regressions of the deferral.

- A commit of one absent neighbor's export policy deferred every route until 10 s before the deadline. A slow reader then deleted about half
  of 40,000 unchanged routes. Only the import and selection rules choose a source, so no other change defers any more. If they do change, the
  selection waits for no stalled or absent neighbor, and for at most half of the time until the deadline. That can send a path which a late
  neighbor then replaces. The entries of that neighbor itself stay unresolved.
- A processor that stepped down kept the deferral with its tables, and applied it in every later recovery. The demotion now clears it.

Each processor also records since which revision its import rules have been the same. A successor compares the directory's selected revision
with that, so it no longer defers after an unrelated commit that its predecessor had not applied. One that has started since does.

**Tests.** `recovery.TestDeferredSelectionLeavesTimeForTheAdvertisement`, `TestOnlyImportRulesChangeTheSelectedSources`. Black box:
`TestCommitDuringRecoveryKeepsRoutes` and `TestResentPrefixAfterSwitchback`.
