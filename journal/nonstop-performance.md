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
rejected at first, because it trusts another software version. Encoding UPDATEs that a standby never sends takes under 0.2.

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

## A second round

**Problem.** Eight of 60 kills took over 50 ms, and nobody had traced one. A build with timestamps at each step ran under
`perf record`, with `sched_switch` and 4,000 samples a second around each kill. Except under Result, figures are
from single runs on a guest with other work, where the median of one build varied from 27 to 50 ms.

A slow kill had no single cause: every step was slower. In eight kills of 26 to 75 ms, threads of the successor waited for a CPU as
long as they ran, while a fifth to a third of the router's CPU time was idle. So we removed steps and wakeups from the critical path.

| What the trace showed | Change | Effect |
| --- | --- | --- |
| A standby pass began during the takeover. Promote waited for its publication, and selected the same prefixes again. | The standby catches up during the election, and then pauses for up to 40 ms. | From the layout until the standby role ends: 0.7 to 6.3 ms before, and 0.1 to 0.9 ms in 12 later kills |
| `Program` waited for batch *n* - 256, which lay in the previous epoch, and so for every card's first acknowledgement. The first pass also ran as three serial parts. | Backpressure starts with the epoch, and a promotion's small pass is not split. | First pass: 13 to 16 ms in the three calmest kills directly before, and a median of 5.7 ms after |
| Eight handshakes followed the election. | The standby dials the control connections in advance. | Until all summaries: a median of 6.8 ms before and 3.4 ms after |
| The successor encoded the cards' settings. | The standby does. | 0.8 core-milliseconds on the critical path |
| Each card decoded and acknowledged 60 directory batches. | One batch | About 7 core-milliseconds on the cards before. Not timed by itself. |
| Cards relayed each small message alone for 300 ms. | They keep coalescing. | 31 core-milliseconds in the relay and the readers before. Not timed by itself. |
| Cards collected garbage, for up to 4 ms each. | They postpone it when they lose the processor. | Not timed by itself |

| Change for a new standby | Before | After |
| --- | --- | --- |
| [Classes in the copy](standby-copy.md#classes-for-the-same-build), with advertised sets recorded a word at a time. Eight kills each. | Ready in 2.3 to 3.1 s, 10.9 to 16.1 core-seconds | 1.4 to 2.3 s, 5.6 to 10.2 |
| Both sides prefetch the set numbers of a record. Core-seconds of their two loops in `BenchmarkCopy`. | 0.77 | About 0.45 |
| The FIB replica and the mirror load in parallel. Eight alternating kills each. | 0.56 to 0.68 s | 0.50 to 0.62 s |
| `CopyInstalled` clears its array in steps. The allocation started a collection, which stopped all goroutines until one `clear` had faulted in every page. | UPDATE to FIB at that moment: 33 to 117 ms in 12 restarts | At most 37 ms in the 4 restarts without a backoff |
| A process returns its garbage 0.5 s after a bulk change of its FIB. Peak memory with `--partial-feeds 56`. | 827 and 840 MiB | 764 MiB |

**A fault that the trace found.** `bench churn` once saw `nonstop_routing_ready` 82 ms after it had killed the standby. The feed
noticed the end of its stream only after its batch interval, and the replacement had started by then.

### What failed

| Idea | Result |
| --- | --- |
| A `SCHED_IDLE` loop on each CPU, so that no wakeup meets a halted one | 43 to 76 ms in eight kills. No gain. |
| Respawning the dead processor 60 ms later, so that its start does not compete | Medians of 50 against 52 ms, and 48 against 40 ms, in 24 and 16 alternating kills |
| A time slice of 0.3 ms for the processors | 25.6 against 26.7 ms, in six alternating kills each |
| A time slice of 20 ms, and nice 19, for a loading standby | No visible effect on the latency, which the backoff dominated |
| The parallel mirror under a timer slack of 1 ms | No gain until [that slack](parity-with-release-0.3.0.md) was removed |

### Result

`switchover --kills 6` on 16 CPUs of the same busy guest, in three alternating pairs. `5aad6d0` also has the
[other changes of that time](parity-with-release-0.3.0.md), such as the shorter timer slack.

| | `9ddc963` | `5aad6d0` |
| --- | --- | --- |
| Worst recovery of each run | 73, 79 and 49 ms | 57, 43 and 42 ms |
| Median recovery | 53, 42 and 35 ms | 46, 35 and 34 ms |
| Kills above 50 ms, of 18 | 6 | 1 |
| Standby ready | 2.6 to 3.8 s | 1.8 to 2.4 s |
| Core-seconds for a crash | 12.3 to 17.6 | 8.4 to 11.1 |
| Steal time of the whole guest | 127, 54 and 3 s | 102, 10 and 7 s |

### What remains

- A takeover exports about 10 MB, because each of 60 neighbors gets the outage's withdrawals and up to 100 ms of unsent
  changes. That last step takes 6 ms, and 20 to 40 ms when the host withholds more than one CPU.
- A copy keeps all cores busy, so the publisher's timer is late and the [pacer](burst-pacing.md) lengthens the pass interval for
  several seconds. That sets the p99 during a synchronization, at 60 to 90 ms. Without a backoff, the slowest changes took about 30 ms.
  Exempting a copy from the backoff was not tried, because a standby on a saturated machine may depend on it.
