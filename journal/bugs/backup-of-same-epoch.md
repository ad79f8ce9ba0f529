# A backup of the same history was silently ignored

- **Found by:** an independent tester, a model.
- **Symptom:** The router started from an older image of its state directory, and the operator restored a current backup by the runbook. The router kept the old revision, was `ready`, and reported nothing. An outdated backup got no report either.
- **Cause:** The start from the image had elected a new epoch, so the backup's vote was lower than the others and counted as an old disk. The earlier test passed only because it had three switchovers between image and backup.
- **Fix:** Each processor keeps one empty file with a random name, and renames it at each start and in each commit. A backup that is copied into the directory adds a second. Its vote is then restored or refused like that of any backup.
- **A restore that waits** for a full disk was shown only by the standby. The active processor now shows it too (`router/TestBlockedRestoreIsReported`).
- **Faults of the first fix** (`4838276`), found by another tester, a model: The rename came up to 1 s after the acknowledgment, so `commit && cp -a` could fail (`router/TestBackupAfterCommit`). And a backup from before an automatic rollback restored the router but was reported as refused (`router/TestRestoreOfUnconfirmedBackup`).
- **A fault of the second** (`c0873be`): Each start left a marker in the working directory, since the startup config is stored before the marker's directory is known (`redundancy.TestCommitRenamesTheOnlyGenerationMarker`).
- **Later:** `cp -a` also [met other changes](backup-meets-changing-files.md) of the directory.
- **Rejected:** Restoring every stored vote with a higher revision. A processor that crashed after publishing a version has such a vote too, and reads may since have shown that the commit had no effect.
- **Cost:** One directory listing a second, and one rename for each commit. Not measured.
- **Tests:** `router/TestRestoreOverImageOfSameEpoch`, `router/TestOutdatedBackupIsReported`.
