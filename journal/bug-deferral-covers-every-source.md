# An import commit during a recovery cost a slow reader unchanged routes

**Found by** an independent tester, a model, as a regression from release 0.4.0.

**Symptom.** The import policy of a neighbor with a slow transfer changed during a recovery. A reader that needed 13 s of the 20 s deleted 9,754 of another source's 40,000 routes.

**Cause.** The [deferral](bug-recovery-after-commit-leak.md) covered every prefix, for up to half of the grace period.

**Fix.** If neither a source's import nor any export has changed since the directory's selected revision, its resent route gives the same UPDATEs as under the config that chose it.
It is advertised at once, and only the other sources are deferred. Each commit is compared with the selected revision instead of the previous one, so an export commit
after an import commit defers them all.

**Second fix.** A commit of both an import and an export still deferred every source for every neighbor. A resent route of an unchanged source is now *provisional*: it stays
outdated in the export table until the full selection, and is sent only under the export rules of the config that chose it. Those are the current ones of an unchanged neighbor, and
a copy from before the commit for a changed one. The full selection then compares them with the new rules. If a second commit changes that source's import, its new route is sent to nobody until then.

**Rejected, by reasoning.** Suspending the changed neighbors' export would delay their withdrawals. Deferring them alone, which was built first, leaves the bug to a slow reader whose own export changes.

**Remainder,** shown by `TestTakeoverInImportAndReceiverCommit` and `TestLossOfBothProcessorsInImportCommit`, in which the reader lost 4,358 and 3,568 routes. If the commit preceded the takeover, the changed neighbors still wait for the full selection, and all do under a successor that never ran the earlier config. The predecessor may have sent them
the new rules' routes already, and a return to the earlier ones [leaked routes](bug-successor-returns-to-earlier-config.md). A neighbor whose every route changes is sent up to two tables before its End-of-RIB.

**Cost.** One map lookup for each resent prefix in such a recovery.

**Tests.** `rib/recovery_deferral_test.go` and `TestAdvertisementDependsOnTheSourceAndOnTheReceiver`. Black box: `TestImport*CommitDuringSlowTransfer` and
`TestCommitDuringRecoveryDefersOnlyChangedReceiver`.
