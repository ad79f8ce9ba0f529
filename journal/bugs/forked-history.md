# One disk of a forked history erased commits

- **Found by:** an independent tester, a model.
- **Symptom:** The router continued from an older disk and acknowledged a revision. A later disk of the same router, with a higher epoch, then replaced that revision silently.
- **Cause:** Both timelines have one history ID, and the highest version wins.
- **Fix:** Before each start, the supervisor compares the process's vote with the other disks (`supervisor/diverged_vote.go`). A version that this router cannot have published is archived, and then restored or refused like any backup. A new ID for a new state directory was rejected, because it misses a copy of the whole directory. The first attempt accepted an epoch that any other disk had, so two later disks vouched for each other. It now counts the disks that lack the epoch. That count never sufficed at the boot of a router with one card, and we wrongly concluded that the disk could not be told from an acknowledged version beside one bad disk. But a version on a majority of the disks is committed, so a later one that does not descend from it is a fork.
- **Cards of a longer fork:** With one or four cards, such a card's disk left no processor electable. We first held that no fix is possible, since the votes are exactly those after both processors have returned to old copies. Another tester, a model, showed it again within the tolerated bad disks. Excluding every vote whose snapshot both processors lack was rejected, because two old processor disks would then erase an acknowledged commit (`router/TestOneCardBootWithTwoOldProcessorDisks`). Time tells the cases apart: a vote file that was last modified before the majority's revision was committed cannot descend from it (`router/Test*OfLongerFork`, which fail at `cbe57c1`). A copy that lost its modification time still blocks the election until the card's disk is wiped. A wrong exclusion needs two old processor disks and a clock that was set back.
- **Failed attempt:** 7f5b855 restored an archived version only over revision 1, so a router that had started from an older image refused a current backup. Another independent tester, a model, found that. A backup is now also restored if its history contains the current revision (`router/TestRestoreOverOlderImage`).
- **Forks of the same epoch:** A third tester, a model, showed two such disks replacing an acknowledged revision when both timelines had reached one epoch. An equal vote on the second disk, or a refused snapshot that a processor had kept, vouched for the first. An equal vote no longer does, and the ancestry is read from either processor (`router/TestSuccessiveForkedDisks`, `router/TestBootWithTwoForked*`).
- **Cost:** Up to nine small reads before each start of a process. Not measured.
- **Tests:** `router/TestDiskOfForkedHistory`, `router/TestBootWithDiskOfForkedHistory`. `router/TestOneCardBootWith*` cover one card.
