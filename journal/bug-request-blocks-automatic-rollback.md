# A request without a majority of disks blocked the automatic rollback

- **Found by:** an independent tester, a model.
- **Symptom:** With five read-only card disks, `config rollback` ended as "outcome unknown", and the unconfirmed revision stayed past its deadline.
- **Cause:** The version was published although no majority could store it, and the rollback waits for a published version.
- **Fix:** A proposal is refused before its publication unless a majority reports working disks. Still open: disks that fail within 5 s before the request. The published version may then be on some disks, so a rollback with the same revision cannot replace it in that epoch.
- **Cost:** Not measured.
- **Tests:** `router/TestManualRollbackWithoutCardDisks`. `router/TestRequestPublishedToFailedCardDisks` is the expected failure.
