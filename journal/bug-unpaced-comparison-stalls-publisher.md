# A new best feed during a costly export commit stalled all withdrawals

**Found by** an independent tester, a model, as a regression of `49c92c4`.

**Symptom.** While one neighbor's new export policy was evaluated, another feed became the best for 20,000 prefixes. An unrelated withdrawal to another neighbor then took 5.5 s.

**Cause.** The publisher compares a route with its predecessor for at most 0.5 s. Every route that moved to a new config was exempt, because the reselector paces those. But a route change moves its prefix too, unpaced.

**Fix.** Only the routes of the reselector's own steps are exempt.

**Cost.** In such a burst, a neighbor can be sent a route that it holds already.

**Tests.** Black box: `TestWithdrawalDuringExportCommitWithNewFeed`. The limit counts CPU time: on CPUs shared with other tests the withdrawal took 0.1, 0.1, 1.4 and 2.1 s, and the last fails the test.
