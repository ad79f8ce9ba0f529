# A backup port could be on the interface of the best path

**Found by** a model that tested 3eb33345.

**Symptom.** Two members of an exchange and a transit had a path. The second member was the backup, so the loss of the exchange's carrier dropped the traffic
until a processor had selected the transit.

**Cause.** Selection excluded only the best path's port, and each peer of an interface is a port of its own.

**Fix.** If the next best path shares the interface, the best one on another interface is the backup, unless its next hop is recursive. The contenders
and the filter of a prefix therefore reach down to the best path on a second link, not through a second port. Ports without an interface are unaffected.

**Options.** Two backups would cover both failures with the best path for each, but need a wider entry and a new header between the cards. With one,
a member's failure sends its traffic to the transit until the processor has selected the other member.

**Cost.** `BenchmarkRecovery` with 1M prefixes on 4 CPUs, three alternating runs, in seconds. The last column puts all 60 neighbors on one interface,
the worst case: no prefix has a second link, so no path is filtered.

| Load | Before | After | After, one interface |
| --- | --- | --- | --- |
| `typical-edge` | 0.86, 0.94, 0.96 | 0.98, 0.92, 0.93 | 0.96, 1.00, 1.02 |
| `cold-start`, 60 full feeds | 3.92, 3.57, 3.95 | 3.85, 4.01, 3.83 | 5.96, 5.77, 6.25 |

**Tests.** `TestBackupAvoidsTheLinkOfTheBestPath`. Backbone: `TestBackupAvoidsTheInterfaceOfTheBestPath`.
