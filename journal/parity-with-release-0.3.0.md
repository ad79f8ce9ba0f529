# Where release 0.4.0 was slower than 0.3.0

**Problem.** Graceful restart took 12% longer than in release 0.3.0, a link failure 60% longer to rewrite the FIB, and the p99
of churn was 14 to 59 ms instead of 8 to 15. [An earlier profile](nonstop-performance.md) explained a third of the first gap.

We recorded the router's 8 CPUs with `perf record -C`, idle samples included, and compared both builds by function and in
steps of 20 ms. The idle samples showed more than the functions did.

## What each change gained

*Quiet* figures are three alternating runs on a guest that ran nothing else. *Profile* figures are single runs on a busy guest,
on which unchanged functions differed by 10%.

| Change | Before | After | Basis |
| --- | --- | --- | --- |
| A processor with its own cores has a timer slack of 50 µs instead of 1 ms. | Recovery 1.95 to 2.09 s, of which 0.18 to 0.22 after End-of-RIB. FIB rewritten in 0.85 to 0.90 s. | 1.75 to 2.09 s (median 1.82), 0.13 to 0.18, and 0.71 to 0.83 s | Quiet |
| Sessions connect while the processor builds its FIB replica. | Established after 0.24 to 0.28 s in 0.3.0, which has the same wait | 0.13 to 0.16 s | Quiet |
| The superseded messages of a batch are found once for all sessions. | 0.39 core-seconds in the chunks themselves | 0.23 | Profile |
| A batch's advertised prefixes are recorded at its end. | 0.6 core-seconds in a recovery, 0.5 in a link failure | Not timed alone | Profile |
| The checkpoint's path counts size the columns. | About 0.4 core-seconds in hash tables that then became arrays | Not timed alone | Profile |
| A standby runs a long pass on one core in eight, unless something waits for it. | The standby used 2.7 core-seconds beside the active processor's 3.3. | Not timed alone | Profile |
| Stale deadlines are checked once for each FIB batch, and relayed output is not copied onto itself. | | Not timed alone | |
| Only two late publications in a row start to delay the FIB. | One second of churn had a median of 55 ms, and the run a p99 of 59. | Not timed alone: a quiet guest had no late publication | Profile |

**The timer slack** was [chosen for fleets](fleet-density.md), to silence the runtime's monitor thread. But an idle Go thread also
sleeps 3 µs before it steals a goroutine that another has just woken, and no further thread starts meanwhile. With the slack,
each handoff of a lock took up to 1 ms, and a full selection used 2.3 of 8 cores in both releases. The shorter slack costs about
0.1 cores under churn, so routers that share a machine keep the long one.

**The backoff** halved in 8 s and grew by half with each late publication. Lateness in 2% of them therefore drove it to its maximum.

The quiet runs used builds that skip the table dumps and the checker. In them release 0.3.0 recovered in 1.91 to 2.03 s.

## The result

`819e435` and release 0.3.0 alternated three times, with the unchanged benchmarks. The host withheld 532, 11 and 1 CPU-seconds
from the first and 159, 83 and 1 from the second, so only the third pair ran undisturbed.

| Measure | `819e435` | Release 0.3.0 |
| --- | --- | --- |
| Graceful restart, median of 3 kills | 4.51, 2.18 and 2.18 s | 2.01, 2.43 and 1.72 s |
| Its best kill | 3.61, 1.96 and 1.75 s | 1.86, 1.84 and 1.62 s |
| Its core-seconds, median | 20.6, 14.7 and 14.9 | 12.5, 14.7 and 10.7 |
| Its cold start | 6.8, 4.6 and 4.0 s | 4.5, 4.3 and 3.7 s |
| Link failure: FIB rewritten | 1.27, 0.84 and 0.74 s | 0.65, 0.65 and 0.64 s |
| The same without nonstop routing | 1.02, 0.73 and 0.70 s | |
| Link failure: core-seconds, standby included | 8.9, 6.6 and 6.6 | 4.0, 4.3 and 4.3 |
| Churn, p99 | 15.9, 14.3 and 13.7 ms | 8.5, 13.0 and 7.9 ms |
| Churn, core-seconds with polling | 21.2, 20.3 and 18.0 | 23.8, 25.7 and 21.4 |
| Cold start of `churn`, and its last UPDATE | 5.0, 6.2 and 4.5 s; 3.9, 4.9 and 3.4 s | 4.2, 4.4 and 4.2 s |
| Slow neighbors: after the last End-of-RIB | 0.37, 0.34 and 0.34 s | 0.21, 0.24 and 0.19 s |
| Slow neighbors: repair | 0.64, 0.63 and 0.58 s | 0.66, 0.68 and 0.64 s |

