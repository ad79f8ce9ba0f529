# One changed route in 16,384 was taken for unchanged

**Found by** a model that tested 00381d8b. The README had listed it as a limit.

**Symptom.** After the loss of both processors, a source resent 150,000 routes with `no-export`. Ten of them stayed advertised until End-of-RIB.

**Cause.** The cards [kept 14 bits](../card-annotations.md) of each route's fingerprint. A successor withdraws a rejected route only if it has changed.

**Options.**

| Option | Verdict |
| --- | --- |
| Withdraw every resent route that a neighbor's export rejects | Exact, but it is the [withdrawal of a whole filtered table](withdrawal-of-filtered-table.md) in every quiet recovery. |
| One more bit for the well-known communities | Exact for those, and no help for a policy that rejects by another community or the AS path |
| A sum of fingerprints for each source | It is known only at the source's End-of-RIB, and one change condemns all of its routes. |
| The card records the prefixes that it passes to each neighbor | Exact. The card would parse all output, and keep an estimated 8 MB for each full table. Not built. |
| The cards keep 62 bits of the SHA-256 that every batch already has for the standby | Chosen |

**Fix.** An annotation has 64 bits. No comparison without the attributes can be exact, but this one is as strong as that of a takeover with tables:
if a million routes change in a recovery, one is missed with a probability of 2e-13.

The batches are unchanged. A snapshot has the fingerprints as the last field of its metadata, which 00381d8b skips, so the fabric protocol is still 4.
The reader decodes the other fields first, because their deadlines are relative.

**Limit.** A FIB that has passed through a process of 00381d8b has 14 bits for each route until that is programmed again, at the latest in the next recovery.

**Cost.** A snapshot has 8 more bytes for each route, and each word of a replica's arena 6 more. These are three alternating runs of `BenchmarkLayout`
at 1.02M prefixes on a busy machine, without a change log. A whole recovery was not timed.

| | Memory of one replica | Replacement, ns | An insertion and a removal, ns |
| --- | --- | --- | --- |
| `2b12e635` | 19.7 MB, in the run that built one table | 113 to 147 | 629 to 808 |
| `014e3326` | 39.1 MB | 146 to 174 | 805 to 993 |

**Tests.** `record/TestEveryRouteResentWithNoExportIsWithdrawn`, `rib.TestResentRouteDiffersInAnyBitOfItsFingerprint`, `fib.TestAnnotationsFollowTheirRoutes`
and `fib.TestSnapshotWithoutFingerprintsGivesShortOnes`.
