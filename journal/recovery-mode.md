# Recovery mode against plain deferral

## Problem

Under RFC 4724 section 4.1 a restarting router selects and exports nothing until every End-of-RIB has arrived. Recovery
mode departs from that: it exports a prefix as soon as its installed source announces it again, and repairs a prefix as
soon as that source withdraws it. It costs a second selection of each prefix. Is it worth that?

## Method

The deferring build sets `rib.Options.DeferSelection`, selects once every neighbor without the R bit has finished, and
sends End-of-RIB only after that. The first attempt set only the option and violated P2 in every run: recovery mode sends
End-of-RIB to the last neighbor without waiting for it, which under deferral is before any route. Those runs are omitted.

Timings are from `nsfr bench switchover` (60 x 1M, 20,000 changes/s) on an 8-vCPU EPYC guest that also ran the
emulators, with the builds in turn.

## Results

| Case | Recovery mode | Deferral |
| --- | --- | --- |
| Fast neighbors, 6 kills: recovery | 3.8 to 4.6 s | 3.7 to 5.3 s |
| After the last End-of-RIB | 0.20 to 0.29 s | 1.7 to 2.4 s |
| Router CPU, with probes | 18.8 to 22.1 core-seconds | 18.2 to 23.3 core-seconds |
| Slow neighbors, 1 kill: recovery | 33.9 s | 36.4 s |
| After the last End-of-RIB | 0.39 s | 2.85 s |
| Withdrawn best path gone from all FIBs, worst | 0.11 s | 33.8 s |
| `scenarios/overlap-adjacent.yaml`, 3 seeds: unchanged routes withdrawn | 0 | 6,253 to 12,879 |
| Probes lost | 0 | 4 to 137, in gaps of up to 177 ms |

The expectation that overlapping export with import would shorten a fast recovery did not hold here. With every core
busy, the total work decides, and the two differ by less than the noise. Recovery mode stays because it routes around
failures while a slow neighbor resends, and because deferral is not hitless when adjacent routers restart: each sends
the other End-of-RIB before it has that one's routes.

## Holding withdrawals

During recovery, a prefix whose source withdraws it may have an alternative that has not been resent yet. The router holds
such withdrawals while an owed transfer advances. The test had 100,000 prefixes, one fast neighbor, one at 10,000 routes/s
and a monitor. One second after the kill, the fast neighbor withdrew 1,000 prefixes that the slow one also had, and 100
that it did not. Three runs each:

| | Hold | Send at once |
| --- | --- | --- |
| Routes withdrawn at the monitor and announced again | 0 | 644 to 654 |
| Until the monitor lost the 100 unreachable prefixes | 9.1 to 9.2 s | 25 to 49 ms |

Holding delays a true withdrawal until the slowest transfer ends, as deferral does (9.4 to 9.5 s), and neighbors send
traffic into a black hole meanwhile. Sending at once turns a switchover into flaps across the network. The router holds,
since preventing those flaps is its purpose, and a stalled transfer releases the withdrawals after 10 s.

## A takeover shortly before the deadline

Full selection ran one stall timeout before the deadline, and so at once in a takeover that began later than that. `expiry-spares-refreshed-routes` returns its processors 0.8 s before the deadline,
and passed only because its small tables usually arrived first. In one run on busy CPUs, neighbors got 104 withdrawals and 176 other routes for unchanged prefixes. We derived the cause from the log's times and the code.
Selection now also waits for half of the time that the takeover has. The other half is left for the pass and for End-of-RIB, which must precede the neighbors' timers.
