# An eviction at the start of an epoch reset no session

**Found by** reading, by a model. It was not seen on running processes.

**Symptom.** A neighbor that was evicted for a limit of attribute bytes, or for a shared limit, lost its routes but kept its session until its next UPDATE.

**Cause.** A successor's sessions import before it publishes itself as active, and the report of an eviction was dropped until then. The interval is the time to start all sessions.

**Fix.** The report waits for the end of the takeover's start.

**Cost.** None.

**Test.** `processor.TestEvictionBeforeTheEndOfStartActiveResetsTheSession`, which sets that state directly.
