# Backup entries counted against another neighbor's lowered prefix limit

**Found by** an independent tester, a model, as a remainder of `be0d899` and a regression of `3bce703`.

**Symptom.** A peer with 5 routes is the next hop of a reflector's backup paths. After two losses of both processors, a commit lowered its limit from 10 to 9, and it was reset.

**Cause.** A recovery, or a card at a deadline, attributes an entry on a backup port to that port's neighbor. The next recovery loaded it as that neighbor's own.

**Fix.** Such an entry always has a stale mark and no backup port. The check no longer counts entries that were loaded in that form, so its count is a true lower bound of the neighbor's routes.

**Rejected, by reasoning.** An exact mark would need a 33rd bit in each entry, or a special backup port that lookups and `/v1/fib.bin` would have to decode.

**Cost.** In a recovery without tables, a neighbor's own entries of that form are not counted either. It has marks only once it has reconnected, and the limit applies to what it resends.
A check that would have failed now reads the whole table, which was not timed.

**Tests.** `rib.TestLowerPrefixLimitCountsNoEntryWithAGuessedSource` and `router/TestReloadedBackupEntriesExceedNoLowerPrefixLimit`.

**A regression, until [the cards marked guessed sources](../card-annotations.md).** A model that tested `a94b8de` showed that cost as a broken limit: 100 marked entries stay under a limit of 10. `router/TestLowerPrefixLimitCountsMarkedEntries` shows it.
No repair was built. Counting them for a neighbor that has marks of its own would bring the false reset back for that neighbor, which is worse than a late limit.
