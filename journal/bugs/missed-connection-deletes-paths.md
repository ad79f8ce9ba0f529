# One change on a connection that the standby missed deleted every backup path

**Found by** an independent tester, a model.

**Symptom.** A neighbor reconnected, withdrew one prefix and left again while the standby was cut off. After a crash, its 999 unchanged paths were gone, because none was the best.

**Cause.** The cards' directory told the successor that some path had changed, but not which, and the FIB confirms only best paths.

**Fix.** While a neighbor restarts, its directory entry has a Bloom filter of the prefixes that its latest connection has changed. A successor that holds the state from before that
connection deletes only the unconfirmed paths that the filter may contain. An absent filter means that they are unknown, so a process without the field behaves as before.

**Cost.** Up to 700 bytes in each directory update of a restarting neighbor, and a hash of the first 2,048 changes of each connection. By calculation, 100 changes also delete 0.3% of the unchanged paths, and 1,000 delete 45%.

**Additions** filled the filter too, although the standby has no path that they could outdate. They are no longer logged, so 3,000 of them cost no path (`record/TestMissedReconnectionWithManyAdditions`).
`record/TestMissedReconnectionWithManyChanges` now keeps its paths, and fails at its next check: the successor lacks the added paths, so it awaits the absent neighbor and holds a withdrawal for the stall timeout of 10 s.

**Open.** With more than 2,048 replacements and withdrawals, or changes on two missed connections, only the best paths stay (`record/TestMissedReconnectionWithManyReplacements`). No summary of bounded size can name
an arbitrary subset of a table. An exact list would have to be streamed to the cards like the FIB, whose journals hold only route batches, and was not built. The changed paths themselves exist nowhere until the neighbor resends them.

**Tests.** `record/TestMissedReconnectionWithChange`, `rib.TestAdoptionDeletesOnlyTheChangedUnconfirmedPaths` and `rib.TestChangedPrefixesAreUnknownAfterAnOverflowOrAFlush`.

## Two missed connections, or one without the N bit

A model that tested `99ca00d` found that one or two changes then cost the neighbor all paths that are not best. The log of changed prefixes covers only the latest connection, and a second loss without the N bit
counts as a sweep even if it deletes nothing. **Both are open, and no attempt was built.** A fix would keep one log since the last connection that the standby has seen, and would trust it after a sweep, whose prefixes it already lists.
`router/TestTwoMissedConnections` and `router/TestMissedConnectionWithoutNotificationBit` are expected failures.
