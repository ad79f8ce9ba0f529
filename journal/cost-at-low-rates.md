# The cost of a router at low rates, and when it is idle

**Problem.** 120 routers on 32 cores leave 0.27 cores for each, with its emulated neighbors. One router took 0.41 cores at 200 changes/s and 0.69 at 2,000,
most of what 20,000 take. A model did this work, which follows [the cost of a change](cost-of-a-change.md). **The targets of 0.035 and 0.3 cores are still missed.**

Figures are for 60 neighbors with 1M prefixes each and no probes, and include the idle cost. CPU time and context switches are from each thread's `schedstat`
over 4 s, and shares from `perf`.

## Before and after

`6a666873` and `fde1ec05` ran alternately, three times each, on a guest that ran nothing but a second such router.

| Changes/s | Cores before | After | Context switches a second, before | After |
| --- | --- | --- | --- | --- |
| 0 | 0.087 to 0.104 | 0.068 to 0.076 | 1,020 to 1,180 | 1,060 to 1,190 |
| 200 | 0.39 to 0.42 | 0.27 to 0.37 | 4,600 to 4,900 | 4,300 to 4,600 |
| 2,000 | 0.61 to 0.90 | 0.48 to 0.55 | 8,900 to 9,400 | 5,400 |
| 5,000 | 0.66 to 1.09 | 0.62 to 0.69 | 9,000 to 10,000 | 5,600 to 5,800 |
| 20,000 | 0.98 to 1.25 | 1.00 to 1.12 | 5,200 to 6,200 | 4,800 to 6,200 |

**No change concerns the idle router, so its row shows the noise: about 25%.** The host withheld about twice as much CPU time from the earlier build. Only the
context switches and the standby's share below are clear of that noise.

## What each change gains

| Change | Measure | Before | After |
| --- | --- | --- | --- |
| A card with 80 reads a second delays all of its connections until the tick (ca2740f9) | The cards' context switches a second at 2,000 changes/s | 4,500 to 4,750 | 2,450 to 2,570 |
| | The active processor's | 3,400 to 3,660 | 2,070 to 2,160 |
| | Median latency at that rate, one run each | 5.7 ms | 12.5 ms |
| Less than 16 KiB waits up to 200 ms for the standby (6fad66de) | The standby's cores at 200 changes/s | 0.038 to 0.044 | 0.016 to 0.020 |
| | At 2,000 | 0.059 to 0.074 | 0.039 to 0.042 |
| | At 5,000 | 0.072 to 0.099 | 0.074 to 0.079 |
| On a shared machine, a sustained burst is exported every 250 ms instead of 100 (4e1f01c9). Measured together with the two above, in a backbone of 10 routers with 200,000 prefixes, one run each. | An edge router's cores while 20,000 changes/s enter at another | 0.215 | 0.142 |
| | Its context switches a second | 2,610 | 1,810 |
| | Cores of all routers and emulators | 3.87 | 2.91 |
| No allocation for the FIB stream's frames and the logged input (404790f5, d290a6b5) | Cores at 20,000 changes/s | | No measurable gain. The profile promised 0.02. |

At 2,000 changes/s, a connection had to have four reads within 40 ms of each other to be delayed, and half of the reads were not. Each woke a card and the processor, so
passes followed every 4 ms instead of every 10. The price of the fix is the median latency, which is now that of a burst.

In a backbone, an edge router gets a burst in one piece for each export of its reflectors, and passes it to 58 neighbors. Nearly all of its cost is paid for each such round.
A longer export interval enlarges what a takeover must send, so a router with a machine of its own keeps 100 ms.

## Latency while a standby starts

The p99 was 69 to 91 ms in those runs, against a target of 20. Execution traces of the active processor showed three causes.

| Cause | Remedy |
| --- | --- |
| The copy of the installed entries put 48 MB on a heap whose goal is 20 MB away. Every goroutine that allocated, so every import, waited for that collection: 30 to 45 ms on a busy machine. | The copy is mapped outside the heap (7849aaa1). A test counts its heap bytes. |
| Two late publications raised the pass interval, which then took 2 s to fall. Changes took 30 to 60 ms all that time. | On a machine of its own, a router delays the FIB only after 3 s of late publications (a8a3d3b6). |
| The copies fill all 8 CPUs. The active processor collects every 120 ms meanwhile, and stopping its threads takes 3 to 11 ms, since some are waiting for a CPU. | None. No allocation site has over a quarter of the bytes. A standby on its own machine takes most of that load away. |

With both remedies, three runs had a p99 of **24.6, 25.3 and 25.4 ms**, against 37 to 54 ms in four earlier runs on that guest. So the target is still missed. The first remedy alone had one run,
under the tracer, with changes of up to 84 ms. The later build also has other work on the copy. Without a starting standby, the p99 was 15.8, 15.8 and 17.5 ms.

