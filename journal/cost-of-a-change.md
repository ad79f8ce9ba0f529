# The cost of a route change

**Problem.** At 20,000 changes/s from 60 neighbors with 1M prefixes each, a router took 1.2 cores, against a target of 0.3. That
decides how many routers fit on a machine. A model did this work. **The target is missed:** the router now takes 0.78.
[Later work](cost-at-low-rates.md) concerns lower rates, and has a newer roofline.

Unless stated, figures are single runs of `nsfr bench churn --flows 0` on 8 CPUs of a busy machine, where one build varies by 15%.
CPU time is from each thread's `schedstat`, and shares are from `perf`.

## Where it went

At `4df8fa8`, the cards took 0.43 cores, the active processor 0.54 and the standby 0.15, with 18,000 context switches a second.
The standby imports and selects the same changes, so 0.15 is about what the routes themselves cost a processor. The rest is paid for each
connection in each tick of the cards' input delay: about 41 µs on the card, 43 on the processor and 20 in Go's scheduler.

## What each change gained

| Change | Cores before | After |
| --- | --- | --- |
| No allocation in a read or write of the relay (26245324), one selection pass for each tick, and a tick of 10 ms instead of 8 (08b876d3). Measured together, at 250,000 prefixes. | 1.26 | 1.18 |
| The processors' monitor threads keep a timer slack of 1 ms (055d0476). Switched back and forth in one run. | 1.04 to 1.07 | 0.96 to 1.01 |
| The active processor runs on two threads while its load is light (1721ac2d). Three gave 0.87 to 0.91, and one 0.79 to 0.81. | 0.96 to 1.01 | 0.74 to 0.80 |
| One timerfd for all of a card's connections (d7aa2158) | The cards switch 3,900 times a second | 2,700 |
| All, on an otherwise idle guest, at `75f44c23` | 1.31 | 0.78 |

The longer tick raised the p99 latency from 14.8 to 18.2 ms. A change needs 4.6 ms after its tick, so the limit of 20 ms allows no longer one.

I had expected allocation to matter most. It was the runtime's habit of waking another thread for each goroutine that a socket makes
runnable, on a core with cold caches. The processor measures its own CPU time to narrow and widen, and a standby never narrows, so no takeover starts on two threads.

## The roofline

| Part | Cores |
| --- | --- |
| 6,000 reads and writes a second on the cards, and as many reads on the processor, mostly in the kernel | 0.24 |
| Import, selection and export bookkeeping, on both processors | 0.27 |
| Eight FIBs, their streams and acknowledgements | 0.14 |
| Output to 60 neighbors | 0.05 |
| Scheduling, BFD and heartbeats | 0.08 |

The shares are rounded from a profile. With a standby that selects, and eight cards that each apply every change, I estimate a floor of 0.5.
Reaching 0.3 needs fewer copies of the work, or a longer latency.

| Option | Why not |
| --- | --- |
| One input stream for each card | Estimated at 0.10 to 0.12 cores. One blocked session would then need flow control inside the stream, and a router that gets a burst from one reflector gains nothing. |
| Lazy acknowledgements of FIB batches | About 0.04. Not tried. |
| Skipping a FIB batch's lookups of stale deadlines while none runs | About 0.02. Not tried. |
| Huge pages for the FIB | Tried. Applying a burst took about 20% less time, but clearing one page stalled a card for 20 ms. |

The idle router is unchanged at 0.06 to 0.075 cores (target 0.035): BFD takes 0.022 to 0.031, the cards' heartbeats 0.015 to 0.018 and the
processors 0.02, part of which answers the lab's polls.

One run at 1M changes/s, with the experiment of [the cold start](cold-start.md), sustained 997,000 on 5.0 cores. Its p99 latency was 181 ms, or 1.0 s
while a standby synchronized, and its memory peaked at 2,210 MiB.

## A FIB update

`BenchmarkLayout` takes 105 and 129 ns for an update, against 76 and 97 in release 0.5.0, and 572 and 710 ns against 412 and 511 for an addition and
a removal. Each entry has since got an annotation, which costs an update one more cache line and is copied with its node. Huge pages
did not help (115 and 117 ns). The regression remains.

## Graceful restart

These are core-seconds in profiles of one recovery without probes.

| Change | Before | After |
| --- | --- | --- |
| Stale marks are cleared by words (fe2e3ff4) | 1.82 | 0.39 |
| A resent attribute set is compared with that of the stale path before it is hashed (the same) | 1.65 | 1.17 |
| The export finds a prefix's message by an index (the same) | 0.71 | About 0 |
| The sweep of a dense table uses a bit set (the same) | 0.34 | About 0 |
| Repeated withdrawals are sorted after filtering (the same) | 0.89 | 0.63 |
| A resent path keeps its class (5af6ffd7) | 0.4 in a first recovery, and 2.9 in a second | Not profiled |

At first I profiled only first recoveries, whose standby had applied the policy itself. A later standby has loaded a copy, and
ran the policy for every set. My comparison also allocated 2 kB for each batch, until a test counted allocations.

On an otherwise idle guest, three kills with probes took 2.12, 2.23 and 2.91 s, against 2.52, 2.74 and 3.17 s before. The target of 1.5 s allows 12
core-seconds, and they took 15 to 20. Of the 13 in a profile, the import has 5.7 (1.0 to compress each set before the comparison, 0.7 to find
the prefixes and 0.6 to decode), the export 2.3, the cards 2.0 and the garbage collector 1.3. Why a third kill is slower than a first, in both builds, was not traced.

## A commit that moves all best paths

It keeps all 8 cores busy: 8.8 core-seconds, of which the active processor had 3.2, the standby 2.5 and the cards 3.1. The standby now reselects on one
core in eight (08b876d3), but it still finishes at about the same time, so this saved little: 1.69 s against 1.79 s, in single runs on a host that withheld
CPU time. The target of 1 s needs at most 8 core-seconds without any waiting, which only a standby that defers its reselection would leave.
