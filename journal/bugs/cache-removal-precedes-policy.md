# A commit that removed an RPKI cache announced routes that both revisions reject

**Found by** a model that tested 00381d8b.

**Symptom.** A commit replaced a policy that rejects invalid routes by one with a prefix list, and removed the cache. With 300 neighbors, 47 of 50
such commits announced routes that both policies reject. It took no fault.

**Cause.** The processor told the RPKI service of the new caches before it gave the RIB the new policies. The service dropped the records on its own
goroutine, and the old policy then saw every route as `not-found`.

**Invariant.** A RIB has the records of the caches of the revision whose policies it runs.

| Option | Verdict |
| --- | --- |
| Tell the service after the RIB | Not built. It only moves the window: a new policy that accepts `valid` routes would see the old records. The standby also gets records and revisions over different connections, in any order. |
| **The RIB's records are a function of the stored records and its revision's caches, and one transaction changes both** | Chosen |

**Fix.** `rpki.Service.Configure` now runs inside the change of a RIB's layout, on either processor, and `rib.Transaction.SetRecords` is a part of that commit.
The standby's own removal of records, its wait for a configured cache and the RIB's mutex for records are gone.

**Cost.** Only a commit that removes a cache does more: it compares the two sets of records while it holds the selection lock. That was not timed.
A standby now always connects for the records, also without a cache.

**Tests.** `router/TestCacheRemovalPrecedesPolicy`, `rpki.TestRemovedCacheLeavesTheRoutesOnlyWithItsRevision` and the simulator's event `commit-rpki-cache`.
With the records dropped ahead of the commit again, 1 of 600 seeds of that event fails.
