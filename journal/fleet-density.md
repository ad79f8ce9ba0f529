# What limits the routers on one machine

**Problem.** The design expected memory to decide density. It does not: 48 full-table routers use 26 GiB of 128.
Threads and wake-ups do. [docs/scale.md](../docs/scale.md) has the current figures. All runs here are single runs
on shared virtual machines, unless a count is given.

## Threads

`kernel.pid_max` was 32,768, and a router had 118 threads, so at most 277 fit.

| Process | Before | After | Change |
| --- | --- | --- | --- |
| Card | 7.6 | 4.6 | No signal handler. `signal.Notify` costs three threads, and a card has nothing to do at exit. |
| Supervisor | 15 | 7.3 | Waits on a pidfd in the poller. That alone gave 13.7, because ten concurrent starts had already made the threads. Starts are now serial. |
| Processor | 21 | 11 | The lab lowers `GOMAXPROCS` when more than 16 routers share a machine. |

Shutdown handling later brought `signal.Notify` back to the cards, and the estimate for a router rose to 104 threads, or 41,760 for 400.

| Change | Threads afterwards, with `GOMAXPROCS=1` |
| --- | --- |
| A signal handler in assembly that increments an eventfd, for which the poller waits (94b6a496) | Card 5.0 to 5.5, processor 12.3 to 12.6, supervisor still 11.6 |
| The same handler in the supervisor, which also ends its idle threads 2 s after its start (ec83ef04) | Supervisor 4.2 |

That is 70 to 73 for a router, counted in fleets of 12 and 18, so 400 should need about 29,000. They were not started again.
A signalfd would need no assembly, but it needs the signal blocked on every thread, and the runtime unblocks SIGINT and SIGTERM on each new one.

## Idle CPU

25 routers with 60 sessions each kept 57% of an 8-core machine busy, at 106,000 context switches a second. `perf`
gave 17% of the machine to BFD, 12% to the Go scheduler, 7% to its monitor thread and at least 9% to fabric heartbeats.
The lab's own status polls took 5%. After halving the heartbeats between cards, sending them with raw system calls
and polling less often, such machines were 35 to 50% busy. These changes were not measured separately.

Under a steady burst, Go's monitor threads made a third of all context switches. These trials ran with 10 routers on each machine:

| Change | Effect |
| --- | --- |
| A timer slack of 1 ms for processors and cards (adopted) | From 58 and 53% busy to 49% twice, and from 96,000 and 90,000 switches a second to 73,000 and 69,000. Four machines behaved alike. |
| `GOMAXPROCS=1` for processors | 10% less CPU time. Not adopted, because a recovery needs the cores. |
| Each router pinned to one CPU | 10 to 33% less. Not adopted, for the same reason. |

## The constant cost of 25 routers

One machine of `examples/fleet-400.yaml` was reproduced as 25 routers with 6 probe flows and a config writer, on 8 CPUs of
a 32-vCPU EPYC guest. CPU time and context switches come from each thread's `schedstat`. **The attempt to lower the total
failed:** idle, it was 158, 160 and 187% of a core before, and 157, 178 and 187% with all changes below.

These are medians of three runs before the changes, on a guest that ran nothing else. The idle fleet had 5,000 prefixes,
and the one under a burst 100,000. On a guest whose other cores were busy, the totals were about 300 and 700%.

| Threads | Idle: % of a core | Switches a second | Burst: % of a core | Switches a second |
| --- | --- | --- | --- | --- |
| Cards, fast path | 76 | 10,900 | 85 | 11,300 |
| Cards, other | 20 | 5,200 | 121 | 23,900 |
| Processors | 25 | 5,500 | 192 | 28,500 |
| Probe process | 28 | 1,500 | 32 | 1,600 |
| Lab process and stall monitor | 11 | 2,300 | 93 | 10,300 |

In a profile, a fast path spends 37% on BFD, 24% on forwarding, 10% on heartbeats and 21% on sleeping and waking. Four fifths
of it are in the kernel. Two thirds of the probe process are the neighbors' BFD, and not probes. An idle card's other threads
do little but heartbeats. So BFD is about 35% of the idle total, heartbeats 25% and the 6 flows 20%.

**The floor.** 200 BFD timers, 5,400 hops of probes, two threads for each process's heartbeats, and the lab's timers need
about 12,700 wakeups a second, which is half of those measured. Most of the others are heartbeats that arrive one by one, and
the threads that Go wakes for them. 69,000 BFD packets a second take 0.4 cores at the probe process's batched cost of 5.6 µs.

Each change was applied to the old code without others to the same threads, for three runs. Speed drifted by up to 20%
between runs, so CPU time is given relative to the processors' heartbeat threads, whose code did not change.

| Change | Effect by itself |
| --- | --- |
| One BFD engine for 200 emulated links, instead of one for each router | Probe process: from 1,450 to 1,580 switches a second to 1,300 to 1,360. Relative CPU time 7.6 to 7.8, from 7.3 to 8.1. |
| Probe sockets polled every 20 ms instead of 5, if their buffers allow it | 1,450 switches, and 7.7 to 7.9 |
| Both, with all other changes | 920 to 1,010 switches, and 6.8 to 6.9. Under a burst, 27 to 30% of a core instead of 32 to 35%. |
| Status monitors that a fault wakes, and that do not poll for one | Lab process: from 1,720 to 1,940 switches to 1,540 to 1,840, which is within the noise |
| One call of the YAML library for all scalars | Not visible in the lab's total. `nsfr lab generate --routers 400` takes 8.8 to 9.4 s of user time instead of 11.6 to 13.7. That version left map keys unsorted. The fix adds a call for each map, and was not timed. |
| **Removed:** heartbeats encoded without reflection (commit 81caeae) | A card's other threads: 4.9 to 5.2, from 5.4 to 5.7. That is 1% of the total, for a second list of the fields. |
| **Removed:** raw system calls for the speakers' writes (commit 2c52d35) | None. Under a burst the lab process took 93 to 97% of a core, against 92 to 104%. |

