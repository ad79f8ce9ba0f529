# A request without a majority of disks blocked the automatic rollback

- **Found by:** an independent tester, a model.
- **Symptom:** With five read-only card disks, `config rollback` ended as "outcome unknown", and the unconfirmed revision stayed past its deadline.
- **Cause:** The version was published although no majority could store it, and the rollback waits for a published version.
- **Fix:** A proposal is refused before its publication unless a majority reports working disks. That missed disks that fail within 5 s before the request. The published version may then be on some disks, so a rollback with the same revision cannot replace it in that epoch. The router now acts as soon as both outcomes of the request agree. A manual rollback takes effect from memory at the deadline. A further `--confirmed` commit is followed by its own rollback when both deadlines have passed.
- **A fault of that fix** (`c0f5a62`), found by another tester, a model: The retry of such a request was acknowledged from memory. Its outcome now stays unknown until a majority has stored it (`router/TestRetryIsAcknowledgedOnlyByMajority`).
- **Rejected:** a fresh probe of the disks before each request only narrows the window.
- **What remains:** a confirmation with an unknown outcome holds the rollback back, because it may be committed. If the whole router restarts before the disks return, the history can name the automatic rollback where it had named the manual one, with the same text.
- **Cost:** Not measured.
- **Tests:** `router/TestManualRollbackWithoutCardDisks`. `router/TestRequestPublishedToFailedCardDisks`, `redundancy.TestRequestThatNoMajorityStoresDelaysNoRollback`.
