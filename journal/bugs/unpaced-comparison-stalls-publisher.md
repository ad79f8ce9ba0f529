# A new best feed during a costly export commit stalled all withdrawals

**Found by** an independent tester, a model, as a regression of `49c92c4`.

**Symptom.** While one neighbor's new export policy was evaluated, another feed became the best for 20,000 prefixes. An unrelated withdrawal to another neighbor then took 5.5 s.

**Cause.** The publisher compares a route with its predecessor for at most 0.5 s. Every route that moved to a new config was exempt, because the reselector paces those. But a route change moves its prefix too, unpaced.

**Fix.** Only the routes of the reselector's own steps are exempt.

**Cost.** In such a burst, a neighbor can be sent a route that it holds already.

**Tests.** Black box: `TestWithdrawalDuringExportCommitWithNewFeed`.

**The limit was CPU time,** read after every 64 routes, so on shared CPUs the test took up to 2.5 s against its bound of 2 s. That clock suits
the encoder, which must prepare again what a timeout leaves. A comparison that is left out costs nothing later. The limit is now elapsed
time, and is tested for each route. With 12 busy loops and four such routers on 4 CPUs:

| Limit | The withdrawal took |
| --- | --- |
| CPU time | 2.5, 3.5, 5.5 and 6.2 s |
| Elapsed time (kept) | 0.05, 0.12, 0.23 and 1.6 s |

The exempt steps of the reselector, of at least 128 prefixes, still take longer on shared CPUs.
