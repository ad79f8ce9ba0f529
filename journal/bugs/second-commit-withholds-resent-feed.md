# Two commits in a recovery withheld a resent feed from every neighbor

**Found by** an independent tester, a model, as a remainder of [a regression](resent-feed-is-withheld-after-commit.md).

**Symptom.** Both processors die, and a feed resends. One commit changes a third neighbor's import and export, and a second one the feed's import. A slow reader
with an unchanged export lacked about 5,100 of 21,300 routes at its deadline.

**Cause.** The first commit made the feed's routes provisional. Such a route kept its pin under a changed import, and was then sent to nobody.

**Fix.** It is [unpinned](resent-feed-leaks-under-new-export.md), as with one commit, so only the neighbors whose export has changed wait for it.

**Tests.** Black box: `TestTableAfterTwoRecoveryCommitsMeetsDeadline`. `rib.TestSecondCommitWithholdsProvisionalRoutesOnlyFromChangedReceiver` replaces a test that required the old behavior.
