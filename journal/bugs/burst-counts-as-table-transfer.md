# A burst of a neighbor without End-of-RIB counted as its table transfer

**Found by** an independent tester, a model.

**Symptom.** The standby restarted while such a neighbor changed 10,000 routes a second. The session stayed unprotected for the whole
burst, and a crash reset it.

**Cause.** Without End-of-RIB, any read of 16 KiB in the last 500 ms counted as the table transfer, and deferred the copy.

**Fix.** Such a read counts only if it raises the peak of the neighbor's path count, or if stale or unresolved routes await it. A session
that a standby has loaded is copied to the next one at once, unless it was dropped since. If that was a transfer after all, the cost is one
copy that may overrun. Before the first copy, a burst that keeps adding prefixes cannot be told from a transfer.

**Tests.** `TestBurstWithoutEndOfRIBIsCopied`. Black box: `TestBurstWithoutEndOfRIBIsProtected`.
