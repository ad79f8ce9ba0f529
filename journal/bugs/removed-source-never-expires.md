# The FIB entries of a removed neighbor never expired

**Found by** an independent tester, a model.

**Symptom.** A commit removed the best feed and set a costly import policy, and both processors died. 90,144 of its 100,000 entries were in the FIB 7 s after
the deadline. With a live processor, 79,520 were there 4 s after the commit.

**Cause.** The neighbor leaves the directory [after 2 s](removal-blocks-commit.md), and only the directory's neighbors had deadlines.

**Fix.** A card treats each of the directory's removed sources as expired: lookups take the backup port at once, and the next sweep deletes the entries. One whose port
has another live neighbor forwards until it is replaced or that neighbor expires, because no backup port shows such a replacement.

**Open.** The routes stay advertised until their evaluation (`TestRemovedFeedIsReplacedDuringEvaluation`). **Failed attempt:** selecting them under the old config without
that neighbor announced all 1,500 paths of another neighbor, which the same commit rejects and which neither config sends (`rib.TestRemovalExposesNoPathThatItsCommitRejects`).
Without the evaluation, the only other choice is to withdraw prefixes for which both configs have a route.

**Cost.** Lookups pass the expiry filter until the commit has been selected. That was not measured.

**Tests.** `fib.TestEntriesOfARemovedSourceEnd`. Black box: `TestRemovedSourceExpiresWithoutProcessor` and `TestRemovedFeedLeavesFIBDuringEvaluation`.
