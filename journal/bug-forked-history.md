# One disk of a forked history erased commits

- **Found by:** an independent tester, a model.
- **Symptom:** The router continued from an older disk and acknowledged a revision. A later disk of the same router, with a higher epoch, then replaced that revision silently.
- **Cause:** Both timelines have one history ID, and the highest version wins.
- **Fix:** Before each start, the supervisor compares the process's vote with the other disks (`supervisor/diverged_vote.go`). A version that this router cannot have published is archived, and then restored or refused like any backup. A new ID for a new state directory was rejected, because it misses a copy of the whole directory. The first attempt accepted an epoch that any other disk had, so two later disks vouched for each other. It now counts the disks that lack the epoch. A boot of a router with one card cannot tell such a disk from an acknowledged version with one bad disk, and keeps it.
- **Failed attempt:** 7f5b855 restored an archived version only over revision 1, so a router that had started from an older image refused a current backup. Another independent tester, a model, found that. A backup is now also restored if its history contains the current revision (`router/TestRestoreOverOlderImage`).
- **Cost:** Up to nine small reads before each start of a process. Not measured.
- **Tests:** `router/TestDiskOfForkedHistory`, `router/TestBootWithDiskOfForkedHistory`. `router/TestOneCardBootWithForkedDisk` is the expected failure.
