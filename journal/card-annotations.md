# The cards annotate each route for a successor without tables

**Problem.** After the loss of both processors, a successor knew only the source and ports of each entry, and guessed the rest. It [held a withdrawal](bugs/held-withdrawal-black-hole.md)
that no neighbor could replace, [took a route with a new `no-export` for the old one](bugs/route-first-resent-with-no-export.md), and
[could not tell a neighbor's own entries from guessed ones](bugs/backup-entries-count-against-limit.md). Each guess had been wrong in both directions.

**Decision** (`1fd74ea`, `e31cec4`). Each route has 16 more bits: 14 of its fingerprint, whether another usable path exists, and whether its source is a guess.
They lie in an array that is parallel to the trie's arena, and no lookup reads them.

| Layout | Memory of one replica at 1.02M prefixes | For 120 routers with 10 replicas |
| --- | --- | --- |
| No annotations, measured | 13.1 MB, or 11.1 after a restore | 15.7 GB |
| A parallel array of 16 bits, measured | 19.6 MB, or 16.6 | 23.5 GB |
| The same with 32 bits, or a second trie, calculated | 26 MB | 31 GB |
| The same with the whole fingerprint, calculated | 39 MB and the flags | 47 GB |
| 16 bits behind each node's own words, calculated and not built | About 15.5 MB | 18.6 GB |

We had expected 3 MB for the array. The arena has 3.2 words for each prefix, and the headers and free blocks get annotations too. The last row avoids that, but moves the
annotations into the memory that lookups use, and changes the size of every node.

A changed route has the same 14 bits with a probability of 1 in 16,384. If its export is rejected too, it stays until End-of-RIB, as every such route did before.

**Time** in `BenchmarkLayout`, in ns for each prefix. These are three alternating runs on a busy machine, and the new ones include the encoding of the annotations.

| | Lookup | Replacement | An insertion and a removal |
| --- | --- | --- | --- |
| Before | 100 to 123 | 93 to 116 | 584 to 715 |
| A second pass over each batch, in another series | 92 to 123 | 272 to 463 | 930 to 1,306 |
| In the same pass, with a prefetch of replaced annotations | 117 to 132 | 120 to 128 | 937 to 1,003 |
| With a prefetch of the copied nodes' annotations too | 97 to 124 | 126 to 139 | 645 to 919 |

**No digest covers them.** A standby copies fingerprints from the RIB, which has none for an unresolved entry, and a different digest would make its tables unusable.
A card that reconnects is instead sent every batch after its own sequence, even if the digest is the same.

**What it costs.** A prefix whose only path is withdrawn during such a recovery is withdrawn at once, even if a slow neighbor has gained a path during the outage.
Its true path has then changed, so P2 allows that, and `rib.TestSimulatedTakeovers` has that one exception. Under changed import rules the flag is not trusted.
If a whole table is resent with other attributes, a neighbor whose export rejects it is sent a withdrawal for each prefix.

**Tests.** `record/TestWithdrawalDuringRecoveryWithoutTables`, `router/TestRouteFirstResentWithNoExport`, `router/TestLowerPrefixLimitCountsMarkedEntries`,
`fib.TestAnnotationsFollowTheirRoutes`, and the flags in `rib.TestRIBMatchesModel`.

The 14 bits [have since become 62](bugs/short-fingerprint-hides-a-change.md).
