# Seeded simulation of elections, commits and restarts

## Problem

A commit or an election lasts milliseconds, and a fault on real processes takes a second. Real runs reach few interleavings, and none of them twice.

## Design

There are two simulations on one virtual-time scheduler. The chassis simulation runs the real consensus machine and snapshot logic in 3 to 10 processes, with modeled sockets and disks. The restart simulation runs the real session machine, recovery machine and card replica in 2 to 4 routers, at the real 120 s grace period, with a modeled RIB. They are separate because a restart needs minutes of virtual time, in which heartbeats would be nearly all events. To a restart, an election is only an outage of some length.

The goroutines that join these machines in production are not simulated. The scenario files cover them.

## The first version passed at once, and was weak

With every fault kind in every schedule, 400 schedules had only 5 commits with an unknown outcome. Two changes raised that to 60 per 400: each schedule uses a random subset of the kinds, and extra faults are injected at the moment of a claim or a publication.

Bugs were then put into the machines on purpose. Four of the first twelve survived 10,000 schedules, and each needed its own addition:

| Deliberate bug | First failing seed | What it needed |
| --- | --- | --- |
| No learning | 24 | |
| Learning quorum one smaller | 4,297 | |
| Boot quorum one smaller | 48 | |
| Vote before the fsync | 40 | |
| Acknowledge a version before the fsync | 49 | |
| Publish without the standby | 1 | |
| No pre-vote | 9 | |
| Timeouts count descheduled time | 1 | |
| Learning does not wait until old votes are void | 2 | A directed schedule: it takes three particular partitions in order. |
| Votes never expire | 1 | The same schedule, with a pause |
| Reads do not consult a majority | 435 | Comparing epochs. A deposed processor's revision is rarely stale, because no commit succeeds without it. |
| A reconnection counts toward the lease at once | 3 | A resumed process that reads each socket after its own delay |
| A second connection loss extends the deadline | 50 | |
| End-of-RIB waits for the recipient's own marker | 7 | |
| End-of-RIB waits for no marker | 2 | |
| Recovery ignores the deadline | 18 | |
| A takeover forgets a helper's deadline | 41 | |

The seeds are those of the commit at which each was tried. The 100 schedules of a plain `go test` would miss two of these bugs.

## What it found

One real bug, at seed 5,610. If the disks were full at the first boot, the startup config was never stored again, and no processor could ever be elected. The restart simulation found none.

## Long runs

The machines are VMs with 8 to 16 AMD EPYC cores for a run.

| Run | Exercised | Result |
| --- | --- | --- |
| `TestSimulatedChassis`, 30,000 schedules | 84,000 elections, 575,000 acknowledged commits, 4,000 unknown outcomes, 165,000 disk rollbacks | No violation |
| The two restart simulations, 100,000 schedules each, 74 s | 676,000 crashes, 81,000 of them during a recovery | No violation |
| `TestSimulatedTakeovers`, 100,000 schedules | 466,000 takeovers of a protected session | No violation in the 99,964 that the simulation of release 0.4.0 judged |
| `nsfr lab run examples/random-faults.yaml`, as root, 846 s | 1,000 faults on 12 routers, 1,609 continued and 1,579 retained sessions, 19,413 acknowledged commits | No violation. 0 of 1,724,022 probes lost, longest gap 29.8 ms. |

The random faults are shorter than the grace period, so they do not exercise P5. [Their own entry](random-faults.md) lists every judged run.
