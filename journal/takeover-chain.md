# Taking work out of a takeover

**Problem.** A recovery from SIGKILL took [28 to 56 ms](where-the-time-goes.md), against a target of 15, and a new standby 1.3 to 1.5 s, against 1 s.
With 500 neighbors they took 0.30 to 0.39 s and 2.4 to 2.9 s, against 0.1 and 2 s.

**Result.** Every target is still missed. With 60 neighbors the recovery is **no faster**, although the sessions are back sooner. With 500, the processor's
CPU time fell by two fifths, and the recovery by about a third in two kills. Tests now count the work of a promotion. A model did this work.

## Measurements

Flags of `nsfr bench switchover`. A quiet guest has 32 vCPUs and no other work. On the busy one, other work used the remaining CPUs, and at times the router's.
No session reconnected in any of these runs.

| Flags | Guest, commit | Recovery of each kill, ms | New standby, s |
| --- | --- | --- | --- |
| None | Quiet, `4df8fa8` (before) | 36, 30, 38, 43 | 1.32 to 1.43 |
| None | The same, `80dc56bd` | 36, 27, 45, 44, 34, 44, 28, 36, 36, 44, 40, 31 | 1.15 to 1.38 |
| `--prefixes 2000000` | The same | 33, 26 | 2.4 |
| `--no-graceful-restart-neighbors 30` | Quiet, `09cb8777` with timestamps | 32, 31, 25 | 1.25 to 1.33 |
| None | Busy, `4df8fa8` | 32, 46, 37 | 1.07 to 1.24 |
| None | Busy, `d9ed2d9f` with timestamps | 29, 53, 30, 31, 31, 34, 39, 36, 39, 28 | 0.90 to 1.08 |
| None | Busy, `4cb51b71` with timestamps | 27, 33, 35, 33. During builds on the same CPUs: 73, 72, 50, 79, 109, 260, 256, 99 | 0.89 to 1.70 |
| `--slow-neighbors` | Busy, `80dc56bd` | 47, 49 | 1.06, 1.13 |
| `--router-cores 2` | Quiet, just before `1c6c9825`, with timestamps | About 110, in the one timeline that was kept | |
| `--neighbors 500 --partial-feeds 496 --policy carrier` | Busy, `4df8fa8`, under `perf` | 390, 304 | 2.4 to 2.9 |
| | Busy, `4feca5e5`, under `perf` | 188, 296 | 2.1 to 3.0 |
| | Quiet, `09cb8777` with timestamps | 187, 273, 281, 207 | 2.5 to 2.8 |
| The same with 1,000 and 996 | Busy, `67303d2f`, 7 CPUs shared with the emulators and other tests | 1,534, and 2,827 under `perf` at 4,000 changes/s | 11 and 13 |

The run of 12 kills held every promise and lost no probe. The other runs without flags, and those with 2M prefixes or 1,000 neighbors, were stopped before the checker.
The last row mostly measures a lack of CPUs. Its profile showed no step of the router that grows with the square of the neighbors, but **the load does**:
each neighbor changes four markers, which all others receive. The exports were 10 MB, 100 to 170 MB, and 690 MB.

## What each change gained

One kill varies by more than any of these changes gains, so the figures are the CPU time or the duration of one step. They come from `perf`, cut at the signal,
and from timestamps at the ends of about 50 functions. Some changes were only measured together.

| Change | Step | Before | After |
| --- | --- | --- | --- |
| `e3883b70` The directory and the checkpoint are binary | Decoding the checkpoint, 60 neighbors | 1.2 ms | 0.3 ms |
| `a5e8c373` The layout keeps each neighbor's settings hash, and an index by address | Hashing, 60 neighbors. The search was quadratic. | 1.6 core-ms | Done by the standby |
| `54041179` Streams share prefaulted buffers, and small sets merge as lists | Export, 500 neighbors, with the next row | 483 core-ms | 282 core-ms |
| `08d45b04` Routes are compared and encoded while the cards install them | Waiting for the cards after the encoding | The whole installation | 0 to 0.5 ms |
| `4feca5e5`, `09d9620c` A binary handshake and summary, one write for the answer and the input, no repeated settings | All work of the cards, 500 neighbors | 841 core-ms | 686 core-ms |
| All of the above | All work of the successor, 500 neighbors | 1,334 core-ms | 765 core-ms |
| `09cb8777` The standby's last pass leaves the cards' input to the promotion | Selections of that input | 2 | 1 |
| `67303d2f` Neighbors at one watermark share the search of the journal | That search, 60 neighbors | Up to 1.3 ms | 0.1 ms |
| | The whole promotion | 1.3 to 5.6 ms | 0.7 to 1.7 ms |
| `e5063be6` Every core encodes a standby's first export | Not measured by itself | | |
| `1c6c9825` The FIB is mirrored during the copy of the paths | Start of that copy, busy guest | 35 ms after the mirror | 30 ms before its end |
| `80dc56bd` The slots of a partial feed are prefetched | `BenchmarkCopyPartialFeeds`, six runs each | 42 to 59 ns a path | 31 to 51 ns |
| `4cb51b71` A card releases its delayed input when it loses the processor | Wait of the outage's first changes for the card's next tick | Up to 10 ms, by design | None. The recovery has not been compared on a quiet guest. |

