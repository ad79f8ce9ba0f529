# An unconfirmed commit stayed in effect on a read-only or hung disk

- **Found by** an independent tester, a model.
- **Symptom.** With the shared state disk read-only or frozen, the deadline of a `--confirmed` commit passed and its routes stayed announced.
- **Cause.** The rollback needed no processor's disk, but like every commit it took effect only when a majority had fsynced its version.
- **Fix.** It takes effect when a majority holds it in memory. Every later election then hears of it, unless the whole router restarts first. That restart finds the passed deadline and derives the identical snapshot, and neither a read nor a confirmation comes before it. The rollback is still published only while no confirmation is, so it cannot undo one.
- **A trap.** Storing the next snapshot deletes the unconfirmed one, which the votes on the disks still name. Commits are therefore refused until the rollback is durable.
- **What remains.** A [confirmation](request-blocks-automatic-rollback.md) that was published before the deadline holds the rollback back until a majority can write, because it may have taken effect. After a restart, the unconfirmed revision runs until the rollback is derived again, as after any outage across a deadline.
- **Cost.** Not measured.
- **Tests.** `TestRollbackNeedsNoDiskAndSurvivesAReboot` in `internal/chassis/redundancy`. `TestRollbackOnReadOnlyDisk` and `TestRollbackOnHungDisk` in `test/blackbox/router`.
