# A dump of best paths omitted prefixes during a recovery

**Found by** a tester, a model, once in a random test. It was reproduced in a unit test only.

**Symptom.** `best=true` lacked three prefixes that always had a valid path.

**Cause.** In recovery mode a prefix is pinned to its installed source, and a query calls only that source's path best. Between that source's withdrawal and the next selection there was none.

**Fix.** A query ignores a pin whose path is gone, as the selection will.

**Test.** `rib.TestBestWalkHasPinnedPrefixesThatAwaitSelection`.
