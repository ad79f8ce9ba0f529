# Checking nonstop routing: a model and a simulation

## Problem

The protocol was designed with a model in which each card keeps a log of messages and decisions, both processors read it, and a copy is exact. The build differs in four ways:

- The active processor feeds the standby. A card retains only the bytes that the standby has not acknowledged.
- Only a steady session is protected: it has no stale routes and owes no End-of-RIB from a takeover.
- Decisions (stale, swept, flushed) are in no log. The end of a session makes the standby drop it.
- A copy is fuzzy, and the input is replayed from an offset before it.

Two of these were mutations that failed in the first model ("decisions reach the standby only from the active processor", "the dump reads a table that keeps changing"). So the input protocol needed a model of its own, and the code that connects it to the cards had no test.

## The model

`models/nonstop` has one neighbor, two prefixes and two attribute values. Its events are a change, the end of the session (graceful or flushed), an overrun, a broken and resumed stream, a crash and a role swap. Every step may be delayed without bound. The invariants:

- After its drain, a successor has the paths that its predecessor would have after the same input, including any flush that the cards have installed.
- A session that is reported as protected continues, and only a fault ends protection.
- In a quiescent state both processors hold the announcements, and the session is protected.

| Bounds, with one overrun and one broken stream | States | Time | Violations |
| --- | --- | --- | --- |
| 1 change, 2 takeovers, 1 session end (default, with all mutations) | 392,603 | 0.3 s | 0 |
| 2 changes, 3 takeovers, 2 session ends (`-long`) | 24,452,066 | 42 s | 0 |

Each of ten mutations violates an invariant. `go test -v` prints the shortest traces.

| Without the rule | What happens |
| --- | --- |
| No copy of a session with stale routes | The copy has no marks, so End-of-RIB never sweeps it. |
| No copy while an End-of-RIB is owed | The next successor lacks the routes that exist only in the FIB. |
| Confirmation after a copy | The copy reads a flushed table, the processor dies before any card knows, and a live connection continues without its routes. |
| Replay from before the copy | A change to a prefix that was already copied is lost. |
| Only a whole copy continues | Paths are missing. |
| The card must have the standby's offset | Input from before the retention began is lost. |
| The directory must show the connection as up | Flushed routes return. |
| Drain before selection | The successor selects older paths. |
| Retention up to the acknowledgement | Protection ends without a fault. |
| A demoted processor drops ended sessions | It keeps stale marks that nothing sweeps. |

A fuzzy copy is safe because a steady session's input only overwrites prefixes. End-of-RIB, the one record whose effect depends on earlier state, has nothing to sweep. An eleventh mutation, a reused connection ID, violated nothing and was removed: the model's card retains a new connection only after the standby has dropped the old one.

Not modeled: output and watermarks, timers, several neighbors or families, the expiry of stale routes, and a new connection that overtakes the end of the previous one. Visited states are identified by a 64-bit hash.

## The simulation

`TestSimulatedTakeovers` in `internal/processor` runs two processors and two cards in one process, on loopback sockets, with four scripted neighbors and 24 prefixes. The sessions, RIBs, replication, card links, relays and recovery are the real ones. The script replaces the election. There is no fast path or BFD.

Each UPDATE that a neighbor receives must be the best path in some combination of the sources' histories that is no older than that of the previous UPDATE. This detects a transient older route or false withdrawal without a clock. After a takeover, the neighbors, FIBs and path counts must equal those of a cold start.

**It is not deterministic.** The seed fixes the changes, the faults, the fraction of its pending bytes that each neighbor writes, and the byte at which a fabric channel pauses. The order of goroutines, the timers, the connection IDs and the stage that a fault hits are real. Virtual time (`testing/synctest`) would need a relay without `*net.TCPConn` and no waits on mutexes. So a failure prints its whole log, and a replay of its seed may pass. A schedule that fails after its goroutines have stalled for 200 ms (for the continuation) or 600 ms (for anything else) is counted as having no verdict.

It found three faults:

| Fault | Fix |
| --- | --- |
| A processor died after it had flushed a session, but before the standby or the relay knew. The successor advertised the routes again. This is the price of keeping decisions out of the card's log. | The directory, which is ordered with the FIB, names the connection. |
| A copy that began before a session's first recorded input had a wrong offset, and its acknowledgement crashed the active processor. It took a few thousand schedules on busy CPUs. | A copy waits for that input. |
| An idle stream did not notice the standby's death, so sessions were shown as protected for up to 5 s. | The feed always reads. |

### Results

A schedule takes about 90 ms of CPU time, so 100,000 would need about 40 minutes on 4 CPUs. These first runs were on shared CPUs, in this order, and each stops at its first failure:

