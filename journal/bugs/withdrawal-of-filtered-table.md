# After a takeover, a filtered neighbor was sent a withdrawal for the whole table

**Found by** an independent tester (a model), as regressions of 983197c and 3be49de.

**Symptom.** After a takeover by graceful restart, a neighbor was sent a withdrawal of each prefix that its export policy rejects. With 250,000 on a port paced to 0.25 Mbit/s, End-of-RIB
came 43 s after the crash, with a grace period of 30 s. A commit of its export policy during the recovery did the same.

**Cause.** A successor does not know what a neighbor holds, and assumed that it held every replaced route and, after an export commit, every installed one. The first route of an unresolved entry
also counted as a replacement. Neither rule asked whether the neighbor's policy had passed the route.

**Fix.** The RIB keeps each such neighbor's export rules of the takeover until its End-of-RIB. The publisher applies them to each route that is replaced, and after an export commit to each route that
is published again. Only a route that passes counts as held, and only for that neighbor.

**Limits, by reading.** The first route of an unresolved entry stands for the one before the crash, so if those rules reject it, End-of-RIB removes the old one. After 0.5 s of policy
evaluation in one publication, the remaining routes are left to End-of-RIB too. The first fix counted them as held, and the tester showed 12,765 spurious withdrawals under a costly policy.
A prefix that loses its path is still withdrawn from every such neighbor.

**Cost.** Until End-of-RIB, one more evaluation of each distinct export policy for each changed route. It was not measured.

**Tests.** `TestTakeoverWithdrawsNoRouteThatWasRejected` in `rib`. Black box: `TestQuietRecoverySendsNoWithdrawal`, `TestExportCommitBeforeReconnectionSendsNoWithdrawal`,
`TestChangeUnderCostlyFilterSendsNoWithdrawal` and `Test*InRecoveryWithdrawsFilteredTable`.