## Why 60 neighbors gained nothing

Three kills on a quiet guest before `4cb51b71`, in ms from the signal. Two of them had the experiment with `SCHED_IDLE` below.

| Step | Ends at | Limit |
| --- | --- | --- |
| Exit notice and election | 2.9 to 3.6 | An `fdatasync` of 1 to 1.5 ms on each side, which overlap |
| Connections continued, and the tail read | 6.5 to 8.8 | 60 requests and answers on cold sockets, then one more round trip |
| Sessions started | 10.5 to 13 | Serial, and formerly 15 to 30 |
| First selection | 15.8 to 16.7 | CPU |
| Published and encoded | 18.5 to 23 | One goroutine, which competes with the cards |
| Last neighbor | About 30 to 32 | CPU. In one kill the first export ended at 23.5, and markers that a card had delayed needed further rounds. |

We had guessed that the chain of steps was the limit. Only its first 10 ms are. From then on all 8 cores are busy, and the work is spread evenly.
These shares are estimates from the timestamps and from profiles of the busy guest.

| Work after the promotion | Core-ms, about |
| --- | --- |
| Selecting 2,500 prefixes of 60 paths, none of them in a cache | 20 |
| Nine copies of the FIB | 20 |
| Starting the sessions, and their input | 13 |
| Comparing and encoding | 5 |
| Export: the processor's half, and the cards' | 30 and 20 |
| Freeing the dead process | 13 |
| Probes and BFD | 13 |

That is 17 ms on 8 cores, so this design's roofline is about 25 ms. For 15 ms the work would have to fall to a third. With 500 neighbors a kill takes 1.7 to 2.5 core-s,
or over 200 ms. About 2.7 cores of that go to work that continues for as long as the recovery does: probes, BFD and a read and a write for each churned route.

A new standby costs 6 to 7 core-s with the steady load, or 0.8 s on 8 cores. It takes 0.12 s to connect, 0.3 s for the FIB, 0.45 s for the paths, and 0.45 s to select
and to record the exports. Only the last two keep the cores busy.

## What failed

- **Prefaulting the executable.** Faults on file pages were 0.1 of 12 core-ms. The others were on new heap pages and goroutine stacks.
- **Reading the FIB's copy beside its mirroring.** The mirror took 250 ms instead of 220. Insertion into the index is the limit, not the socket.
- **`SCHED_IDLE` for the dead process.** The last neighbor recovered at about 30 and 31 ms with it, and at 32 ms without, which is within the noise.
  A process without a privilege cannot undo it, so a saturated machine would delay the next standby without a bound. It was dropped.
- **Delaying the second pass until the first export is written** was not built. It would shorten the measured time, if the markers are in the first pass,
  and delay the other changes of the outage.

Garbage collection was about 1% of the successor's time, so it is not suspended.

## What is left

In the order of the expected gain:

1. A card copies one export to its neighbors. That removes the processor's half of the export and one TCP hop, most of all for 500 neighbors.
2. The successor sends its requests to continue during the election. A card already holds a request until it has granted the epoch. That is 2 ms, or 10 with 500 neighbors.
3. A card sends its tail with its summary: 1 ms, or 5.

## Tests

`rib/promote_cost_test.go` promotes a standby with 10 and 160 neighbors, and with 2,000 and 32,000 prefixes, in virtual time. It permits one pass, two batches,
one encoding of each changed prefix, one write and 40 allocations for each neighbor, and few allocations for the unchanged prefixes.
The sessions and the cards have no such count, except that `cardlink` tests that equal settings are not sent again.

## A second attempt

