# An import commit during a recovery cost a slow reader unchanged routes

**Found by** an independent tester, a model, as a regression from release 0.4.0.

**Symptom.** The import policy of a neighbor with a slow transfer changed during a recovery. A reader that needed 13 s of the 20 s deleted 9,754 of another source's 40,000 routes.

**Cause.** The [deferral](recovery-after-commit-leak.md) covered every prefix, for up to half of the grace period.

**Fix.** If neither a source's import nor any export has changed since the directory's selected revision, its resent route gives the same UPDATEs as under the config that chose it.
It is advertised at once, and only the other sources are deferred. Each commit is compared with the selected revision instead of the previous one, so an export commit
after an import commit defers them all.

**Second fix.** A commit of both an import and an export still deferred every source for every neighbor. A resent route of an unchanged source is now *provisional*: it stays
outdated in the export table until the full selection, and is sent only under the export rules of the config that chose it. Those are the current ones of an unchanged neighbor, and
a copy from before the commit for a changed one. The full selection then compares them with the new rules. If a second commit changes that source's import, the route [loses its pin](resent-feed-leaks-under-new-export.md).

**Rejected, by reasoning.** Suspending the changed neighbors' export would delay their withdrawals. Deferring them alone, which was built first, leaves the bug to a slow reader whose own export changes.

**Third fix.** If the commit preceded the takeover, the changed neighbors still waited for the full selection, and all did under a successor that never ran the earlier config.
The reader lost 4,358 and 3,568 routes. The predecessor may have sent the new rules' routes already, and a return to the earlier ones [leaked routes](successor-returns-to-earlier-config.md).
The successor now compiles the stored revisions since the selected one, beside the recovery, and then knows which sources and receivers are unchanged. A receiver whose
export policy differs is sent each *common* route: one for which all of those policies give the same UPDATE, so that it does not matter which config chose it.

**Remainder.** A route for which they differ still waits for the full selection, because either form may be a leak. A slow reader whose every route gained a tag lost 11,093 of 40,000
(`TestTakeoverInImportAndTaggingCommit`, an expected failure). So does every route if a revision's text is no longer stored, or for a neighbor with over 16 policies
in those revisions. A neighbor whose every route changes in a commit during the recovery is sent up to two tables before its End-of-RIB.

**Cost.** One map lookup for each resent prefix in such a recovery. After a takeover in a commit, one compilation for each revision, and two export evaluations for each route and pair of policies. None was measured.

**Tests.** `rib/recovery_deferral_test.go`, `TestAdvertisementDependsOnTheSourceAndOnTheReceiver` and `TestHistoryKeepsEarlierPoliciesOfAnUnchangedSession`. Black box: `TestImport*CommitDuringSlowTransfer`,
`TestCommitDuringRecoveryDefersOnlyChangedReceiver`, `TestTakeoverInImportAndReceiverCommit` and `TestLossOfBothProcessorsInImportCommit`.
