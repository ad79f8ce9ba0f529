# An import commit during a recovery cost a slow reader unchanged routes

**Found by** an independent tester, a model, as a regression from release 0.4.0.

**Symptom.** The import policy of a neighbor with a slow transfer changed during a recovery. A reader that needed 13 s of the 20 s deleted 9,754 of another source's 40,000 routes.

**Cause.** The [deferral](bug-recovery-after-commit-leak.md) covered every prefix, for up to half of the grace period.

**Fix.** If neither a source's import nor any export has changed since the directory's selected revision, its resent route gives the same UPDATEs as under the config that chose it.
It is advertised at once, and only the other sources are deferred. Each commit is compared with the selected revision instead of the previous one, so an export commit
after an import commit defers them all.

**Open.** A commit of both an import and an export still defers every source (`TestImportAndExportCommitDuringSlowTransfer`), as does a successor that never ran the earlier
config. The first needs a deferral for each receiver, which was not built.

**Cost.** One map lookup for each resent prefix in such a recovery.

**Tests.** `rib.TestDeferralSparesTheOtherSources` and `TestAdvertisementDependsOnTheSourceAndOnEveryExport`. Black box: `TestImportCommitDuringSlowTransfer`.
