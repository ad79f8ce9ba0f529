# After a commit in a recovery, a resent feed was withheld until the full selection

**Found by** an independent tester, a model, as a regression of `17a0750`.

**Symptom.** Both processors die, and a feed resends. One commit changes its import and a third neighbor's export. Its later changes reached a receiver with an unchanged export after 58 s,
and a slow reader that reconnected then deleted 11,200 of 40,000 unchanged routes.

**Cause.** A resolved entry kept its pin in such a commit, and was withheld from all receivers if its source's import had changed.

**Fix.** It keeps the pin only if that withholds nothing.

**Cost.** If the installed source's own import changes, the [best path known so far](recovery-in-commits-advertises-backup.md) is exported under the new config again, as before that commit.
`TestImportCommitAfterResendLeaksNoInstalledPath` replaced the case of a changed import in `rib.TestCommitMakesResentRoutesProvisional`.
That leak is [fixed](resent-feed-leaks-under-new-export.md).

**Tests.** Black box: `TestChangeAfterRecoveryCommitIsExported`, `TestTableAfterRecoveryCommitMeetsDeadline` and `TestCommitAfterResendKeepsSlowReaderRoutes`.