A model traced 14 kills with timestamps in 55 functions, and profiled about 25. **Every target is still missed.** It removed three causes of slow kills, and left the typical one as it was.
The runs skipped the table dumps and stopped before the checker. No session reconnected with nonstop routing.

| `nsfr bench switchover` | Before (`e1713764`) | After | Target |
| --- | --- | --- | --- |
| Quiet guest, 21 kills each, alternately, with the changes of `b4a375a3` | 27 to 48 ms, median 35 | 21 to 50 ms, median 32 | 15 |
| The same, an earlier series up to `30a7c1a2` | 23 to 41 ms, median 33 | 18 to 45 ms, median 34 | |
| A new standby, in the first of these | 1.06 to 1.62 s | 1.05 to 1.37 s | 1 |
| Busy guest from here on: 500 neighbors, and a new standby | 174 and 359 ms; 2.9 s | 236 to 266 ms; 2.7 to 3.2 s | 100; 2 |
| 1,000 neighbors, one kill | | 467 ms and 3.9 core-s, twice those of 500; 4.2 s | |
| Slow neighbors | | 46 and 48 ms | 25 |
| SIGSTOP | | 57, 70 and 233 ms. The last had its epoch after 186 ms, for an unknown reason. | 60 |
| Graceful restart alone | 1.87 and 2.04 s | 1.96 to 2.26 s in four kills | 1.5 |

### Why slow kills were slow

| Cause | Evidence | Change |
| --- | --- | --- |
| The host withholds CPU time. | Kills of 91 to 256 ms lacked 136 to 1,032 ms of samples on the 8 CPUs. Those below 50 ms lacked at most 21. | None is possible. |
| The standby is reclaiming prefix IDs. | With 500 neighbors it held its locks for 65 ms, and the takeover began after 74 ms instead of 13. | It gives up when the epoch ends (`e8b47e07`). |
| The hash table of the Loc-RIB's records doubles in the first pass. | 9 ms under a mutex in a kill of 62 ms, and once with 500 neighbors | The standby keeps room for 8,192 records (`30a7c1a2`). |
| The change of GOGC waits for a running collection. | Read in the code, not seen in a trace | It runs in the background (`e1fed9db`). |
| A card's `close` waits in the kernel's page allocator while the dead process frees its memory. | 10 ms with 5 idle cores, once | None |

`e1fed9db` also removes these costs. They were not timed apart, and together they are within the noise.

| Cost | Core-ms before |
| --- | --- |
| Samples of the heap profiler, in code that had not run yet | 3.7 |
| Clearing new export buffers, 500 neighbors on 2 cores | 65 |
| Mispredicted searches of short sets, 500 neighbors | Over 10 |
| Counting all AS numbers for each added neighbor, which was quadratic | 13 for 500, on a new standby |
| Comparing and evaluating the first export on one core | 3.3, which are now parallel |
| The next standby's mirror during a graceful restart. It now waits up to 3 s. | 800. No gain showed. |

### What stands in the way

The fastest traced kill took 21 ms: the election 3.8, the continuation and the tail 3.6, the promotion 2.2, the first pass 2.8, the cards and the encoding 4.5, and the export 4.1.
After the first 10 ms, the dead process and the probes each take a core, and about 100 core-ms remain for the other six. No function has more than 3% of the total.
**None of the three proposals above was built.** Their gains are estimates from these profiles.

| Proposal | Removes | Gain with 60, and 500 neighbors |
| --- | --- | --- |
| A card copies one export | The processor's copy and write and the card's read: 13 core-ms, and 100. The card adds a copy, and each neighbor's record of its prefixes stays. | 1.5 ms, and 15 |
| Requests with the election | Little: the tail waits for the slowest card's vote and summary anyway. | 1.5 ms, and 10 |
| The tail with the summary | One round trip | 0.7 ms, and 5 |
| A resident reserve of heap | 8 to 15 core-ms of page faults, for 14 MB or more | 1 ms |
| No second publication until the first is written | 50 to 140 writes. It delays the outage's later changes, which the benchmark does not time. | 3 ms |

All of them together would leave about 25 ms in the median. With 500 neighbors the kill takes 1.7 core-s, of which the dead process has 0.18 and probes and BFD 0.19.
A new standby takes 7.6 core-s, 2.5 of them for the steady load. Its next step is to start the paths without waiting for the FIB's prefixes, about 0.12 s.
A graceful restart takes 14.4 core-s: 5.7 to import, 2.3 to export, of which 0.65 repeat withdrawals, and 3.0 on the cards.
