# Consecutive export policy commits resent the whole table

**Found by** an independent tester, a model.

**Symptom.** A second commit before the first had been exported sent every route again.

**Cause.** An Adj-RIB-Out remembered one previous policy, and a second change made all of its uncompared prefixes dirty. The comparison
also ran at the pace of the reader, so a slow one kept that window open.

**Fix** (`3567717`). It keeps one set of prefixes for each earlier policy, and the publisher compares them whatever the reader does.

**Cost.** One bit for each prefix, neighbor and unfinished commit. Time was not measured.

**Tests.** `rib.TestConsecutiveCommitsThatChangeNoExportSendNothing`. Black box: `TestConsecutiveCommitsSendOnlyChanges`,
`TestTwoExportCommitsResendTable`.
