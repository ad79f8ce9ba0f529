# How many backbone routers fit one machine

**Problem.** `examples/backbone-120.yaml` puts 120 routers with 1M prefixes on 32 cores, and the lab's estimate refuses it. I assumed that the
estimate, which predates the backbone, was too pessimistic. **It is right.** [docs/scale.md](../docs/scale.md#a-backbone) has the figures.

All runs are single runs of that schedule, scaled to 30, 20 or 12 routers on 8 CPUs of a 32-vCPU guest whose other CPUs were busy.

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

## What to try next

- The loss of an edge router leaves its prefixes without any route until the others advertise theirs, since they export only best paths. With 20 routers,
  some still had none 7 s after a missed deadline. Advertising the best external path would remove one round.
- After that deadline, a reflector's neighbors got withdrawals up to 4.8 s late even with 12 routers, which violates P2. That is not traced.
- A standby ranks above an active processor in steady routing (nice 11 against 15), and a takeover no higher than every other standby.
- Export is unpaced for only 0.3 s after a takeover. On a saturated machine the markers reached the neighbors 0.1 to 1.8 s after the cards.
- A core router's power loss took over 30 s to converge among 20 routers, and sent 62,000 duplicates to the neighbors in the sample.
