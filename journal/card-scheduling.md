# Cards on shared cores: probe cost, delay and idle CPU

This entry describes 0.1.0. [fast-path.md](fast-path.md) replaced its scheduling.

## Problem

- On two cores, forwarding 240 probe flows took 1.23 cores and starved the processor, which runs at nice 15.
- Probes were up to 111 ms late, although none was lost.
- An idle card took 1.3% to 1.5% of a core, which is over 40 cores for a fleet.

All runs were on 32-vCPU EPYC guests, where a wakeup or a timer costs tens of microseconds. Ranges cover three runs
unless stated otherwise.

## The cost of probes

One router on two cores, 60 neighbors, 48,000 probes a second, and a busy loop at nice 15 on each core:

| Variant | Cores of the 8 cards | Context switches a second, each card |
| --- | --- | --- |
| First version | 1.23 to 1.25 | 2,600 |
| `time.Sleep(1 ms)` after a small batch | 1.45 to 1.52 | 3,900 |
| Segmentation offload on the cards | 1.11 to 1.18 | 2,700 |
| `SCHED_BATCH` | 0.95 to 0.99 | 1,100 |
| Offload on cards and prober, and bundles between cards (**chosen**) | 0.84 to 0.88 | 2,100 |
| The same with `SCHED_BATCH` | 0.55 to 0.56 | 1,000 |

Bundles first seemed to gain nothing. The linter then reported that their sender was never called. They were not
measured apart from the prober's offload afterwards.

## Recovery time against probe delay

`nsfr bench switchover --router-cores 2 --prefixes 300000 --flows 240 --kills 2`, four at a time on a machine that ran
nothing else:

| Policy | `GOMAXPROCS` | `GOGC` | Recovery | Longest probe gap |
| --- | --- | --- | --- | --- |
| Normal (**chosen**) | 2 | 25 | 6.3 to 7.9 s | 16 to 23 ms |
| Normal | 2 | 200 | 5.7 to 8.1 s | 17 to 18 ms |
| Normal | 4 | 25 | 8.9 to 10.3 s | 16 to 19 ms |
| `SCHED_BATCH` | 2 | 200 | 3.2 to 3.9 s | 28 to 38 ms |
| `SCHED_BATCH` | 4 | 25 | 3.7 to 4.4 s | 35 to 51 ms |

With `SCHED_BATCH` a woken card waits for the running thread's slice to end, so batches grow exactly when the CPUs
are saturated. It halves the recovery on two cores and saves about 10% on eight. But it doubles the delay of one
router, a probe crosses several, and one run broke the 50 ms of P1. The promise comes first. The variant is one line
in `scheduling.SetProcessTimeSlice` (`attributes.Policy = unix.SCHED_BATCH`).

Commit 898a61c tried to get those batches with a bounded delay: a busy socket slept 0.5 or 1 ms after each wakeup.
With 200,000 prefixes the recovery took 5.6 to 9.9 s, against 3.6 to 9.1 s without it. It was removed.

A time slice of 0.5 ms instead of the default stays. On eight cores the longest gap was 5 to 18 ms with it and 22 to
37 ms without. On two cores there was no difference beyond the noise.

## Late probes

The one long gap whose time was examined (75 ms) came as the lab dumped all eight FIBs. Each dump allocated 9 MB,
which starts a garbage collection in a process with two threads. Dumps and read-back now use a buffer outside the
heap, the JSON dump allocates nothing, and the lab dumps fewer cards at once. These were not measured separately.

The guess that FIB programming delays other cards was not confirmed. Commit 73378c9 paused programming in proportion
to its wait for a CPU. With 16 cards installing 350,000 changes each on two cores, the longest gap was 20 to 44 ms
(median 26) with it and 27 to 44 ms (median 29) without, in eight runs each. It was removed.

Open: a card's stop-the-world pauses reached 20 to 42 ms in three of six runs of the main job. None showed in a
probe gap during those 30 takeovers, where the longest was 20 ms, and 19 ms with the collector off.

## Idle CPU

A third of an idle card's profile was the Go runtime's monitor thread. An ordinary system call wakes it, and it then
polls every 20 µs. Heartbeats made such calls. One run each, side by side, with 7.5 BFD sessions for each card:

| Variant | CPU of a card | Context switches a second |
| --- | --- | --- |
| First version | 1.28% | 329 |
| Raw system calls for heartbeats (`rawconn`, **chosen**) | 0.89% | 183 |
| Timer slack of 1 ms | 0.82% | 189 |
| Both | 0.82% | 163 |

Timer slack would also make every BFD timer late, so it was not taken. `GOMAXPROCS=1` saved 20% in another pair of
runs, but would put forwarding behind FIB programming.
