# Keeping the emulated neighbors off the critical path

## Problem

In one recovery the neighbors write 1.3 GB and parse 60M exported routes. If that is slower than the router, the
benchmark measures the emulators. A fleet has thousands of neighbors in one process, so they also cannot store tables.

## Design

- A route is a function of (seed, feed, prefix index, variant). A speaker stores only its changed routes, two bits for
  each prefix that it may receive, and a 16-bit attribute digest for all or a sample of them.
- Encoding a feed of 1M routes took 0.15 to 0.44 s on a busy machine, nearly all of it cache misses. That is acceptable
  in fleets and too slow for the benchmark, which encodes the next transfer in advance. Churn marks the affected units
  (an attribute group, 64 adjacent prefixes or one prefix), and only those are encoded again. Sending the old encoding
  followed by the changes would have been simpler, but a route that vanished during the outage would then be announced
  and withdrawn, and the router's sweep would go untested.

## Receive path

`nsfr bench emulators` on an 8-vCPU EPYC guest: 60 pairs of speakers exchange 1M routes in each direction, which is twice
the work of a recovery. The builds ran in turn, twice. Each figure is the median of five exchanges.

| Step | Seconds | Core-seconds |
| --- | --- | --- |
| 16 MB hash table from prefix to index, looked up in batches of 512 | 3.12, 2.99 | 22.8, 21.9 |
| Load the batch's digests in a separate loop, so that the misses overlap | 2.73, 2.61 | 20.0, 19.1 |
| Huge pages for the table and the digests: within the spread of the exchanges, so removed | 2.72, 2.43 | 19.8, 17.8 |
| Ranked bitmaps for /20 to /24, together with turning off BBR on loopback | 2.46, 2.29 | 18.3, 16.9 |

The first estimate was 10 to 15 ns for each route, on the assumption that 16 MB stays in a 32 MB L3 cache. The profile
showed 33 ns for the lookup and 34 ns for the bitsets and the digest. On the loaded development machine none of the
steps could be told from noise.

## Are they the bottleneck?

The next step would have been to store received bytes with timestamps and parse them after the recovery. Its best case
is easy to measure: a build whose speakers discard every UPDATE unparsed. Main job, router on 8 cores and emulators on 8
others of a busy 32-vCPU guest, four kills each, one build after the other:

| Speakers | Recovery | Emulator core-seconds |
| --- | --- | --- |
| Parse and check everything | 2.56 to 3.01 s | 7.9 to 9.4 |
| Discard UPDATEs | 2.80 to 3.00 s | 3.7 to 4.7 |

Halving the emulators' work did not shorten the recovery, so they keep parsing as the bytes arrive. They need about
1.2 s on 8 cores, and would limit a router that came near that.

## Churn at 500,000 changes/s

Aiming half of the changes at best paths means comparing 60 paths for each. One goroutine that drew and applied changes
reached 415,000 a second. `nsfr bench churn` now draws up to 16M changes in advance, and always reports the rate that it
achieved.

## Fairness to slower daemons

At 60 x 100,000 with 20,000 changes/s, BIRD exceeded the timeout of 8 minutes in three of four restarts. The speakers
were partly at fault: they gave changes strict priority, so a session that was read more slowly than its churn never
finished its table. Changes now take at most half of a write. BIRD 2.20.1 and 3.4.1 still time out, with 260,000 and
320,000 changes waiting at the first neighbor, so the comparison of recovery times uses `--churn 0`.
