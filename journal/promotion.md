# Promoting a standby RIB

**Problem.** A loaded standby holds every path, but not what the cards have installed or what each neighbor has been
sent. It has to find both in a few milliseconds, with 1M prefixes and 60 neighbors.

## Design

| Question | Chosen | Rejected |
| --- | --- | --- |
| Where does the fingerprint live? | In the first 4 bytes of each Loc-RIB record, as a CRC-32C. Selection workers compute it in parallel, and it detects every change of one 4-byte value. | An array by prefix, which costs 4 MB. An array by record, which would be filled under the table's lock. |
| How are differences found? | A set that each pass keeps current from the prefixes that either side changed | A scan of 32 MB at the takeover. It remains for the entries of restarted sessions. |
| Who programs them? | The ordinary selection. Promote gives each differing prefix its mirrored entry and marks it dirty, so priorities, backup ports and recovery mode apply unchanged. | A second implementation of those rules |
| What is the journal? | The low 32 bits of the last sequence in each 16-byte mirror entry, and a set of the recent ones | A log, which a stalled neighbor would grow without bound |
| How does a standby know what is advertised? | Its streams run the ordinary export without a writer. | One set for each group, which a promotion would copy 60 times |

## What the random takeovers found

`TestSimulatedTakeovers` found two faults that the exhaustive model lacks the detail for. Both needed a second takeover.

- An unresolved entry has the fingerprint 0, and so has a prefix without a route. A successor that had no route saw no
  difference in attributes, and sent no withdrawal. An entry without a fingerprint now matches nothing.
- A resumed table transfer ended before the prefixes that Promote had left to selection were sent. Those that matched the
  mirror were never programmed, so no journal named them. The transfer now includes their publication. This appeared only
  after the test had gained tiny batches and writes.

A first version also sent every route of a restarted session to the continued neighbors again. The mirror's entries now
stay until nothing is unresolved, and a route with the same fingerprint is only recorded.

## Time

`nsfr bench switchover` with 60 x 1M, the router on 8 cores of a busy machine. Each row is one run of 4 to 6 kills, and
includes the rows above it. The runs did not alternate, and the rest of the router changed between them.

| Change | Promote returns, ms | Recovery: worst, median, ms |
| --- | --- | --- |
| Promote selects the drained input as a standby, and then the differences again | 18 to 74 | |
| It selects nothing itself. Messages and watermarks share a write. | 7 to 40 | 81, 67 |
| The journal is read once, not once for each stream, and trimmed every 250 ms. It had up to 326,000 prefixes. | 3 to 6 | 75, 74, with a runtime trace |
| The publisher encodes small batches before the streams wake. | 2 to 8 | 52, 42, under `perf` |

**Wrong guess.** We expected the selection and the encoding to dominate. They took 7 and 2 of the processor's 63
core-milliseconds in the first 25 ms. Sixty streams that queued for the encoder, each with a growing buffer, started a
garbage collection and then assisted it. Their writes were spread over 20 ms, and afterwards mostly over 1 to 5 ms.

No interval at all after a promotion caused many tiny publications that competed with the first. The intervals are 2 and
5 ms for 300 ms. Their effect was not measured by itself.

**What remains.** A compaction of the Loc-RIB's records holds the selection lock, and a promotion that meets one waits
for it. None of the 16 traced kills did.
