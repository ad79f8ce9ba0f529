# A backup just after a commit restored the previous revision

**Found by** an independent tester, a model: 3 of 781 backups of the standby, and 18 of 98 on a busy CPU and disk.

**Symptom.** `nsfr config commit` succeeded, and a copy of the standby's `redundancy` directory followed at once. Its restore reported success, and ran the previous revision.

**Cause.** A restore takes the revision that the vote file names. The acknowledgment waited for the votes of a majority, which need not include a processor. The tests' own backups slept 0.5 s for that reason.

**Fix.** An acknowledgment, also that of a retry, waits for the votes of both processors. The automatic rollback does not wait for it.
Restoring the backup's latest snapshot instead was rejected, because that may belong to a refused commit.

**Limit.** A processor that dies or whose disk fails between its two writes is not awaited, since the commit is in effect by then. Its directory keeps the previous vote until it runs again, and the other processor's has the new one. That limit [was a bug too](acknowledged-without-standby-vote.md).

**Cost.** A commit waits for up to one more fsync, and for 3 s if a processor's disk begins to hang at that moment. That was not measured.

**Test.** Black box: `TestRestoreOfImmediateBackup`.
