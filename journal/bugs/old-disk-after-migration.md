# A format 1 disk of an earlier history overrode nine converted disks

- **Found by:** an independent tester, a model.
- **Symptom:** A standby that was held during the upgrade returned with a disk of an earlier history, and its config replaced an acknowledged revision. The same happened if that disk was present at the upgrade.
- **Cause:** The supervisor attributed the first format 1 vote of each process to the migrating history, however late it appeared and whatever the other disks held.
- **Fix:** The attribution happens at the supervisor's start. A disk that is present then is [compared with the others](forked-history.md). The earlier belief that such a disk cannot be recognized was wrong: it names no history, but the other disks show that its version was never published.
- **Cost:** Not measured.
- **Tests:** `router/TestOldDiskAfterMigration`, `router/TestOldDiskAtMigration`
