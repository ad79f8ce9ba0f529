# The cost of nonstop routing

**Problem.** The first whole build (`90e662f`) missed three targets, and had made graceful restart slower. It ran
alternately with release 0.3.0 on a 32-vCPU guest that ran nothing else.

| Build | Kills | Recovery | Core-seconds | Standby ready | Cold start |
| --- | --- | --- | --- | --- | --- |
| 0.3.0 | 9 | 1.87 to 2.11 s | 11.7 to 13.5 | | 3.9 to 4.9 s |
| `90e662f`, graceful restart alone | 9 | 2.01 to 2.62 s | 12.5 to 16.4 | | 4.6 to 4.8 s |
| `90e662f`, nonstop routing | 20 | 28 to 58 ms, three above 50 | 11.3 to 14.4 | 2.5 to 3.0 s | 6.5 s |
| The same on 2 cores | 3 | 219 to 358 ms | 10.4 to 11.8 | 8.2 to 9.0 s | 29.6 s |

## What each change gained

These are single runs under `perf`, on a shared guest whose speed drifted by about 20% between them.

| Change | Before | After |
| --- | --- | --- |
| At least 10 MiB of allocation between two collections. It was not timed by itself. | The table above | Graceful restart: 1.44 to 1.47 s and 9.4 to 9.6 core-seconds, beside 1.44 s and 9.1 for 0.3.0 |
| Slow neighbors: a card keeps coalescing when the delay has filled its low-water mark, which is 64 KiB instead of 16. | 7.2 core-seconds in the cards' input, 12.0 in the sessions' readers | 2.1 and 8.6 |
| Slow neighbors: the benchmark polls the cards for a repair every 10 ms instead of 0.2 ms. | 7.7 core-seconds in the HTTP servers | 2.4 |
| The last two together | 52 core-seconds | 24 |
| Advertised sets are updated without a branch for each ID, and prefetched. | 0.39 core-seconds in a new standby | 0.22 |

Each read of 16 KiB had counted as bulk input and ended the coalescing, so a slow transfer alternated between one large
read and four small ones. The polling was a cost of the measurement, and removing it made the router no faster. Figures
of 0.3.0 with slow neighbors include it.

## Wrong guesses and rejected options

- **The import scheduler** was a suspect for the regression. Import took 4.99 core-seconds with it and 5.04 in 0.3.0.
- **The framed relay** costs little: 0.95 core-seconds against 0.77 with `splice`. A second, spliced path for
  unprotected input would regain about half of that difference, and was not built. Export takes 1.07 against 0.88.
- **Grouping prefix IDs at a cold start.** A standby inherits the order of the IDs, and a cold start lets unpacked feeds
  assign them. We expected longer runs in a copy if those feeds waited while packed ones added prefixes. Finding the runs
  took 4.2% of a crash's CPU time before and 4.6% after, so it was dropped before a commit.

## A new standby

Core-seconds in one profile of three crashes, for which the benchmark reported 8.3 to 10.4.

| Stage | Core-seconds |
| --- | --- |
| Loading the paths, of which 2.4 decode, validate and classify the attribute sets | 3.7 |
| Writing them, on the active processor | 0.9 |
| Selection | 0.7 |
| The standby's advertised sets | 0.6 |
| Its copy of the FIB | 0.4 |
| Forwarding the probes | 0.7 |
| The burst itself, wakeups, garbage collection and the rest | 2.5 |

The target of 6 needs a copy that carries the sender's policy results. [That design](standby-copy.md) saved 1.9 and was
rejected, because it trusts another software version. Encoding UPDATEs that a standby never sends takes under 0.2.

## The roofline of a takeover

The measured times are milliseconds from SIGKILL in the 20 kills of `90e662f`. The floors are estimates.

| Step ends | Measured | Floor | Basis of the floor |
| --- | --- | --- | --- |
| The epoch is won | 2.6 to 5.3 | 1 | The exit notice, one round trip and one fsync |
| The FIB's tail and the retained input are applied | 6.5 to 13 | 2 | Two round trips, and 500 changes |
| The RIB is promoted and 60 sessions run | 14 to 28 | 3 | 60 advertised sets of about 1,000 changed prefixes, on 8 cores |
| Cards and neighbors have every marker | 28 to 58 | 6 | Two passes, each with a round trip to the cards and 120 writes |

A median takeover is five to seven times the floor. We changed nothing on this path after that measurement, and did not
trace the kills above 50 ms. Six of the eight in the final 60 came in the run in which the host withheld most CPU time,
but two came in a run in which it withheld almost none.

## The two modes

`5f3de8d`, with the method of [Performance](../docs/performance.md). The comparison with the baseline ran at `c7eee4a`.

| | Nonstop routing | Graceful restart alone |
| --- | --- | --- |
| Recovery | 22 to 88 ms | 1.83 to 2.48 s |
| With slow neighbors | 31 ms | 34 s |
| Core-seconds until the next standby is ready | 8.2 to 18.6 | 11.5 to 15.8 |
| BGP bytes | Up to 3.4 MB | 2.6 GB |
| Peak memory | 1,745 MiB | 1,274 MiB |
| Cold start | 5.4 to 7.9 s | 3.9 to 4.9 s |
| Cold start on 2 cores | 27 s | 16 s |

**Wrong guess.** One pair of runs had suggested that the larger heap removed the regression of graceful restart. Three
alternating runs still show 12% in time and 13% in CPU. The profile attributes about 4% to the relay and the export, and
does not explain the rest.
