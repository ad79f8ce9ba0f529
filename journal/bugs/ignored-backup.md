# The restore runbook ignored a current backup

- **Found by** an independent tester, a model.
- **Symptom.** The whole state directory was lost, and the router started from its file. A restored backup of epoch 1 then had no effect, and one of epoch 2 made every config request fail.
- **Cause.** The backup's vote competed with the votes of the new history by epoch, and the numbers of two histories have no order.
- **Fix.** The two votes now have different history IDs. An empty file in each directory is named after its history. It remains when a backup is copied in, and is absent from a replaced disk, so the runbook needs no new step. The processor submits the backup to the active one, which commits its snapshot as the successor of revision 1. It refuses a backup that is damaged, that a commit could not apply, or that would replace a committed revision. `show redundancy` gives the outcome, and the backup's files are archived either way.
- **Rejected.** Switching the router to the backup's history would restart all ten processes, and would make its old disks valid again.
- **Cost.** Not measured.
- **Tests.** `TestBackupIsRestoredOrRefusedWithTheReason` in `internal/chassis/redundancy`. `TestRestoreAfterDiskLoss`, `TestRestoreOfSecondEpoch` and `TestRestoreUnderTheSameSupervisor` in `test/blackbox/router`.
