# A second crash withdrew prefixes whose third path was yet to come

**Problem.** A model that tested the router wrote `router/TestSecondCrashHolds{Rejected,Withdrawn}Prefixes`. In a recovery without tables,
a prefix lost its best path, moved to its backup port, and lost that path too. The router held the withdrawal for a third neighbor's table.
After a second crash the successor sent it at once.

**Cause.** An entry on its backup port has a stale mark. The cards logged each removal of a marked entry as an expiry, and the
withdrawals of expired routes are never held.

| Option | Verdict |
| --- | --- |
| Omit the entries with `HasGuessedSource` | Not run. It misses the marks that a long recovery gives unresent entries, and a guessed entry can really expire. |
| The processor marks each removal that is an expiry | Not run. It needs a new field in the FIB stream. |
| Omit a mark whose source has only a recovery deadline, which has not passed | Kept. No route of that source can have expired. |

**Remainder,** by reading. If the neighbor on the backup port is itself in a graceful restart, its removals are still logged.
