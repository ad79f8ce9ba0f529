# The simulator took a replaced entry for a lost one

**Found by** seed 1849 of the simulator at 547d183d (`lost-entry`).

**Symptom.** In the last quarter of a recovery, the router moved an entry from an absent neighbor to another one, as it may. That neighbor withdrew
the prefix 10 ms later, and the entry went with it.

**Cause.** The check was wrong. The model accepts this once it has seen the replacement, but it looked only at samples of the cards, and none fell
into those 10 ms. Two neighbors had received the replacement.

**Fix.** An UPDATE with the replacement counts like a sample, in that quarter and from a neighbor without a backlog. Without either, the loss is still a violation.

**Tests.** `model.TestUpdateShowsThatARecoveryHasReplacedAnEntry`.
