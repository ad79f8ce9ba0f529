# Judging a network that never stands still

## Problem

The promises are stated for a burst that continues through recovery, and the scenarios overlap faults. A checker
that compares tables only after everything has stopped misses every transient violation. One that demands the
current truth at each instant reports propagation delay as a violation.

## Options

| Option | Result |
| --- | --- |
| Replay each router's input in the order in which it arrived | Not built. The order is known only to the router, so the checker would have to trust it. |
| Accept any best path that was true during a recent window | Not built, because it is unsound. If neighbor B withdraws and then A's path gets worse, a router that reads A first briefly selects B, which was never best. |
| Excuse a prefix around its own changes, and bracket uncertain sessions with two models (all up, all down) | Chosen. Churn never touches half of the prefixes, so those are judged at every instant. The others are judged whenever they have been quiet for 5 s. |

In a run of 60 x 1M with one dump under 20,000 changes/s and one after it, 1.7% of 16.3M FIB entries were excused,
and 179,647 comparisons were of prefixes that had changed during the recovery.

The model was written from the RFCs and the config reference, without reading the RIB's decision process. In the first
run against real processes, the two agreed on 2.4M FIB entries and 0.9M advertised routes with policy, reflection
and IPv6.

## Cost

All figures are from a shared 32-core machine, on 16 cores with a load average of 60 to 100.

| Work | Time |
| --- | --- |
| One prefix, 60 feeds | 22 µs |
| One prefix, 400 routers | 8.7 ms at first. 5.6 ms after two changes made together: one buffer for each path's lists, and a set for each session's families. |
| Two dumps of 60 x 1M, 120M advertised routes and 472,000 probes | 1.4 s, and 1.4 s to load the 19 MB record |

Solutions are cached by attribute group, prefix-list membership and changed variants, so a million prefixes need
about 160,000 solutions. That does not rescue a fleet: 160,000 x 5.6 ms is 15 core-minutes for each state. Fleets
therefore keep a sample, drawn anew for each dump, and digests of the whole tables. The cycle of single probes
shrinks with the number of neighbors for the same reason.

A run of 400 routers still took 30 core-minutes, nearly all for single probes. Each row adds to those above it. The input
was one five-minute record with 46,073 flows and thousands of session failures. Each is one run on a busy machine, and
all gave the same verdicts and measurements.

| Change | Core-seconds |
| --- | --- |
| Before | 528 |
| Paths share their attributes and cluster lists. Routers start one after another, which explores fewer paths. A view lists outages instead of visiting 24,000 sessions. Adjacent flows go to one worker. | 233 |
| Flows are judged in group order (14,442 groups for 23,873 prefixes). Peerings are flat values. A router with unchanged feeds reuses its imports from the initial solution. | 123 |

I expected the first row to reach 1 ms for each solution, from counting allocations. It took about 4 ms: importing 2,500
routes followed pointers through 21,000 sessions' configs, and missed the cache at every step. A later ten-minute record with
136,000 flows, 4.1M changes and 803 dumps took 97 core-seconds.

Two faster designs were
not built. Starting from the initial solution and propagating only the differences is no longer a cold start. Letting
all machines probe the same prefixes checks fewer.

## Record size

I estimated the full fleet run at 11M changes and 480,000 single probes, which would have taken about 70 MB.

| Stream | Before | After | Change |
| --- | --- | --- | --- |
| Single probe | 47 bytes | 14 | Columns instead of JSON |
| Change | 4 bytes | 0.33 | XOR with a replay of the generator, which leaves the times |

No general compressor helps with changes, whose prefix, neighbor and variant are about 27 random bits. Dropping the
changes of prefixes that no probe or dump samples would have tied the record to the checker's rules. XOR is lossless
even where the prediction is wrong, and a checksum detects a generator that has changed since the run.

## Config histories

Config histories need no search, because acknowledgements carry revisions. A test compares that check with
Porcupine on 3,000 random histories.

## What went wrong

| Symptom | Cause | Fix |
| --- | --- | --- |
| Short runs judged 32 probes, and P1 was not exercised | The cold start counted as a recent event for 5 s | The window never starts before the lab first found convergence |
| After 40 random faults, P3 "held" on 144 entries with 40,656 excused | A pause too short for a takeover left its links waiting for a new epoch forever | Such a pause is no restart. A converged dump ends the uncertainty of repaired faults. P3 counts as exercised only by a dump in which most entries were compared. The same record then compared all 489,600 entries. |
| A link never looked synchronized after a takeover | The new epoch was taken from status samples, which are stamped before a request that can span the kill | Use the time at which the processor won the epoch |
| `overlap-initial-transfer` once did not exercise P1 | A link counted as up only when the status samples of its two routers overlapped in time | Take the later of the two first samples |
| Withdrawals seemed to come 5 s after expiry | They were split-horizon withdrawals toward a slow neighbor whose route had just become best | Time only routes whose source expired, toward neighbors whose own table is complete |
| A neighbor with an unparsable UPDATE seemed to lose routes | It had written its table and End-of-RIB, but the router reset the session before reading them | Its routes are uncertain while it misbehaves |
| Four of five deliberately broken routers passed | The processor never enabled its failpoints. `f1-partial-fib-batch` passed too, because it compared two cards during churn. | Enable them. The scenario stops churn before it compares. |

The vacuous pass was the most dangerous of these, since it looked like success. Scenarios now name the promises
that they must exercise, and bound `recovered_change_count` or `excused_entry_count`.

## A limit of the design that the checker found

In `overlap-crash-loop`, neighbors received new routes for 10 unchanged prefixes. A processor had taken over within
the last quarter of the grace period, when selection runs without waiting for tables. The checker now allows this
for that case only, and docs/guarantees.md lists it.
