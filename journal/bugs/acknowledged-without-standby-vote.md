# A commit was acknowledged before the standby had stored its vote

- **Found by:** a model that tested 00381d8b. The README had listed one form of it as a known issue.
- **Symptom:** The standby died in a commit's last step, or one write of its vote took 3 s. The commit was acknowledged. A backup of that standby then restored the
  previous revision as "restored". On three machines, a power loss and old card disks lost the commit for good.
- **Cause:** The wait for both votes [disregarded](backup-lacks-acknowledged-vote.md) a processor that was unreachable, learning or unable to write. It also compared
  only revision numbers, so a standby that returned with a superseded proposal of the same number counted. The second fault was found by reading.
- **Fix:** Each processor records the latest committed revision that it has seen on each processor's disk, snapshot and vote (`Machine.CheckProcessorVotes`).
  A commit, a retry and a restore succeed only up to the lower of the two. Otherwise the outcome is unknown, the error names the processor, and the command retries.
- **Options:**
  1. Look only at the processors' current states. Then the retry of an acknowledged commit is unknown while either processor is down, and so is a commit whose
     active processor dies after both have stored it (`router/TestCommitIsRetriedAfterPowerLossOfActiveControl`). Rejected by reasoning.
  2. Let a restore take the backup's latest snapshot. That may be a refused commit, and it does nothing for three machines.
  3. Remember what each processor has stored (**chosen**). It changes no message.
- **A gap in 26182a2a**, found by another model: the same file, committed again with a new request ID, got "No changes" and succeeded, and the revision could still be lost.
  That answer now waits for both votes too (`router/TestRepeatedCommitAfterStandbyFailure`). A fleet rollout's "needs no change" comes from a diff, which is a read, and does not.
- **Cost:** None without a fault. A commit whose standby fails in the last step is in effect but unknown until the standby returns. If that takes over 30 s, the command
  fails and prints the request ID.
- **Tests:** `router/TestOldCardDiskAfterStandbyFailureInCommit`, `router/TestRestoreOfBackupOfDeadStandby`, `router/TestRestoreOfBackupOfStalledStandby`,
  `consensus.TestAcknowledgmentNeedsTheVoteOfTheOtherProcessor`.
