# 400 routers on machines that stall

**Problem.** Release 0.1.0 did not converge on 16 machines. On 40 and 48 it ran, but an overload sustained itself: each
false BFD failure caused table transfers, which saturated a machine and caused more. On 40 machines the fleet did not
leave that state in 12 minutes, and one withdrawal of expired routes was 150 s late.

The [fast path](fast-path.md), [repeated heartbeats](heartbeats-under-load.md) and [burst pacing](burst-pacing.md) weakened
that feedback, although run 12 shows it again. They were not timed separately in this fleet. What remains is stalls of the machines' network.

## Every run

Each row is one run. The machines are shared virtual machines with 8 cores. The runs between releases preferred the fastest
and quietest of a larger pool. Rows 8 to 10 took them as they came. Rows 11 and 12 share the 16 of 26 that had the least steal
time in a short test, and rows 13 and 14 the best 24 of another 31. Row 15 took the fastest and quietest 16 of 24.

| | Code | Machines | Link, and router total (Mbit/s) | Schedule | False BFD failures | Longest probe gap | Worst recovery |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 0.1.0 | 16 | 20 | No convergence in 520 s | | | |
| 2 | 0.1.0 | 40 | 20 | Collapsed after kill 47 | 716 | 11.7 s | 83 s |
| 3 | 0.1.0 | 48 | 20 | 3 kills, and all else | 258 | 15 s | 41 s |
| 4 | `a08bf7a` | 32 | 60, 800 | Whole | 16 | 138 ms, none lost | 16.1 s |
| 5 | Between releases | 16 | | 12 kills and 75 switchovers | 44 | 131 ms, none lost | |
| 6 | Between releases | 16 | Total of 400 | Overloaded in the waves, and not judged | | | |
| 7 | Between releases | 16 | | 50 kills, and then the provider took a machine away | 160 | | 31 s |
| 8 | `d6ec513` | 16 | 60, 800 | Whole | 642 | 16.1 s | 42.9 s |
| 9 | `0722c48` | 32 | 60, 800 | Whole. We deleted one machine's record by mistake, so these are lower bounds. | 341 | 6.7 s | 15.4 s |
| 10 | `0722c48` | 16 | 60, 800 | Whole | 68 | 139 ms, none lost | 19.6 s |
| 11 | `6e93b6a` | 16 | 60, 800 | Whole | 120 | 1.0 s | 30.3 s |
| 12 | `258167e` | 16 | 60, 800, and 60 into a card | We stopped it after 49 kills and 1,300 s. | 2,022 | 39.7 s | One missed its grace period. |
| 13 | `e2fcc98` | 24 | The same | We stopped it after 23 kills. [A defect](mass-link-failure.md#second-attempt) crashed processors. | About 370 expired detection times | Not judged | |
| 14 | `75d4576` | 24 | The same | Whole | 234, most on one machine | 245 ms | 16.7 s |
| 15 | `49f8d38` | 16 | The same | Whole | 56 | 111 ms, none lost | 21.1 s |

Run 15 [pinned the real-time threads](real-time-placement.md), but its machines were other ones, so it does not show a gain of that.
Their steal time was at most 5%. Its 52 kills during bursts lost no probe and failed no BFD session, and 46 of them had no gap above 50 ms. BFD first failed
while the schedule waited for a deadline, in a network stall of 97 ms. Run 11 lost 334 of 18.0M probes. Its cold start took 156 s, and
its median recoveries 6.4 s for a core router, 7.6 s for an edge router and 7.9 s in a wave, against 127, 8.2, 6.4 and 7.1 s in run 15.

## Bandwidth

At 20 Mbit/s for each link, one table took 8 s, which was most of a recovery. That limit existed for a reflector that
sends on 57 links at once. A limit on the router's total protects that case, and lets a single transfer be three times
as fast.

**No gain:** a smaller TCP segment size and send buffer on paced links, meant to shorten the bursts in the tunnels.

**We had paced only one direction.** In run 11, 84 of 120 false BFD failures followed no stall of 90 ms. The largest
incident came 2 s after two core routers of one machine switched over. Their 114 neighbors resent at 60 Mbit/s each, and
BFD from four machines failed while the interface kept receiving. The earlier explanation by stalls had hidden this case.

`bgp.card_input_mbps` now paces what each card reads, and small receive buffers pass that on to the senders. A limit in the
processor could share the bandwidth better, but the buffers behind the cards would first accept tens of MiB. A lower
rate for each link would slow the few large transfers. The first version read up to 256 KiB and then waited. A second
model showed that a low limit then expired the hold timers of the card's other neighbors, so a read is now 5 ms of data.

In run 12, the machine with the edge router that has most best paths lost up to 22% of its CPU time to the host, and its
network stalled for up to 218 ms. Each BFD failure of that router changes most routes of the fleet. The first such overload
took 250 s to end, and expired routes were withdrawn 44 s late. We did not rule out that input pacing prolonged it.
No pair of runs isolates its gain either. It probably slows the median core recovery: 7.9 s in run 14, against 6.4 s on other machines in run 11.

## Where BFD fails

In run 8, the cards logged 316 expired detection times, which the checker counts at both ends. They fall into 14 incidents.

- Every one was on a link between two machines. None of the sessions within a machine failed, over 20,000 in all, although
  the same threads serve them.
- In 13 incidents one machine stopped receiving, and in one incident two did. In eight, several senders were affected at once.
- The largest, with 102 sessions, came in the 126 s during which the schedule only waits for a deadline.
- The stall monitor saw stalls of 90 ms or more before 588 of the 642 counted failures. In run 4 it saw none before the
  16, but its beacons cover only two of each machine's outgoing links.

So we measured 13 of the same machines without `nsfr`. A small `SCHED_FIFO` program on each sent a datagram to all others
every 20 ms, for 40 s in each row. The delay is a gap between kernel receive timestamps, less the 20 ms.

| Other load on each machine | Longest delay, range over the machines | Machines with one above 50 ms |
| --- | --- | --- |
| None | 19 to 38 ms | 0 |
| Mapping and freeing 500 MB every 10 s | 19 to 29 ms | 0 |
| TCP at 60 Mbit/s to each of the others | 27 to 76 ms | 2 |
| Eight busy loops at nice 15 | 82 to 91 ms | 13 |
| All three | 105 to 114 ms | 13 |

A delay of 50 ms violates P1, and one of 100 ms can fail BFD. On other machines of the same provider, freeing 400 MB to
1 GB stalled the network for 50 to 73 ms, 2 s later, when the guest reported the free pages to its host. Every kill frees
that much. We left that kernel setting alone, since the machines are not ours.

**That table misled us about the cause.** Five other machines, measured for 12 to 15 s in each row, showed no such delay
under CPU or TCP load. What stalled them was freed memory, also in the row that followed it. The first table may have had
the same carry-over, or noisier hosts.

| Other load on each machine | Longest delay, range over the machines |
| --- | --- |
| None, twice | 3 to 9 ms |
| 8 or 40 busy loops at nice 15, or 6 or 7 pinned ones | 3 to 15 ms |
| 8 busy loops in `SCHED_IDLE` | 83 to 100 ms, in one incident |
| TCP at 50 to 200 Mbit/s to each of the others, with and without busy loops | 4 to 47 ms |
| Mapping and freeing 100 MiB every 5 s | 30 to 35 ms |
| The same with 400 MiB | 67 to 96 ms |
| The same with 1,500 MiB | 75 to 107 ms |
| TCP at 200 Mbit/s, directly after the previous row | 108 to 147 ms |

A monitor then sampled the interface counters and the interrupts of free page reporting every 10 ms, beside real fleets.
Among 200 routers, 5 of 11 stalls of 50 ms or more coincided with a report, all in the waves. They include the one of 130 ms
that caused all 74 false BFD failures. During those, the interface moved no packet in either direction while the guest's
threads ran. Among 125 routers none of 3 stalls did, and all ended at one machine. In some of the other stalls the tunnel
process waited for a CPU. [Pacing the freed memory](takeover-prefault.md#failed-freeing-and-claiming-at-the-same-rate) failed.

**Rejected.** Longer BFD timers would hide the failures, and the requirement is 50 ms x 3. Subtracting the measured stalls in
the checker would remove 1,260 of the 1,488 gaps of run 8, but a probe that is late is late.

## Four defects of the lab

- The checker limited a count of lost probes by the time between the arrivals around them. After a stall, probes arrive
  together, so it reported 8, 6 and 0 losses where sequence numbers show 59, 14 and 5. A second model found this. Run 10
  still has none. The records of the earlier runs were not judged again, so their counts are lower bounds.
- Run 7 was judged from 15 of 16 records, and 8 of 747,600 FIB entries differed. That record is gone. But omitting the
  record of a machine with churn from a correct run of three machines gave 4,688 such entries: its changes were unknown,
  and the checker assumed that there were none. It now excuses them. Both dumps of run 8 match the model.
- Machines that saved 1.2 s apart showed 1,832 lost probes, which had arrived after the receiver's record ended.
  The first fix ended all flows at the earliest save. A second model showed that one old record then hid every gap of
  run 8. Now only the probes that leave by that machine end there, with a warning.
- `heal` did not end an `external` fault, so the checker excused the router from then on. The results that 0.1.0 gave
  for a partition, a pause and a power loss were therefore much weaker than they read. They were measured again.

## With nonstop routing

A loaded standby repeats import, selection and the bookkeeping of export. Among 25 routers on 8 cores, a cold start took 762 core-seconds
against 473 at `01f17d4`, and the processors took 3.4 cores in a burst against 1.9. Each is one run, on different machines of one type.

| Code | Policy | Result on 16 machines as they came |
| --- | --- | --- |
| `4048acb` | Default | Saturated. Stopped after 18 kills and 1,335 s. |
| `901f0db` | Default | Stopped after 49 kills. Saturated machines could not load their standbys while the burst continued. |
| `fb42a99` | Carrier | No convergence in 1,190 s |
| `6219119` twice, one of them on 32 machines, and `e569b33` | Default | Results lost |
| `e99206e` with the ranking below | Default | Stopped after 22 kills. One machine had 56% steal time, recovered in 130 s, and later reset 1,229 sessions. |
| `bee928b`, before a rebase | Default | Whole: the [first run](../docs/scale.md#400-routers-on-several-machines) |
| The same | Carrier | Stopped in the cold start, with 63% steal time on one machine |
| `19d7ade` | Default | Whole: the second run. One record was lost. |
| `19d7ade` | Carrier | 48 kills after 1,358 s, with 40% steal time on one machine. Its records were lost. |

Except for the first, these changes were not timed separately.

- **The collector** took 10% of the machine in a burst: 15% of a heap without tables is less than one buffer. A headroom of 10 MiB left 1.4%, and the
  processors fell to 2.9 cores. The machine stayed as busy, probably because pacing spent the gain.
- **Ranking** steady routing below standbys lets them keep up. As a default it failed `long/busy-host`, where nice 15 cannot follow a burst, so only routers that share a machine use it.
- **Reclamation** took 9% of an overloaded machine. Each second it looked up, in every column, the prefixes that a slow reader still awaited.
- **The emulated neighbors fell silent together**, since one thread held all their BFD timers. With three threads that back each other up, the failures during a stall of the
  probe process fell from 1,397 to 7. The total did not fall: the next hosts were worse.
- **A BFD engine discounts its own stall**, in which its machine may have delivered nothing.
- **About one planned switchover in a hundred continued few sessions or none.** By reading: sessions close with the epoch, and the feed could tell the standby to drop them before its own
  context had ended. `080e70f` prevents that. Waves of twelve small routers on 6 busy CPUs (`long/switchover-waves`) confirm it: with the commit reverted,
  384 switchovers established 114 connections again, counted at the routers. With it, 2,912 switchovers in three runs established none. No fleet of 400 has run since.

Twelve takeovers on 3 CPUs continued all 717 sessions. But while the burst went on, its router could not load a standby in 240 s, since each copy was overrun.
`long/takeover-wave` therefore failed. [takeover-wave.md](takeover-wave.md) continues from there. When we ended its burst after 120 s, the fleet recovered 6 s later. That was an easier workload, so the scenario has its original one again.
