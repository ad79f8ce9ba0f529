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

## Dense fleets

With 12 routers at 1M prefixes and 672 neighbors, the lab took 31% of all CPU time in the cold start. Nearly half of the
lab process's time went to cache misses in the prefix index and the bitsets.

| Change | Effect |
| --- | --- |
| Speakers of one router share decoded UPDATEs, and compare bytes instead of parsing | 97% of the UPDATEs of a cold start or a burst are not decoded, and about 75% in a recovery |
| A stale bitset in place of a fresh one | Outside restarts, a route touches one bitset and not two |
| Transfers skip absent groups by a bitset, and prefetch 128 units | Encoding in the cold start: 41 to 19 core-seconds |
| Neighbors on different cards share their UDP sockets | Idle probe process: 0.45 to 0.27 cores, together with a rewrite of the BFD engine. Most of the rest is the kernel's `sendmmsg`. |
| Memory samples read `statm` instead of `smaps_rollup` | About 0.1 cores. A thread at nice 15 also no longer holds a card's memory-map lock. |
| A wait polls only the routers that it still lacks | Not measured |

The first two together took reading in the cold start from 103 to 37 core-seconds. These are single profiles.

The cache at first gained nothing in a burst. Churn repeats single UPDATEs, so the first reader of a new series kept
hitting old blocks, and cut the series into pieces too small to keep. It now decodes 32 UPDATEs after each miss.

Writing a burst costs as much as reading it at 672 neighbors, because nearly every change is a TCP segment of its own.
Batching them would also lighten the router's load, so that stays.

## Resending 58 tables

In the first seconds of a full edge router's recovery among 25 routers on 8 CPUs, the lab process took a quarter of the machine.
Half of that was encoding, and half of the encoding was gathering each group's prefixes from a table of 24 MB. The universe now
holds them encoded and in group order, in 4 MB, so a packed feed copies them.

`go test ./internal/lab/workload -bench Resend` encodes 58 feeds of 1M routes after 100,000 changes. On 8 CPUs of a guest that ran nothing else, the builds ran in turn:

| Build | First comparison | Second comparison, on a contended host |
| --- | --- | --- |
| Before | 0.97, 0.94 and 0.74 s | |
| Groups encoded once | | 0.78, 0.76 and 0.76 s |
| Also, attribute structures filled in place | 0.51, 0.53 and 0.53 s | 0.74, 0.75 and 0.47 s |

Together they save over 40%. The second comparison is too noisy to divide that between them. The copies that the second change removed were 10% of a
profile. What remains is about 300 ns for each of 14M UPDATEs, mostly for generating and encoding attributes. Storing those would
take 8 MB for each feed.

## Receiving four routers' tables

While four of 25 routers on 8 CPUs switched over, the lab process took 70 of 240 core-seconds. Socket reads were 5.5 of
those, and processing the bytes was over 30. There were three causes:

- Each read of 128 KiB missed the CPU cache on nearly all of the speaker's two bitsets.
- A neighbor is not sent its own routes. In captured streams, transit neighbors lacked up to a fifth of the bytes, and the
  others almost none. A transit neighbor therefore caches blocks with gaps. Later readers hit those, missed at
  the next gap, decoded 32 UPDATEs and cached that piece.
- Every cached piece was a new allocation: half of all bytes that the process allocated.

`go test ./internal/lab/emulator -run - -bench ReceiveTables` sends 4 x 58 tables over loopback. On 8 CPUs of an EPYC guest
that ran nothing else, the builds ran in turn. The figures include the senders, which allocate about 60 MB.

| Build | Core-seconds | Allocated |
| --- | --- | --- |
| Before | 15.0, 13.4, 13.6 | 1,090 MB |
| After | 8.3, 9.1, 7.8 | 68 MB |
| Lower bound: UPDATEs discarded after their header | 4.8, 4.6, 4.6 | 68 MB |

Each of the next rows is the final build without one change:

| Removed change | Core-seconds |
| --- | --- |
| Only a match of 32 UPDATEs ends a series of misses, so a reader replaces a block with gaps as a whole | 13.6, 11.1, 12.9 |
| Announcements are applied in one loop over one bitset, which a large read first loads in order | 11.9, 11.5, 11.9 |
| A match skips up to 16 cached UPDATEs without a lookup | 9.0, 9.6, 10.4 |
| One comparison covers 128 UPDATEs, whose next hops are checked and zeroed first (within the spread) | 8.3, 9.3, 10.0 |