The gaps are smaller, but parity is not shown. The gain of graceful restart without dumps did not repeat here, and we do not know why.
The first `switchover` of `819e435`, on the stalled host, exited with status 1. Its verdicts were not kept, so the cause is unknown.

A later profile with slow neighbors showed a compaction of 0.1 s between the full selection and End-of-RIB. It now waits 0.3 s. In one
run each on a busy guest, the cards converged 0.17 s after the last End-of-RIB instead of 0.38, and the neighbors 0.40 s instead of 0.50.
The rest falls where each session releases its held withdrawals, and was not examined further.

## The latency of churn is traded for CPU time

Cards gather the input of a burst for 8 ms, which release 0.3.0 did only on a busy machine. Quiet, with 5 s of churn:

| Input delay | Pass interval | Median | p99 | Cores |
| --- | --- | --- | --- | --- |
| 8 ms (kept) | 4 ms | 8.1 to 10 ms | 14.2 to 23.8 ms | 1.08 to 1.65 |
| 8 ms, with the slack of 1 ms | 4 ms | 8.0 to 8.4 ms | 14.4 to 14.7 ms | 0.92 to 1.03 |
| 4 ms | 4 ms | 5.9 to 6.1 ms | 11.1 to 12.6 ms | 1.26 to 1.49 |
| 4 ms | 2 ms | 5.1 to 5.3 ms | 8.9 to 10.1 ms | 1.34 to 1.47 |
| None | 4 ms | 5.2 to 5.3 ms | 8.1 to 8.4 ms | 1.68 to 1.93 |
| Release 0.3.0, without a standby's tables | 4 ms | 4.7 to 5.1 ms | 7.9 to 8.5 ms | |

The host withheld 16 CPU-seconds during the run with the first row's worst figures. Only no delay matches the old latency, and
it uses more CPU time than the old release. The targets are a p99 of 20 ms and two thirds of the old CPU time, so the delay stays.

## A cold start

`cold_start_seconds` waits for a ready standby, which in release 0.3.0 held no tables. In one profile the active processor had
finished after 4.2 s of 6.8, and the copy had begun only in its last 0.6 s. A later start of the copy would thus lengthen the figure.
`cold_start_export_seconds` now shows the routing alone.

## Wrong guesses and rejected options

- **A plain loop for the advertised sets.** We blamed mispredicted branches. Without them the step took 0.75 core-seconds
  instead of 0.6: each chunk misses the cache on a session's whole set, and the loop also dirtied every line.
- **The standby's background pass at first changed nothing.** Dropping the failed session had queued a barrier, which counts as a waiter.
- **Splicing unprotected input** could save about 0.4 core-seconds. It needs a second relay path, and was not built.
- **Publishing less often during a long pass** would finish the FIB sooner only by telling the neighbors later. It was not built.
- **A long slack for the monitor thread alone** needs `CAP_SYS_NICE` and a guess at that thread's ID. It was not built.

## Later runs

`e67a6c3` and release 0.3.0, three alternating runs: graceful restart took 1.83 to 2.41 s against 1.61 to 2.39, and 12.4 to 15.2 core-seconds against 9.8 to 14.5.
The worst of its 20 kills with nonstop routing took 47, 32 and 31 ms, with medians of 24, 24 and 21. Those of `696d71c` took 29, 26 and 39 ms, with medians of 23, 24 and 28.
A crash cost them 5.2 to 8.6 core-seconds. [The manual](../docs/performance.md) has the runs of `c7d9481`. On 2 cores of a stalled host, before the changes above, graceful
restart took 10.6, 12.4, 8.1 and 7.6 s, against 11.6, 9.9 and 7.0.
