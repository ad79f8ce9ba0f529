# A promotion waited for the standby's export policies

**Found by** reading, by a model.

**Symptom.** Twelve neighbors had export policies of 3,000 terms. After a crash just behind a new table, an unrelated withdrawal took over 10 s.

**Cause.** A standby evaluates export policies to know which prefixes each neighbor holds, and a promotion waited until it had caught up.

**Fix.** The promotion waits for 100 ms. The remaining routes count as advertised.

**Cost.** Such a route, if the policy rejects it, is counted as advertised until it changes, and then gets one needless withdrawal.
A model that tested the API found that at `f7a2331` as a wrong `advertised_count`: 39,000 instead of 1. It is open, and `TestAdvertisedCountAfterCrash` is an expected failure.
No attempt was built. Exporting those prefixes again would send the needless withdrawals at once, so a fix needs a background pass that evaluates them without sending. The fix above stays, because the stalled routing was worse.

**Tests.** `rib.TestSuccessorWithdrawsRoutesThatItsStandbyHadNoTimeToRecord`. Black box: `TestCrashDuringCostlyExport`.