| Schedules | Result |
| --- | --- |
| About 8,750 | End-of-RIB swept a route after two takeovers without protection. The probable cause, not confirmed: the recovery had kept the receiver's own path installed, and End-of-RIB does not wait for the receiver's own marker. The check now allows that. |
| 12,000, in 270 s on 4 CPUs | No violation and none without a verdict, in 27,893 takeovers that continued 52,699 protected sessions |
| About 1,400, from here on with slow restarts | A fault of the test: its cards had sessions before they had a FIB. |
| About 4,000 | In one role swap (seed 4002) the successor continued nothing for 1 s, and a card reset a protected connection. No stall was measured, and five replays passed. See [below](#a-stall-of-one-thread). |
| About 4,200 | A fault of the test: it checked the FIB of a card that had no settings yet. |

Two more wrong guesses in the test: a recovery may advertise the resent route of the installed source although another is better, and a standby stops following before the cards fence its predecessor. With the race detector and 25 schedules for each CPU on a saturated machine, sessions were reset and routes lost after long delays, so that build runs a fifth as many at once.

Ten mutations of the real code each fail a test: a drain that imports nothing, a discarded partial message, no FIB tail in the mirror, no tables kept in a role swap, a copy of an unsteady session, no awaited neighbors, no held withdrawals, protection without the card's retention, no final selection, and no confirmation after a copy. Three survived at first. They led to the check of the cards' FIBs, the slow restart, and a unit test of the confirmation.

### A stall of one thread

A model that wrote neither the router nor the simulation ran 22,000 schedules on 4 CPUs, with the stacks of a failing schedule in its log. Two failed, within the same 21 ms:
one like seed 4002, and one that still reported protection 2 s after its standby's death. In the second, the feed was in a sleep of at most 400 ms that had lasted 2 s.
With the same four Ps on 2 CPUs, 21 of the next 8,000 failed in these two ways, and none in any other.

The first guesses were a wait inside `SetGCPercent`, a retransmitted SYN, and a network poller that is slower than the timers. The last was measured, and is slower by at most a factor of 2.4.

The long run's heap grows to 2.4 GB in its first two minutes, and a mark phase then takes 1.4 to 2.9 s on 2 CPUs. In that run, some schedules' timers were 1.9 s late while
others' were on time. The likely mechanism is that the P of the dedicated mark worker runs no timers, and no other P is idle to take them. A schedule's one periodic goroutine
was usually on another P, so it measured no stall. A run of 100 schedules, as in CI, ends before the heap grows, and a processor has spare Ps and keeps its tables outside the heap.

A missed continuation now has no verdict if any schedule's timer was 800 ms late. The checks of routes are unchanged. With that rule, 13,000 schedules on the 2 CPUs had no failure.
The failure under the race detector was not reproduced.

### A card that has just reconnected

Another 22,000 schedules on 4 CPUs made 65,000 in this review. Three had no verdict, and seed 6689 failed. A card's FIB stream broke 46 ms before the processor lost its lease.
The successor found that "the cards have not retained the batches", and restarted every session, including two on the other card that were reported as protected.

A card discarded its journal when it joined the stream, and started another only at the next retention frame. It was probably the furthest card by then, and a successor reads only
that one. Since `bd99511`, a card gets its journal together with a rebase or restore.

### A relay that is paused through a takeover

Seed 18679 paused a card's relay 3 ms after a lost lease, and left it paused for more than the 1 s that a card waits for a successor. The card reset the connection, as it must, but the
test still required its continuation. The test now allows a graceful restart if that neighbor's own relay is blocked, the successor has not started, and the 1 s has passed.
A directed schedule reproduces it. That schedule fails without the exception, and with it if the card waits only 0.5 s. A second model reviewed it: the exception needs all three conditions, and under them a card must close the connection.

### 100,000 schedules

Seeds 1 to 58,000 ran in blocks of 1,000 or 2,000, at a low priority on three shared CPUs, where a schedule took about 125 ms of CPU time. The build had the retry of a
broken read-back (`6334c45`), and from seed 25,001 on the exception above.

| Seeds | Result |
| --- | --- |
| 55,000 | No violation, and 36 without a verdict, in 128,203 takeovers of 258,039 protected sessions |
| 18,001 to 19,000 | Ended at seed 18679, by the fault of the test above |
| 2,001 to 4,000 | Ended by the 5-minute timeout of the test binary, on one CPU's worth of time, with no violation until then |
| Those 3,000 again, and 58,001 to 100,000, with the export's chunk slots on 16 idle CPUs | No violation and none without a verdict, in takeovers of 208,594 protected sessions |
