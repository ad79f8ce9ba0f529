# How many backbone routers fit one machine

**Problem.** `examples/backbone-120.yaml` puts 120 routers with 1M prefixes on 32 cores, and the lab's estimate refuses it. I assumed that the
estimate, which predates the backbone, was too pessimistic. **It is right.** [docs/scale.md](../docs/scale.md#a-backbone) has the current figures.

All runs are single runs of that schedule, scaled to 30, 20 or 12 routers on 8 CPUs of a 32-vCPU guest whose other CPUs were busy.

## The whole schedule

These runs precede [reflected-copies.md](reflected-copies.md) and [expiry-priority.md](expiry-priority.md).

| Routers on 8 CPUs (and at that density on 32) | 12 (48) | 20 (80) | 30 (120), stopped after six kills |
| --- | --- | --- | --- |
| Held | P1, P3, P4, P5, BFD, IGP, Forwarding, Advertisements | P4, P5 | P1, P2, P4, BFD, IGP |
| **Violated** | P2 | All others | P3, Forwarding |
| Cold start, and the whole run | 91 and 456 s | 232 and 912 s | 338 s |
| Recovery of a core router killed in a burst | 0.05 to 0.17 s | 0.56 to 1.1 s | 1.9 to 6.4 s |
| The same for both reflectors of a site, in two bursts | 0.25 and 0.59 s | 1.8 and 3.7 s | |
| The same for a silent processor | 0.11 to 0.34 s | 0.77 to 8.7 s | |
| A planned switchover in a wave | 0.09 to 0.20 s | 0.17 to 1.1 s | |
| Last withdrawal after a missed deadline (limit 2 s) | **4.8 s** | **5.0 s** | |
| Longest probe gap (limit 50 ms) | 30 ms | **66 ms** | 29 ms |
| Idle CPUs in a burst | About 2 | None | None |
| Peak anonymous memory with the lab, and the lab's estimate | 13.6 and 12.2 GiB | 21.9 and 19.8 GiB | 29.2 and 30.6 GiB |

With 20 and 30 routers, the wrong FIB entries were all in dumps at a deadline, when changes were more than 5 s late. No converged dump of the 12 or 20 had one.
During the run of 20, the hypervisor took up to 30% of the CPU time, and each false BFD failure that the report lists had steal time beside it.

## Cold start of 30 routers

| Order | Result |
| --- | --- |
| Each router with its full feeds, then the partial feeds (the order of other fleets) | 240 s for the first pass. Stopped at 330 s, with 1 of 30 routers in the second. Under a carrier's policy the partial feeds win, so that pass replaces every best path several times. |
| Each router with its partial feeds, then the full ones | Stopped at 105 s with 19 routers, at 10 s for each further one. |
| Edge routers with their partial feeds, then the reflectors pair by pair | Stopped at 210 s. A next hop behind an overload bit is unreachable, so each bit that ended moved the table again. |
| **IS-IS and iBGP without routes, all partial feeds at once, then the full ones** (4319aedd) | 12 s, then 222 to 243 s, and converged after 321, 338 and 354 s. |

The first three were not committed, since they never converged in the time that I gave them. I expected path exploration to be the cost of the last.
But an edge router had received only 311,000 UPDATEs from a reflector, under two tables. It still used 48 CPU seconds, with a flat profile:
FIB updates on 8 cards 25%, selection 15%, fast paths 15%. About 350 threads were runnable, at 110,000 context switches a second on the whole guest.

## Priorities

| Change | Effect |
| --- | --- |
| The lab at nice 15 | It got 0.12 cores of a saturated machine, and had not read the first tables after 70 s. |
| At nice 5 | 0.5 to 0.6 cores, and all its threads were still runnable. |
| **At its inherited priority, above 16 routers** (4319aedd) | 0.6 to 1.0 cores |
| **Removed:** reflectors 9 nice levels higher (3644734b) | The cold start took 321 s against 354 and 338. A killed reflector had a ready standby after 9 to 13 s, against 26 to 40 s. But in the double burst, with the lab at nice -5, their clients answered no request within 3 s, and the step had not ended after 50 s. It needs root, and favors the routers that are timed. |

## Where a burst goes

30 routers take 2.3 cores while idle, and 4.0 with 24 probe flows. Those are mostly real-time threads. A burst at a core router enters by peers, so about half of it
changes best paths everywhere. One at a full-edge router enters mostly by transits, and spreads little. In the first kind the cards took 3.4 cores, 2.2 to 2.7 of them
in fast paths, the processors 3.1, the lab 0.7 and the probe process 0.55. Nothing was idle. Exporting every 250 ms instead of 100 (4e1f01c9) did not end that saturation.

## Timing a takeover from outside

A router reported 0.21 s for a takeover whose markers took 2.3 s, so the router's own figure says little on a saturated machine.

| Option | Assessment |
| --- | --- |
| Take markers from the single-homed prefixes, as the benchmark does | 10,000 such prefixes are too few for 22,000 neighbors, and the reserve ones are churned by every router. |
| **Prefixes of their own, two for each neighbor** | Chosen. They are announced with the first tables, which shows where policy exports each. |
| Also a marker from behind each BGP peer | Dropped. A peer in a burst exports every 250 to 500 ms, which is not the failed router's time. So input from iBGP is not timed. |

My first version took the churner's lock once for each marker. Among partial feeds a draw takes many attempts, so a churner that had fallen behind held the lock for
whole batches, and the markers left seconds late. They now take it once, and wait for at most 64 draws.

## Late withdrawals after a missed deadline

With 12 routers, a reflector's neighbors got withdrawals up to 4.8 s after the expiry, which violates P2. **The checker is right, and the reflector lacked CPU time.** [expiry-priority.md](expiry-priority.md) has the fix.
I had taken that machine for unsaturated, but it had no idle time for 6 s. IS-IS loses the router 1 s before its BGP deadline, so all 11 others select
65,000 to 77,000 prefixes anew at once, in three waves, and their standbys do too. That takes about 35 CPU seconds in processors.

The last withdrawals were no later wave: the first change that a customer saw for those prefixes came at 4.6 s too. They were routes with a replacement that
policy keeps from peers. By the code, a long pass selects those last (`splitByPriority`), and later waves overtake it. That order's share of the delay was not measured.

The same 12 routers on 8 CPUs, with a grace period of 10 s and several expiries in each lab. A script changed priorities or affinities for one expiry at a time.

| Change | Last withdrawal at either reflector's neighbors, after the BGP deadline |
| --- | --- |
| None | 6.4 s in the first expiry of a lab, then 3.3, 3.0, 3.1, 3.2 and 3.7 s |
| The lab at nice 0 instead of 15 | 4.8 s in the first, then 3.0, 4.4, 4.0 and 3.2 s |
| **That, and 2 CPUs for each of the two reflectors** | **About 0.1 to 0.2 s before it** for the expired routes, which is 0.9 s after IS-IS, in two expiries |
| Both reflectors' active processors at nice 11 from the deadline on | 4.1 and 3.2 s |
| Every standby at nice 19 instead of 11 | 2.9 and 3.4 s |
| Both of the last two | 2.7 and 2.03 s |

None of these ranks keeps the promise. Five more expiries took 0.8 to 5.4 s, and are omitted because the script had mistaken active processors for standbys.

With their own CPUs, one reflector also sent withdrawals at 1.3 and 2.2 s, for 13 sampled prefixes and for one. Those neighbors had been sent the expiry's withdrawal and then another route.
The checker times such a second withdrawal too, so it can blame a correct router. It cannot tell that route from the expired one, and ignoring it would hide a route that returns.

## The work for each change

Counts marked *measured* come from the records of the runs with 20 and 12 routers. An emulated neighbor keeps the attributes of one prefix in 2,048 or 1,024,
so they are scaled samples. No record counts what a router receives over iBGP, selects or programs: **those columns are reasoning.**

**One change of the best path**, in N routers of which R are reflectors with C clients each. Every router has 8 cards, a standby and E = 46 to 62 external neighbors.

| Reasoning | Receives | Selects | Programs | Exports |
| --- | --- | --- | --- | --- |
| An edge router | 2, one from each reflector | 1 or 2 | 8 or 16 entries | 27 customers, or all 58 neighbors for a customer's route. Twice if the preferred reflector's copy comes second. |
| A reflector | 1 or 2, from a client or the source's two reflectors | 1 or 2 | 8 or 16 | C clients, up to R - 1 reflectors, and half or all of E |
| Its standby | The same again | The same again | None | It encodes them too, to record what each neighbor holds. |
| 30 routers | About 120 imports | 60 to 120 | 240 to 480 | 800 to 1,700, each copied by a processor, a card and the lab |

The second copy is not free even if it loses, since it can become the backup. A burst of 20,000 changes/s, of which half change the best path, thus asks
30 routers for at least 600,000 selections, 2.4M FIB writes and 8M exported routes a second, before coalescing. A burst of 3.3 s had 66,798 changes of 23,222 prefixes (measured),
so coalescing saves at most two thirds. The 8 CPUs have 0.13 cores for each router beyond idling and probes.

A withdrawal costs three such waves. Routers export only best paths, so the alternatives are hidden. The withdrawal spreads, then each router with an external path announces it,
and then all but the winner withdraw theirs. Each edge router programs and exports its own path first.

**A core router's power loss** is mostly not a change of paths. The figures are prefixes for each customer, of 1M, among 20 routers (measured).

| At | Withdrawn | Sent with new attributes | Sent again unchanged | Last UPDATE after |
| --- | --- | --- | --- | --- |
| Each of the 8 clients of the lost reflector | 2,000 to 3,000 | 90,000 to 160,000 | **780,000 to 790,000** | 45 s |
| Each reflector of the other site | 40,000 | 30,000 to 40,000 | **330,000** | 36 s |
| Each other edge router, without the full one | 2,600 | 70,000 to 130,000 | 13,000 to 38,000 | 32 to 38 s |

New attributes are logged only for the stable half of the table, so that column is doubled. The 62,000 duplicates of the verdict were a sample of the late ones. The loss sent about
**190M**, against 50M real changes, and the router's return sent as many again. With 12 routers it was 660,000 for each customer of a client.

A route was compared with its predecessor only if both had one source. When a reflector goes, the other's copy of the same path wins.
It differs only in CLUSTER_LIST, which no external neighbor sees. But the source is new, so the router programs the entry on 8 cards, although its next hop stays,
and sends it to every customer as an urgent change.

| Redesign (reasoning; the first is [built](reflected-copies.md)) | Cuts | Cost |
| --- | --- | --- |
| **1. Identify an internal path by its next hop and attributes, without ORIGINATOR_ID and CLUSTER_LIST.** A change between two copies is then no change for external neighbors. | 80% of the exports of a power loss, and the second export of each change in a burst | The comparison must be made once, in selection. That of the publisher runs for each export policy, delays urgent changes, and gives up after 0.5 s. |
| 2. The same in the FIB: an entry that both reflectors supply names their pair as its source. | The 8 writes for each of those prefixes | Stale marks and deadlines are kept by source, so an entry needs two. |
| 3. Advertise the best external path, or ADD-PATH from the reflectors. | Two of a withdrawal's three waves, and the time without a route | More paths on every router, and each change of one is sent. |
| 4. A standby that records exports only at a takeover | Up to half of the processors' time. In an expiry, a reflector's standby used over 0.9 times the CPU time of its active processor (measured). | A slower takeover, which is the product's purpose. |

I expected the first to cut most. None of them fits 30 routers' burst on 8 CPUs, since even one wave of it needs every router to program 8 cards and write to 27 neighbors.

## The profile

A model profiled 12 routers through a cold start, a burst, an expiry and a power loss. Of 1,564 CPU seconds, no function has more than 4%.

| Work | Share of the cold start | Share of a burst |
| --- | --- | --- |
| Selection, on both processors | 16% | 10% |
| FIB updates on the cards, and in both processors' replicas | 19% | 7% |
| Export, with the standby's record and the cards' relay | 13% | 14% |
| Import, with compaction | 10% | 5% |
| Garbage collection | 8% | 2% |
| Fast paths: probes, BFD and heartbeats | 6% | 18% |
| The lab's neighbors | 4% | 11% |

The one plain waste was that each peer added the rejected prefixes of a large batch to its advertised set and removed them again, which took 1.2% (b298e35d; the gain was not measured by itself).
A router takes 0.39 cores in a burst, and 120 on 32 cores could have 0.24. So no small change reaches that target.

32 cores carry more than four times the routers of 8, because the burst's source and the lab count once, and each edge router has a smaller share of the best paths.
With 64 routers and 250,000 prefixes, two simultaneous bursts left 13% to 20% of the machine idle at the worst.

One run of the 12 with a grace period of 20 s violated P3. A reflector's power returned 20 s after its loss, so the lab dumped its cards 7 s into a cold start that took 35 s,
and they lacked routes. The final dump was right. The checker applies the deadline of the loss to that cold start, and I did not change it.

## What to try next

- The loss of an edge router leaves its prefixes without any route until the others advertise theirs, since they export only best paths. With 20 routers,
  some still had none 7 s after a missed deadline. Advertising the best external path would remove one round.
- A standby ranks above an active processor in steady routing (nice 11 against 15), and a takeover no higher than every other standby.
- Export is unpaced for only 0.3 s after a takeover. On a saturated machine the markers reached the neighbors 0.1 to 1.8 s after the cards.
- The second redesign [above](#the-work-for-each-change), and a selection that does not evaluate a copy's attributes again.
- A reflector's paths can exceed the 256 classes of an Adj-RIB-In, and each of the others is evaluated at every selection. `show bgp summary` does that too while a next hop is down.

## 64 routers at 1M prefixes

`examples/backbone-64.yaml` ran once on `363adbaf`, alone on 32 vCPUs. It converged after 242 s. I stopped it at 750 s, in the wave of switchovers, and `lab check` judged that part.
[The manual](../docs/scale.md#a-backbone) has the verdicts. The host withheld up to 39% of the CPU time, but measured stalls explain only 16 of the 48 late flows.
The first false BFD failure came with 170 ms of steal time, and the first needless UPDATE and LSP followed within 2 s. I did not trace the others.

No run on several machines followed, because 120 routers were to hold on one machine first.
