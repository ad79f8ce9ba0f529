# A card hands over by overlapping with its successor

## Problem

Only the processors and the supervisor could be upgraded without loss. Restarting a card reset its sessions, and cost a
single-homed customer 1.4 s. A card owns a FIB, sockets, BFD sessions, adjacencies, BGP connections with their logs, and a vote.

## Decisions

**The old process only takes locks, and the successor only forwards, until the commit.** So an abort is an unlock, and needs no code that
restores anything. A card in a rare state (a NOTIFICATION on its way, a takeover, a revocation) waits up to 10 s and then refuses. That
spares the export of a dozen timers and goroutines.

**The fast paths overlap.** The design stopped the old one, and a prototype of that had made packets wait up to 109 ms on busy CPUs.
Forwarding has no state, so both processes can read the same sockets for a few milliseconds. BFD has, so the old engine only repeats
its packets. The price is possible reordering. My first version took the sessions away from the fast path while the slow path
copied them, which made BFD depend on a thread at low priority. It never failed a test, and was replaced in 33765db9.

**State is copied by reflection, private fields included.** A struct for each component with an exported twin was the plan. It repeats
about 500 fields, and forgets the next one silently. Now a new field is copied, or panics in a test until it is tagged. The cost is that private
names are a format, which `testdata/handover-1.txt` pins. The eight components that are not copied whole have a list of their fields in a test.
The successor takes the origin of the monotonic clock, so no deadline is converted.

**Relays are drained, and then resumed as after a break.**

| Option | Result |
| --- | --- |
| Pass the fabric connections too | Not built. They have TLS when the processors have their own machines. |
| Just break them | Not built. A resumption repeats 128 KiB, and a neighbor that reads slowly has about 2 MiB in the buffers. |
| Keep 2 MiB for every relay | Not built. It costs 120 MB for 60 neighbors, all the time. |
| The processor half-closes after a whole write, and the card reads to the end (**chosen**) | It is exact, and took 2 to 30 ms in bursts. |

A request that arrives meanwhile, such as RelayTerminate, waits in the paused listener's queue. One that the frozen process had accepted is repeated
by the processor.

**The successor is the same voter.** The design had it learn as a new incarnation, and I built that first. With two cards, killing the active processor
during a handover then lost the sessions: the standby's candidacy failed for lack of the learner, and the restarted processor won without
tables. The successor has the whole record, so it now votes at once, and a candidate counts a card that is expected as one that may still vote.

**The peers are told after the commit**, not before it as designed. An old process that dies earlier is then an ordinary crash, which is repaired at
once. Only a successor that dies in the few milliseconds before it connects is missed for 1 s.

## Measurements

`TestHandoversDuringFullTableBursts`: 1M prefixes, two cards, two neighbors, a probe every millisecond. Three runs on 12 CPUs, each with 8 handovers at
rest and 8 while the table is withdrawn and announced without a pause. No probe was lost, and nothing reset. The machine was busy during the third run.

| | At rest | In a burst |
| --- | --- | --- |
| Whole handover | 147 to 204 ms, third run up to 399 | 102 to 967 ms, third run up to 1,549 |
| Pause of the slow path | 8 to 13 ms, third run up to 54 | 24 to 113 ms, third run up to 297 |
| Overlap | 3 to 5 ms, third run up to 17 | 3 to 5 ms, third run up to 24 |
| Longest gap between two probes, at the test's receiver | 4, 6 and 36 ms | 21, 30 and 72 ms |

I expected the drain to dominate the pause in a burst. It was the encoding of 2 to 10 MB of journal and logs, whose buffer grew and started
collections: 20 to 290 ms on two CPUs. With a mapped buffer (87a0c1cd), the median pause there went from 292 ms (8 handovers) to 88 ms (16).
The worst on two CPUs was 566 ms in a later run.

## What failed

- `SetDeadline` does not stop an `Accept` that has not yet run: if a connection arrives first, Go ignores the deadline. The old process then
  resumed the relay that it had drained, and about 1 handover in 100 timed out, without harm. Only a build with two Ps showed it.
- The old process left its control connection open until its exit, which the race detector delays by 1 s. It now closes it at the commit.

## Limits

- A peer whose slow path stalls for more than 300 ms at the commit may see the successor's connection before the farewell, and then
  takes the card for lost during one round trip.
- The state must be sent and imported in 1 s. Withdrawal logs of hundreds of megabytes would make the handover fail, and the card go on.
- The simulator has no handover, because its cards have no descriptors.
- Two failures are unexplained. Both were in builds whose fast path is a locked thread, before the fix of `Accept`. With `-race`, a successor's peer
  got no reply to its probes for 1 s, and 19 packets were lost. With `-tags nodetach`, a session was reset with `port is down`, and the logs were not kept.
  I suspected a real-time thread that spins in the runtime, but sampling found none. With `nodetach`, 576 handovers have passed since the fix, and neither failure recurred in about 550 attempts without it.
  The release build has shown neither.

## The overlap follows the commit

The successor first began to forward before the commit. A model then saw `TestUpgradeSurvivesADeathAtEachStepOfAHandover` lose one ping, in 1 of 4 simultaneous runs.
By reading, a successor that dies in the overlap takes the packets that it has read with it, so "the old process goes on" was not free of loss. Allowing that loss in
the test was the other option. The successor now starts its fast path after the commit, and the old process forwards until it has. BFD packets wait in the sockets meanwhile.
The times above are from before this change.
