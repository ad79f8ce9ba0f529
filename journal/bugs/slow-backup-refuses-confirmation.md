# A slow backup made a timely confirmation miss its deadline

**Found by** an independent tester, a model, in [the fix](backup-meets-changing-files.md) of `f9c4300`. No release has it.

**Symptom.** While backups held the locks of both processors' directories, a confirmation that was sent 3 s before the deadline was refused.

**Cause.** Each processor waited 2 s for its lock in turn, and that time counted against the rollback's deadline.

**Fix.** Each wait takes at most a quarter of the time to a pending rollback.

**Cost.** In the last 8 s before that deadline, a commit waits less for a backup, whose copy can then fail with an error.
The waits of the `--confirmed` commit itself, 4 s at most, are not shortened.

**Test.** `router/TestConfirmationDuringSlowBackup`.