[bfd-engine.md](bfd-engine.md) has the trials with BFD. The following settings were switched back and forth on a running
fleet. None was adopted.

| Setting | Effect on the total | Why not |
| --- | --- | --- |
| Fast paths and probe process confined to 2 of the 8 CPUs | Idle 4 to 10% less, and 3 to 9% under a burst (three runs). About 20% on the busy guest, idle. | On a slower machine BFD and forwarding would saturate those CPUs. |
| The same with 4 CPUs | 4 to 9%, and 1 to 7% | Not tried on the fleet's machines |
| `SCHED_BATCH` for all other threads | Under a burst, about 10% fewer switches and 4% less CPU time (two samples, busy guest) | Within the noise, and it delays every wakeup |
| A timer slack of 10 ms for Go's monitor threads | Under a burst, 4,000 fewer switches and 1% less CPU time (the same) | It delays the handoff after a blocking system call. |
| Nice 8 instead of 15 for the processors of the killed router | The network recovered in 12.3 to 19.3 s, against 11.7 to 19.9 s (1M prefixes, four kills each, busy guest) | No gain in that time. It was [adopted later](recovery-priority.md) for P3. |

## A kill during a burst, on 48 routers

| Step | Longest probe gap | False BFD failures |
| --- | --- | --- |
| 200 flows | Not judged: interrupted | 37 in the second kill |
| 48 flows | 116 ms | 22 |
| Lazy stale marks, and exports coalesced for 100 ms | 50.4 ms | 0 |
| The same scenario, with further changes to selection and export | 45 ms | 0 |

The last two rows differ by less than runs do, so the margin to 50 ms is thin.

- **Probes are load.** Each hop of a probe wakes a sleeping process. 200 flows over up to four routers took roughly
  a third of the 32 cores. I had assumed that the burst was the cost, until the profile showed forwarding on top.
- **Stale marks.** When a reflector restarted, 22 helpers rewrote up to 700,000 entries on each of 8 cards at once,
  and whole cards missed BFD. Marks now reach the cards only if a restart lasts.
- **Small writes.** A burst reaches every router, which wrote to 58 sessions 40 times a second, through two
  sockets each. Export, relay and the reading speakers were the largest items in the profile of a 400-router fleet.
  They now write 10 times a second. This went in together with the lazy marks.
- **Failed: jitter.** Routers export in lockstep, so I tried a random interval of 100 to 200 ms. With 11 routers on
  each of 15 machines, both variants on each, the median longest gap was 34 ms without and 33 ms with it, and the
  median worst recovery 17.8 and 17.2 s. Not adopted.

What remains is run-queue delay. On a saturated machine, `perf sched` showed card threads runnable but not running
for up to 110 ms. An unprivileged process cannot give forwarding and BFD a real-time priority.

With the cards' fast path, the original 200 flows hold:

| Fleet | Real-time priority is limited by | Longest gap |
| --- | --- | --- |
| 48 routers | Elapsed time | 43 ms |
| 400 small routers with 8 cards | Elapsed time | 655 ms with 65 false BFD failures, and 36 ms in a second run |
| The same | Elapsed time, with a burst of 250 ms instead of 10 | 40 ms |
| The same | Packets | 36 and 34 ms |
| 72 routers | Packets | 27 ms |
| 48 routers | Not available without root | 31 ms |

In the failed run, whole cards were silent for 150 ms, while the monitor saw 217 CPU stalls of at most 26 ms. The second
run had 18. A stall of 10 ms used up a card's budget, so it probably lost its priority just when it needed it. No run
on an equally noisy host has confirmed that.

72 routers recovered in 6.8 to 11.2 s, with 43 GiB and at least 4% of the CPU idle. At `49f8d38`, 96 held every promise with a gap of 45 ms,
and 108 and 120 never finished their first recovery. Those are single runs, and none was repeated without [pinning](real-time-placement.md).

## Placement

Round robin over 40 machines put all 18 clients of a reflector pair on two machines, because 20 pairs divide 40.
One of them was saturated by the first kill and never recovered. The generator now spreads each pair's clients.

## The estimate

`lab` predicts 29.3 GiB for 48 routers. The routers peaked at 26.1 GiB, and the lab process used 2.3 GiB. For 160
routers with small tables it predicts 7.1 GiB, against 7.9 measured.

Its CPU model is a fit to single runs on 16 or 32 cores. A wakeup costs more on an idle virtual CPU, so the fit favors
the dense cases, where it matters.

| Routers, cards, sessions | Idle cores, measured | Estimated |
| --- | --- | --- |
| 40, 8, 6 | 3.7 | 1.9 |
| 40, 8, 60 | 4.4 | 3.3 |
| 80, 8, 60 | 6.8 | 6.6 |
| 400, 8, 6 | 16 to 21 | 18.6 |
| 400, 8, 60 | Saturated 32 before the last router had started | 32.2 |

The last ran as three labs on loopback addresses, since one lab process would exceed the hard limit of 20,000 file
descriptors with its connections alone. For a burst among 12 full-table routers the model gives 4.8 cores, against 5.2.
