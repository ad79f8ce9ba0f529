# Where the time of a recovery goes

The first table is of the main job at full size, at `a7cc41c`: `nsfr bench switchover --seed 4107`, with 60 neighbors of 1M prefixes each and 20,000 changes/s. The router had 8 of
the 32 virtual CPUs of an otherwise idle guest, and the emulators the others. There were five kills with nonstop routing, and two without. Every exercised
promise held. The job is one router, so the "machines" are its 60 neighbors for the phases, and its 8 cores for the shares.

## The table at `b4a375a3`

The times with nonstop routing are from 21 kills on a quiet guest (`--seed 5203`). Their shares are from six kills, and the right column from two, on a guest with other work. The shares of
graceful restart precede `e1fed9db`. These runs stopped before the checker. The method and the limits are those below.

| | Nonstop routing | Graceful restart alone |
| --- | --- | --- |
| **Recovery** | **21 to 50 ms, median 32** | **2.16 and 2.22 s** |
| The limit, and the factor over it | 3 ms; 7 to 17 | 0.55 s; 4 |
| The successor has won the epoch | 3 to 5 ms | 19 and 22 ms |
| It has read the cards' last batches | 8 to 11 ms | 34 and 35 ms |
| Sessions are back: half, 90%, last | All at once, at 13 to 23 ms | 0.09 to 0.10, 0.12 to 0.13, 0.13 to 0.14 s |
| The 8 FIBs are right | 21 to 35 ms | 1.89 and 2.22 s |
| Neighbors have recovered: half | 19 to 42 ms | 2.06 and 2.12 s |
| 90% | 20 to 49 ms | 2.13 and 2.14 s |
| The last | 21 to 50 ms | 2.16 and 2.22 s |
| The long tail | At most 5 ms, typically 1 | Under 0.1 s |
| *The router's cores, until the last* | | |
| Computing: processors, cards | 24%, 17% | 62%, 7% |
| Sending and receiving TCP | 10% | 13% |
| Probes and BFD, in the kernel | 4% | 4% |
| Page faults | 4% | 3% |
| Freeing the dead processor's memory | 11% | under 1% |
| On disk | under 1% | under 1% |
| Futexes and epoll | 3% | 2% |
| Waiting (idle), for the previous step | 25% | 8% |
| *Why the last were last* | The last six were on 4 or 5 cards, which relay with one thread. [Slow kills](takeover-chain.md#why-slow-kills-were-slow) have other causes. | Their own tables were still arriving. |

## The first table

| | Nonstop routing | Graceful restart alone |
| --- | --- | --- |
| **Recovery** | **33 to 49 ms** | **2.77 and 2.90 s** |
| The limit | 3 ms | 0.55 s |
| Over the limit | 11 to 16 times | 5 times |
| *Phases, from the signal* | | |
| The successor has won the epoch | 3.9 to 7.0 ms | 11 and 13 ms |
| It has read the cards' last batches | 10 to 17 ms | 22 and 24 ms |
| Sessions are back: half, 90%, last | All at once, at 19 to 30 ms | 0.11, 0.13 to 0.15, 0.14 to 0.15 s |
| Neighbors have our End-of-RIB: half, 90%, last | | 2.05 to 2.15, 2.09 to 2.26, 2.10 to 2.27 s |
| The 8 FIBs are right | 24 to 33 ms | 2.77 and 2.90 s |
| Neighbors have recovered: half | 31 to 41 ms | 2.56 and 2.71 s |
| 90% | 32 to 48 ms | 2.72 and 2.76 s |
| The last | 33 to 49 ms | 2.74 and 2.88 s |
| The long tail, from 90% to the last | 0.1 to 0.9 ms | 24 and 114 ms |
| *The router's cores, until 90%* | | |
| Computing: processors, cards | 24%, 16% | 71%, 5% |
| Sending and receiving TCP | 9% | 10% |
| Probes and BFD, in the kernel | 4% | 4% |
| Page faults | 3% | 3% |
| Freeing the dead processor's memory | 8% | under 1% |
| On disk | under 1%, in the election | under 1% |
| Futexes and epoll | 3% | 1% |
| Waiting (idle) | 30% | 5% |
| *Why the last were last* | They share cards, which relay with one thread: the last six were on 2 to 4 cards in each kill. No card was slow in all five. | Their own tables were still being imported. Four of the last six were the same neighbors in both kills. |

One route change during the burst typically reaches all 8 FIBs in 8.2 to 8.5 ms, and the slowest 1% take over 14.4 to 15.5 ms
(`bench churn`, three runs of `abfad01` on another guest). The target for that percentile is 20 ms.

## Method

- The neighbors' times are the benchmark's `neighbor_*` figures, which each neighbor notes itself. The epoch, the read-back, the continued sessions and the FIBs
  are from the router's own timeline.
- The shares are from `perf record -e cpu-clock -F 4000 -g` on the router's CPUs, cut at the tracepoint of the SIGKILL and summed over the kills. A sample counts
  for the kernel subsystem on its stack, and otherwise as computing, which thus includes Go's scheduler and collector. Idle is the time without a sample of a process.
  Sampling costs little: nine kills without it took 28 to 56 ms.
- The limits are estimates, from unit costs that were measured earlier on a guest of this kind: a cache miss 17 ns when overlapped, a TCP hop 0.37 ms for each MB,
  a round trip 114 µs and an fdatasync 0.17 ms.
  - Nonstop routing needs the exit notice, one fdatasync and four round trips in sequence. Then come 1,500 changed prefixes times 60 paths of misses (1.5 core-ms),
    and 10 MB of UPDATEs over two hops (7 core-ms), on 8 cores.
  - Graceful restart moves 60M paths over three hops (0.40 core-s each), indexes them (2.2) and selects (0.6): about 4 core-s, on 8 cores.

## What follows

Neither mode has a long tail, so moving or repeating work would gain nothing.

**Nonstop routing is a chain of steps, and each costs too much.** The cores are 30% idle because the election, the read-back, the continuation and the export each
wait for the one before. But even perfect overlap would leave about 0.2 core-s, or 25 ms on 8 cores. To reach 15 ms, work must leave the takeover: the standby can
build its sessions beforehand, the cards can send their last batches with the vote, and a card can copy one export to its neighbors. [The next attempt](takeover-chain.md) shortened the chain, and found the CPU to be the limit.

**Graceful restart is busy.** The processors compute for 16 core-s, against 2.8 for indexing and selecting. Comparing a resent route with its retained path before
interning it and running the policy [has since saved about a seventh](cost-of-a-change.md#graceful-restart).

[The takeover's chain](takeover-chain.md) has the phases after that work, and [the cost of a change](cost-of-a-change.md) the steady state.

## A route change

`nsfr bench churn --flows 0` at full size, with 20,000 changes/s. The latencies and the CPU time are from three runs. The shares are from a profile of `e1713764`, whose cost at this rate is the same.

| | Result | The limit |
| --- | --- | --- |
| From the UPDATE to all 8 FIBs: the median, and the slowest 1% | 12.5 ms, and 15.8 to 17.5 ms | 10 ms for the tick, and about 2 ms of work |
| The slowest 1% while a standby starts | 24.6 to 25.4 ms | The same |
| Cores, without the idle cost | 0.72 to 0.88 | About 0.57 with this tick |
| *The router's 8 cores* | | |
| Computing routes: import, selection, FIBs and export, on both processors and the cards | 5% | |
| Sending and receiving | 4% | |
| Wakeups and Go's scheduler | 2% | |
| BFD, beats and heartbeats | 1% | |
| On disk | 0 | |
| Waiting for the next tick | 88% | |
| *Why the slowest were slowest* | They arrived just after a tick. While a standby starts, they also met a garbage collection on busy CPUs. | |

The median is above half a tick because the benchmark sends each change 7 ms after the previous one has arrived. [The cost at low rates](cost-at-low-rates.md) has the floors.