**Wrong guess.** I first blamed the kernel's scheduler, and gave the cards and the active processor a time slice of 0.5 ms (fde1ec05, removed in 63765293). The p99 was 37 and 54 ms
with it and 42 and 45 ms without, on one guest, and 26, 60 and 88 ms against 69 to 91 ms on another. On top of both remedies it gave 25, 55 and 64 ms, against 25 ms without.

## The roofline

A wakeup of a card costs about 80 µs on these guests, whatever it does: the interrupt, the exit from the idle state and cold caches.

| Idle router | Cores | Floor | Why it stays |
| --- | --- | --- | --- |
| BFD: 182 wakeups, 1,370 packets each way | 0.021 to 0.030 | 0.02 | It has one wakeup for each card and interval, and two system calls for each session. |
| Beats, 83 a second | 0.008 to 0.014 | 0.008 | They bound the recovery from a silent failure. A longer `bgp.silence_timeout` lowers them in proportion. |
| Heartbeats and timers on the cards | 0.014 to 0.026 | 0.004 | A round wakes each card several times, and each Go timer also wakes the monitor thread twice. |
| The processors' heartbeats and timers, and the supervisor | about 0.015 | 0.003 | The same |
| Answering the lab's polls | about 0.008 | 0 | Only in the lab |

The floors add up to the target, so it needs every row at its floor.

| At 20,000 changes/s, without the idle cost | Cores | Floor with a 10 ms tick |
| --- | --- | --- |
| The cards read 6,000 times a second from neighbors | 0.10 | 0.06 |
| They write as often to the processor, which reads as often | 0.11 | 0.015 with one stream for each card |
| Import, selection and the own FIB | 0.17 | 0.12 |
| 800 FIB messages a second, and their acknowledgements | 0.08 | 0.04 |
| Eight FIBs | 0.06 | 0.05 |
| Export | 0.09 | 0.06 |
| The standby and its feed | 0.16 | 0.12 |
| Wakeups, the Go scheduler and its monitor thread | 0.17 | 0.10 |
| Sum | 0.94 | 0.57 |

The floors are estimates. The rows that remain without any message or wakeup between the router's processes add up to 0.41, so **0.3 needs a standby that does not select,
and a tick that the latency target forbids.**

## Designs that were not built

| Option | Why not |
| --- | --- |
| Unix sockets between local processes | Each read reports free space to the writer's epoll: 100 events for 100 messages, against none with TCP. Go registers every socket for that event, so each message would wake both ends. |
| Keeping a lightly loaded router on two CPUs, so that no wakeup finds an idle one | I expected a third less. `--router-cores 2` took 0.42 and 0.72 cores at 2,000 and 20,000 changes/s, against 0.45 and 0.75, and its p99 rose from 16 to 38 ms (200,000 prefixes, one run each). |
| Heartbeats inside the BFD wakeup | The fast path may not allocate or lock, so it cannot run the election. It can only repeat a message, which renews no lease. The gain is at most 0.01. |
| The cards' other timers inside the heartbeat's wakeup | About 0.003, and the detection of a card's pauses would depend on the election's mutex. |
| One input stream for each card, read in one pass | About 0.12 at 20,000 changes/s from 60 neighbors, and nothing for an edge router with two reflectors. Resumption, continuation and a card's handover all rest on one connection for each session. It is the largest gain that is left. |
| Acknowledging every third FIB batch | About 0.025. A publication would have to ask for the last one, and TCP would send bare acknowledgements for half of the others. |
| Passes aligned with the ticks when input is sparse | At 200 changes/s, about 63 instead of 80 would reach the cards. |

## The other targets

| Measure | Target | Result | What stands in the way |
| --- | --- | --- | --- |
| Sustained changes | 1M a second | 997,000 of 1,000,000 offered for 10 s, on 6.1 cores, with a backlog of at most 89,000 and the standby keeping up (one run) | Its p99 latency is 332 ms, and memory peaks at 2,481 MiB. |
| A commit that changes every export | 1 s | 0.96 s (one run, under `perf`) | It still selects every prefix again, which is 30% of the active processor's time. Skipping that is safe only for a prefix that no pass has pending. |
| A commit that moves all best paths | 1 s | 1.38 s (the same run) | The active processor takes 3.5 core-seconds, the cards 2.7 and the standby 1.9, and the cores are 22% idle. The floor is thus 1.0 s, or 0.8 s if the standby waited. |
| Memory with full feeds | 2,048 MiB | 1,823 to 2,013 in a burst, and 1,995 in those commits | |
| With 56 partial feeds | 800 MiB | 786 in a burst, 812 and 837 after two kills, and **881** in the cold start (on two busy CPUs) | See below. |

With partial feeds, each card has 30 MB, of which 18 are the FIB and 6 garbage. Each processor has 160 to 170 MB of tables, 20 of them free blocks, and a heap of 65 MB with 20 of garbage.
In a cold start, each card with a full feed also retains 10 to 30 MB of input for the standby. A lower `GOGC` on the cards would save 30 MB and an earlier trim 30 MB. Both cost CPU time, which limits
a machine first, and together they would not reach the target.
