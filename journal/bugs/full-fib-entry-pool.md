# Two route servers put both processors into a crash loop

**Found by** a model that tested 00381d8b.

**Symptom.** Two route servers with 1,500 clients each gave 2,250,000 prefixes distinct pairs of next hop and backup. The active processor
panicked while it applied its own batch, and so did each successor. The README had listed it as a limit of the cards.

**Cause.** A word of the trie was an index into the pool of wide entries if it had no source, which left 2^21 - 1 indexes.

**Fix.** The words of the 32 highest sources are the indexes, 2^26 of them. A RIB has at most 2^25 prefixes, so the pool cannot fill.
An entry of such a source goes through the pool too. The indexes are private to a replica, so streams, snapshots and digests are unchanged.

**Options.** Dropping the backups of the entries that do not fit would need a count in the RIB, a retry and a log line. Words of 64 bits
would double the trie's values for every router. Neither was built.

**Cost.** `BenchmarkLayout`, three alternating runs on a shared machine: a lookup took 116, 132 and 131 ns before, and 134, 110 and 118 after.
An update took 154, 157 and 147 ns before, and 153, 121 and 149 after. 00381d8b still panics on such a table, so a return to it needs a smaller one.

**Tests.** `TestTableHoldsADistinctWideEntryForEachRoute`. Black box: `TestNextHopCombinationsCrashProcessors`.
