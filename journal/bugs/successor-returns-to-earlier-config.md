# A successor announced routes under a config that its predecessor had left

**Found by** two independent testers (models), as a regression of `25e7b9e` and `a98958e`.

**Symptom.** After a costly commit and one crash, a neighbor whose committed export policy was `reject` was announced 71,609 routes. With a
second commit it got 108,484 paths that neither config allows. A feed that was lost after the takeover brought back 691 filtered prefixes.

**Cause.** A standby keeps the [earlier configs](expiry-waits-for-evaluation.md) of its own outdated prefixes, and they survived its promotion. The active
processor may have been further, and a move that changes only the export leaves no trace in the FIB. The one guard covered only continued
connections whose first and last export rules differed. `a98958e` had also changed the test that would have covered a single crash.

**Fix.** A promotion discards every earlier config, in selection and in export. An outdated prefix is then selected only under the current one.
Until then its route is sent only if it is the installed one, and only to a neighbor whose export rules are the same in every revision since the directory's
selected one. That UPDATE is the same under any config that the predecessor can have had. The processors compare consecutive revisions for this, because a
standby's tables can skip one. A dump of what a neighbor holds is refused while that is unknown.

**Rejected, by reasoning.** Telling the standby of each move would put the whole table into the FIB stream at each commit.

**Cost.** After a takeover in an evaluation, a lost feed is replaced at the pace of that evaluation (`TestLostFeedIsReplacedDuringInheritedEvaluation`, an expected
failure). A restarted neighbor with a changed export waits for it too.

**Tests.** `rib.TestSuccessorSendsNothingUnderAnEarlierConfig`, `rib.TestSuccessorReplacesLostFeedUnderCurrentConfig` and
`rib.TestSuccessorSendsMirroredRoutesUnderUnchangedExport`. The first two replace tests that expected the earlier config after a takeover. Black box: `TestLagging*SuccessorDoesNotLeak`,
`TestFeedLossAfterTakeoverInCommit`, `TestTakeoverAfterCommitDoesNotLeak` and `TestUpdateOrderUnderOverlappingCommits`.