Four changes are for memory, and were not timed separately. The cached UPDATEs of all routers share a ring of 76 MB. A
reader takes its decoding slot before it reads, so there are about 8 read buffers instead of hundreds. A transfer's write buffer
grows in one step. The tables share the scratch space for groups that exceed one UPDATE.

The whole lab, with 7 routers at 1M prefixes on the same 8 CPUs: four switch over together, and one then gets 20,000 changes/s for 5 s.

| | Before | After |
| --- | --- | --- |
| Seconds until the network has recovered | 5.17, 4.86, 5.13 | 4.18, 3.70, 4.15 |
| Lab core-seconds in that time | 14.1, 14.6, 15.1 | 9.2, 8.5, 9.2 |
| Lab core-seconds in the burst | 2.75, 2.66, 2.71 | 2.53, 2.38, 2.44 |
| Least and most resident MiB over both | 438-570, 432-514, 429-493 | 306-485, 329-486, 340-449 |

Neither build returned memory to the kernel in those 10 s. The new one has a lower peak, but starts lower and so grows more in its first wave.

What failed or was left out:

- I suspected the cache's capacity. With a ring four times as large, the first pass decoded as many UPDATEs. Four times the
  slots decoded about 15% fewer, and took no less time.
- Requiring 32 UPDATEs of every match, even directly after another, left a third of the matches or fewer, but decoded more.
- Checking 128 stale bits in one loop and clearing them in a second gained nothing: 5.7 and 5.6 core-seconds against 5.6 and 6.0.
- Deferring runs across reads was not built. It would save the load of the bitset, under 2 of 58 core-seconds,
  and every observer of the state would have to flush first.

In a single profile of the 25 routers, the lab now takes 58 of 240 core-seconds. Socket reads are 6.7, comparing 6.5, the
bitset 7.6, and prefix lookups and caching about 7. With 7 routers, 3.3% of the UPDATEs are decoded, where once for each router would be 1.7%.

## Drawing changes for partial feeds

With 35 feeds of 1%, most draws find a stable prefix or one without a route, and are repeated. Two bitsets now answer
both questions, and the sequence is the same. `go test ./internal/lab/workload -run - -bench ChurnOf -benchtime 400000x` on the busy
development machine, one build after the other, so only a rough guide:

| Build | µs for each change |
| --- | --- |
| Before | 2.9, 3.2, 2.8 |
| Prefixes without a route remembered | 2.2, 1.7, 1.7 |
| Also, stable prefixes in a bitset | 1.5 |

## Churn at 500,000 changes/s

Aiming half of the changes at best paths means comparing 60 paths for each. One goroutine that drew and applied changes
reached 415,000 a second. `nsfr bench churn` now draws up to 16M changes in advance, and always reports the rate that it
achieved.

That rate was 490,000 to 499,900, which I read as the generator's limit. It was not: offered 2M, the same loop applied
1.65M a second. A rate measured to the end of a run is always a little below the offered one. Applying large batches in
parallel reaches 2.36M, at which the router used about 7 of its 8 cores and still kept up (one run of 5 s).

Three figures were unsound, all in the router's favor. The rate counted what the neighbors applied, whether or not the
router read it. The backlog left out the socket buffers: in one period it showed 357 changes of 24,258. And no marker is
sent while one is late, so a long stall was a single sample of the p99.

## Fairness to slower daemons

At 60 x 100,000 with 20,000 changes/s, BIRD exceeded the timeout of 8 minutes in three of four restarts. The speakers
were partly at fault: they gave changes strict priority, so a session that was read more slowly than its churn never
finished its table. Changes now take at most half of a write. BIRD 2.20.1 and 3.4.1 still time out, with 260,000 and
320,000 changes waiting at the first neighbor, so the comparison of recovery times uses `--churn 0`.

## The main job afterwards

In three alternating runs, `2d592f9` recovered in 1.60 to 1.91 s with 9.8 to 12.2 core-seconds on 8 cores, and in 6.0 to 7.0 s on two.
Release 0.2.0 took 1.73 to 2.31 s, 10.9 to 14.6 core-seconds and 6.5 to 8.4 s. Its emulators were slower, and its runs waited longer for the host.
