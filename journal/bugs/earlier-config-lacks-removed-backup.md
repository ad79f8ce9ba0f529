# A failover during an evaluation mixed a removed backup with the old policies

**Found by** an independent tester, a model, as a regression of `25e7b9e`.

**Symptom.** A costly commit removed the backup feed, and began to accept a third one. When the best feed withdrew, over 19,000 of 20,000 prefixes left the FIB, although each config has a path. If the commit instead began to reject the third feed, its routes were announced.

**Cause.** The prefix was selected under its [earlier config](expiry-waits-for-evaluation.md), without the removed path. Only the loss of its best path had excluded it from that.

**Fix.** A commit records every prefix from which it takes a path, through a neighbor or a port, and those are selected only under the current config.
Keeping the removed paths for the earlier config was rejected: they lead to a neighbor that is gone.

**Cost.** The changes of those prefixes wait for their evaluation, which they get ahead of the others. The commit makes one more pass over the removed paths. Neither was measured.

**Tests.** `rib.TestPrefixWithoutItsBackupFollowsOnlyTheCurrentConfig`. Black box: `TestFailoverAfterBackupRemoval`, `TestFailoverAfterBackupPortIsDisabled` and `TestFailoverToFilteredFeed`.
