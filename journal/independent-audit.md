# Independent audit

The lab's scenarios were written with the router, so they share its blind spots. A model that wrote none of the router
listed the promises, wrote the clients in `test/audit`, tried the documented commands, and read the takeover code.

## Findings

| Finding | Found by | Before the fix | After it |
| --- | --- | --- | --- |
| A restarted card that lost the processor between its snapshot and its settings expired all routes, and the read-back preferred that card. | Reading, then `crash-in-card-restore` | The takeover was not graceful, and 9,692 probes were lost | 0 lost |
| Withdrawals of expired routes were held during the router's own recovery. | `markers-missing` | 24 s after the deadline | 0.54 s |
| With a takeover 1 s before that deadline, they queued behind the table transfer. | `markers-missing` | 2.15 s | 1.24 s |
| A commit with a redacted password undid a concurrent, acknowledged password change. | Reading, then two API clients | 2 of 20 | 0 of 100 |
| Cards kept no routes if only single neighbors had `graceful_restart`. | Reading | Not run | No FIB change |
| A new neighbor could inherit the owed marker of the source ID that it reused. | Reading | Never reproduced | |

The first one needs a quiet network and a crash within about 50 ms. Delays counted from the card's status missed that
window four times out of four. Counted from the processor's log line, one of three crashes hit it.

## The run on b9d63fe

At 60 x 1M, in three parts, 14 of 17 scenarios passed and none of 14.9 million probes was lost. In `stale-checkpoint`,
`repeated-crashes` and `empty-disks`, 551 probes were 50 to 98 ms late, and recovery took 12 s. On an earlier commit the
same three had at most 36 ms and about 4 s. The virtual machine's other 16 cores were overloaded, with a 15-minute load
average of 129.

## The run on 3c662db

16 of 17 scenarios passed, including those three, and the longest delay was 35.5 ms. `markers-missing` failed: after a
takeover 1 s before a neighbor's deadline, withdrawals came 2.94 s late. Nothing is selected until the read-back entries
are loaded, and the load competed with sixty importers. It now runs first when a deadline is less than 3 s away. Side by
side, in one run each, the last withdrawal came after 2.10 s without that change and after 1.21 s with it.

## The run on dd7a84e

Again 16 of 17 passed. None of 12.8 million probes was lost, and the longest delay was 34 ms. In `markers-missing` the
cards stopped forwarding after 0.78 s, down from 2.17 s, but two UPDATEs came after 2.000 and 2.003 s, so it still
failed. The other 16 cores ran unit tests. The guess was the socket buffers that the table transfer
fills, and [it was wrong](late-withdrawals.md).

## Release 0.2.0

Another model that wrote none of the router read the changes since 0.1.0, followed the README without root on two
cores, and added five scenarios and a limit for replacing a stopped processor.

| Finding | Found by | Before the fix | After it |
| --- | --- | --- | --- |
| During a port change, the fast path watched a socket that it did not read. It spun at its real-time priority, above the thread that had to finish the change. | Reading, then `port-changes` on one core | All cards stalled for 1.08 s at a time: 27 BFD failures, 11,311 probes lost | 0 lost, longest delay 9 ms |
| The limit on that priority counted a bundle from another card as one packet. | Reading | Not run | |
| With `enforce_first_as` on by default, an upgrade would drop a route server's routes, and 0.1.0 cannot commit the exception. | Reading | Not run | Off by default |

The first one needs a packet within a short window. `commits-in-recovery` missed it, and so did 20 commits under a
burst of packets each millisecond. Evenly spaced packets hit it in the first run.

One guess was wrong: that a takeover 3.5 s before a deadline would withdraw too late, because it waited for imports
before it loaded the FIB. It took 0.94 s.

| Commit | Run | Passed | Longest delay | Last withdrawal |
| --- | --- | --- | --- | --- |
| 0.1.0 | `saturated-cpus` | No: all 60 neighbors lost their connection | 34 ms | |
| a08bf7a | As root | 20 of 21, see the first mistake below | 23 ms | 1.38 s |
| a08bf7a | Without root | 7 of 7 | 30 ms | |
| dbe2fd2 | As root | 21 of 21 | 20 ms | 1.10 s |
| dbe2fd2 | Without root | 7 of 7 | 30 ms | |
| 0722c48 | As root, grace period of 120 s | 21 of 21 | 24 ms | 1.27 s |
| 0722c48 | Without root, grace period of 120 s | 7 of 7 | 31 ms | |

No probe was lost in these runs. None of them was repeated. A first launch of the last one ended before it started a
router, because its working directory lacked `testdata`.

## The long scenarios on 0722c48

One run each. The three `expiry-*` ran at the same time, on 8 cores each. All six passed, and lost no probe.

| Scenario | Longest probe gap | Converged after End-of-RIB | Withdrawn after expiry |
| --- | --- | --- | --- |
| `f2-two-cores` | 11.1 ms | 0.72 s | |
| `f2-two-cores-unpacked` | 15.2 ms | 1.73 s | |
| `f3-full-table-two-cores` | 10.3 ms | 1.20 s | |
| `expiry-both-processors-dead` | 21.1 ms | | 0.05 s |
| `expiry-helper-switchover` | 18.3 ms | | 0.05 s |
| `expiry-restarter-never-finishes` | | | 0.14 s |

[`mass-link-failure`](mass-link-failure.md) failed all three runs. Its session steps, P4 and BFD held, and the final
FIBs and advertised routes were right.

| Run | Recovered after | Advertisements | Forwarding | P2 |
| --- | --- | --- | --- | --- |
| 1 | 57 s | 31,178 UPDATEs without a change | 23 of 9,186 probes lost | Not exercised |
| 2 | 61 s | 31,637 | 17 of 8,626 | 5 routes withdrawn |
| 3 | 45 s | 5,097 | Held | Not exercised |

A probe that leaves by the wrong neighbor counts as lost, and the listed evidence shows such probes. The five withdrawals
went to `primary-4`, `-5` and `-7`, for prefixes whose final best path is from `primary-3`. That fits a selection made
while the end of that neighbor's table was still unread, but we did not trace it.

## Review of the checker's corrections in 1a95a44 and 28ad032

A model that wrote neither compared the builds of d6ec513 and 0722c48.

| Input | Before | After |
| --- | --- | --- |
| The record of 16 machines | 1,488 violations of P1, and 5 other violated verdicts | The same counts |
| The record of 3 machines that saved 1.2 s apart | 1,832 probes lost | 0 |
| The same without machine 0 | 4,688 wrong FIB entries | 0, with a warning |
| All 3 machines, with 253,144 FIB entries deleted, stable or not | All reported | All reported |
| All 3, with 352 gaps of 100 ms, up to 0.36 s before the first save | All reported | All reported |
| All 3, with 54 later gaps | 30 more violations | None |
| The 16 machines, with the end in one manifest moved from 1,325 s to 191 s | 1,488 violations of P1 | **P1 and Forwarding not exercised, with no warning** |
| A lab whose cards stop for 0.4 s, 12 s after `heal` of an `external` fault | No violation | P2 and BFD violated |

The excuse for a missing machine never applies to a complete record, and `heal` is stricter. The truncation of probes is
as strict only until 200 ms before the first save. It has no bound and no warning, and includes flows that never touch
the machine that saved first. One old record among the machines therefore hides every later probe gap.

## Mistakes in the audit

- `crash-before-expiry` first compared the tables while a connected neighbor still owed End-of-RIB, where P3 does not
  apply. It now compares them once the router stops waiting, 10 s before the grace period ends. A model that did not
  write the correction checked it.
- It expected four cards to keep forwarding after the other four and both processors crashed. They cannot tell that from
  a partition, and stop on purpose. The scenario now requires no loss with three cards, and convergence with four.
- Its own BFD sender stalled for over 150 ms during the first transfer of 60 tables, and the cards rightly signaled
  Down. The first guess, a forced garbage collection, was wrong.

  | Change, cumulative | BFD failures in each cold start |
  | --- | --- |
  | None | 38, 20, 33 |
  | Heap faulted in beforehand, no allocation in the sender | 1, 0, 0, 0 |
  | Fewer runnable speaker threads than cores | 0 in all runs since |

  The last change makes the speakers the bottleneck: the last End-of-RIB arrives after 4.1 s instead of 3.1 s. The
  audit's recovery times are therefore no benchmark.

## Review of the corrections in 2f4a31f

A model that wrote neither the audit nor the corrections read their diff. No limit or check was loosened.

| Correction | Verdict |
| --- | --- |
| Prefaulted heap, and a BFD sender without allocation | As strict. A stall of the sender is only logged, and excuses no failure. |
| At most one runnable speaker thread fewer than cores | The same tables, churn and limits, but a peak rate about a quarter lower, so F2 is lighter. Readers now also wait for a core, and that wait counts against the router's 2 s. |
| `crash-in-card-restore` counts from the log line | Stricter: it hits a window that the earlier timing missed. |
| Restarting neighbors in `both-processors-dead` | Stricter overall. One neighbor's own stale timer now excuses its sweep, up to 4 s before the others'. |

## After the last change to the router

At commit `4398a00`, as root with a grace period of 40 s, 21 of 21 scenarios passed in one run. None of 19.5M probes and 2,558
commits was lost. The longest probe delay was 29.6 ms, and the last withdrawal came 1.18 s after its deadline.

## After input coalescing and the urgent queue

A model that wrote none of the changes since `e35bf85` read them and found no defect. The audit found an older one.

`crash-before-expiry` killed the processor 55 ms before two neighbors' deadline, which passed before the successor had
connected. The cards removed 50,711 routes themselves. The successor never read those back, so it withdrew none of them,
and neighbors kept the last ones until End-of-RIB. Cards now wait 0.5 s for a successor, but at most 1.2 s past a deadline
(`5467df6`). The new `expiry-in-takeover` forces that window. The auditing model wrote this fix. Its review is below.

| Commit | Run | Passed | Longest delay | Last withdrawal |
| --- | --- | --- | --- | --- |
| 6e93b6a | As root | 20 of 21 | 18 ms | **30.5 s** |
| 6e93b6a | Without root | 6 of 7 | **55.6 ms** | |
| e35bf85 | `expiry-in-takeover`, 16 x 16,000, on two cores with the audit | No | 23 ms | **30.3 s** |
| 5467df6 | The same | Yes | 16 ms | 1.35 s |
| 5467df6 | The same, with two more cores for the router | Yes | 16 ms | 0.31 s |
| 5467df6 | `expiry-in-takeover`, 60 x 1M | Yes | 9 ms | 1.32 s |
| 5467df6 | As root | 21 of 21 | 23 ms | 1.46 s |
| 5467df6 | Without root | 7 of 7 | 30 ms | |

No probe was lost. `upgrade` in reverse, which runs the processors of `e35bf85` with the new cards, passed.

The failure without root was in `saturated-cpus`: 17 of 674,730 probes were over 50 ms late. The fix does not touch
forwarding, so the later pass does not resolve it. The load average was up to 56, and we did not trace the cause.

Two cases were only read. A processor that stops just before a deadline is replaced after 1 s, and another 1.3 s would
exceed the 2 s. And a successor that adopts an expired deadline flushes that neighbor, including its refreshed routes.

The RIB's property tests selected urgent prefixes 9 times in one run, by chance, and never reached the flush threshold.
`TestChangesDuringLongPassMatchModel` reaches both, and failed for six of seven injected bugs. It missed one that cleared
the dirty bits of adjacent prefixes.

## Release 0.3.0

A model that wrote none of the code audited `7c02418`. As root, 20 of 22 scenarios passed. Without root, 7 of 7 passed, with
a longest delay of 44 ms. No probe or commit was lost, and no table differed.

| Failed scenario | Probes over 50 ms | Longest delay | Forwarding ended | Last withdrawal | Late route changes |
| --- | --- | --- | --- | --- | --- |
| `expiry-in-takeover` | 7 | **51.9 ms** | 1.73 s | **4.67 s** | 77,169 |
| `crash-before-expiry`, first crash | 12 | **53.3 ms** | 0.31 s | **3.24 s** | 49,109 |
| `crash-before-expiry`, second crash | 0 | 34.3 ms | 1.57 s | **2.95 s** | 24,748 |

The failures fell within two minutes, in which the last End-of-RIB took 15 s or more, against 6 to 14 s before. The audit's own
sender stalled for 46 ms once. Soon afterwards the hypervisor took up to 8% of all 32 cores' time, but that was not sampled
during the failures. A small lab ran on other cores meanwhile.

To look for a regression, `expiry-in-takeover` then ran alone, once with each build. The last withdrawal came after 1.50 s with
`7c02418` and after 1.61 s with `5467df6`. That fits a shortage of CPU time but does not prove it, because these routers had not
been through the earlier scenarios. The failures stand.

### Review of four commits

| Commit | Verdict |
| --- | --- |
| `5467df6`, a deadline during a takeover | No defect found. Without a processor, a card waits at most 1.2 s past a deadline. A successor that connects in time takes over the sweep, so forwarding then ends only as fast as it loads the FIB: 1.73 s above. |
| `2d592f9`, new prefixes first | It changes only the order of a pass. Lost destinations now share the first group with all new prefixes, so a large new table can delay their withdrawal. This was not measured. |
| `c21779b`, the checker | At least as strict. It only raises the overlap, and neither the lost count nor the gap can decrease with that. |
| `4d6848b`, input pacing | A low limit expires hold timers, see below. |

Input pacing ran in two labs on loopback addresses, where one card received four tables of 100,000 prefixes.

| `card_input_mbps` | Result |
| --- | --- |
| -1, `.nan`, `.inf` | Refused with the file, line and field |
| 8, 16 | 8.1 and 8.2 Mbit/s, 15.3 Mbit/s |
| 8, then 16 by a commit during the transfer | 17.5 Mbit/s over 0.8 s, and no flap |
| 2 | A hold time of 3 s expired repeatedly. |
| 0.5 | A hold time of 9 s expired too. |
| 0.05 | The default of 90 s expired too. The two sessions with short hold times lost all routes after the grace period. |
| 0.01, with SIGSTOP | The card fenced the processor after 0.9 s, and BFD stayed Up. |
| 0.01, then unlimited by a commit | Two sessions stayed blocked for 85 s more, until their hold timers expired. |

A connection relays up to 256 KiB and then waits for that many bytes, behind the card's other connections. The processor
receives nothing from it meanwhile, and a new limit does not shorten a wait that has begun.

## The run on e2fcc98

A model that wrote none of the code ran the audit once, as root, and 16 of 20 scenarios passed. It stopped the run for lack of
time, so `markers-missing` and `both-processors-dead` have no result. Steal time over all 32 cores, sampled every 2 s, averaged
2.5% and peaked at 6%. It was 2 to 4% around the late withdrawals.

| Failed scenario | Violation | Last withdrawal |
| --- | --- | --- |
| `port-changes` | P3: all 68 tables differed. The listed neighbors lacked a route. | |
| `stale-checkpoint` | P1: 1,351 probes were lost or left by the wrong neighbor. | |
| `expiry-in-takeover` | P3: 67 tables differed after the neighbors returned. The listed neighbors lacked a route. | 1.71 s |
| `crash-before-expiry`, first crash | P1: 1 probe was lost. P2, P5: 466 route changes were late. | **2.09 s** |
| `crash-before-expiry`, second crash | None | 1.50 s |

Both P1 failures directly followed a P3 failure and began before their own crash, so they may have inherited wrong FIBs.

Reading found a defect in `e2fcc98`. `separateUnprotected` concatenates two ascending lists, so a selection batch that spans
both can be unsorted. `pathMatrix.reset` and `column.Reader.Reset` require ascending IDs, and otherwise can miss a path or read
another prefix's. That fits the missing routes, but no experiment has linked the two. The cause of the late withdrawals remains
unknown, and one run does not show that the new order shortened them. The bound on paced reads was only read, not run.

## The run on 6551f2a

`857c7e5` restored `internal/processor/rib/selector.go`, and `git diff 5467df6 6551f2a -- internal/processor/rib` is empty. A model that wrote none of
the code ran the unchanged audit once, as root, on an otherwise idle machine. 21 of 22 scenarios passed. In `expiry-in-takeover`,
one neighbor read three route changes 20 ms past the limit of 2 s.

| Scenario | Forwarding ended | Last withdrawal |
| --- | --- | --- |
| `restarters-expire` | 0.42 s | 0.89 s |
| `expiry-in-takeover` | 0.83 s | **2.02 s** |
| `crash-before-expiry`, first crash | 0.19 s | 0.89 s |
| `crash-before-expiry`, second crash | 0.71 s | 1.49 s |
| `markers-missing` | 0.33 s | 1.59 s |
| `both-processors-dead` | 0.45 s | |

Steal time over all 32 cores, sampled every 2 s, averaged 0.1% and peaked at 1%. It was 0% around the late changes, so the
samples do not support hypervisor contention as their cause, which remains unknown. The restored selector is not enough to hold the
limit. The 21 scenarios that `5467df6` passed in one run did not include `expiry-in-takeover`. At 60 x 1M, that scenario has passed
its three runs alone (1.32, 1.50 and 1.61 s) and failed its three runs after the other scenarios, once for wrong tables.

The wrong tables and lost probes of `e2fcc98` did not recur. That fits the unsorted batch as their cause, but one run does not prove it.

| Measure | `7c02418` without root | `7c02418` | `e2fcc98` | `6551f2a` |
| --- | --- | --- | --- | --- |
| Scenarios passed | 7 of 7 | **20 of 22** | **16 of 20** | **21 of 22** |
| Probes lost | 0 of 7.2M | 0 of 24.8M | **1,352** of 21.0M | 0 of 24.0M |
| Longest probe delay | 44 ms | **53 ms** | 37 ms | 18 ms |
| Longest BFD gap | 75 ms | 76 ms | 61 ms | 55 ms |
| Scenarios with wrong tables | 0 | 0 | **2** | 0 |
| FIBs final after | 1.11 s | 1.34 s | 1.15 s | 1.09 s |
| Stopped processor fenced after | 1.05 s | 1.03 s | 1.03 s | 1.03 s |
| Acknowledged commits lost | 0 of 933 | 0 of 2,005 | 0 of 2,098 | 0 of 2,677 |
| Last forwarded probe after a deadline | Not exercised | 1.73 s | 0.81 s | 0.83 s |
| Last withdrawal after a deadline | Not exercised | **4.67 s** | **2.09 s** | **2.02 s** |

## The run on 49f8d38

This commit has the [changes for an expiry during a takeover](late-withdrawals.md) and the two fixes below. A model that wrote none
of the code ran the unchanged audit once, as root, on an otherwise idle machine. All 23 scenarios passed, including `upgrade` from
`e35bf85`. None of 27.3M probes and 2,998 acknowledged commits was lost, and no table differed. The longest probe delay was 27 ms,
in `kill-cards`, and the longest BFD gap 57 ms. FIBs were final after 1.13 s, and a stopped processor was fenced after 1.03 s.

| Scenario | Forwarding ended | Last withdrawal | The same on `6551f2a` |
| --- | --- | --- | --- |
| `restarters-expire` | 0.43 s | 0.84 s | 0.89 s |
| `expiry-in-takeover` | 0.39 s | 0.56 s | **2.02 s** |
| `crash-before-expiry`, first crash | 0.11 s | 0.76 s | 0.89 s |
| `crash-before-expiry`, second crash | 0.26 s | 0.44 s | 1.49 s |
| `markers-missing` | 0.10 s | 0.66 s | 1.59 s |
| `both-processors-dead` | 0.50 s | | |

Steal time, sampled every 2 s, averaged 2.3% of all 32 cores and peaked at 9%. On the 16 cores in use it averaged 4.2% and peaked
at 17%. This is the first pass of `expiry-in-takeover` after the other scenarios at 60 x 1M. The run does not resolve the failures
without root, at a high steal time, or after SIGSTOP just before a deadline, because it repeated none of those conditions.

### Review of the expiry changes

A second model reviewed them before the run, proved two defects with tests, and fixed them.

| Fix | Defect |
| --- | --- |
| `944b6a0` | The export to a late session livelocked if it had missed more than 65,536 repairs. |
| `49f8d38` | A held export also held a late session's withdrawals. |

It left four suspicions unproven:

- After one expiry, withdrawals precede announcements in each batch for the rest of the epoch.
- A restored card does not get the expiry log.
- A spilled repair loses its priority.
- A session's close waits for a paused import.

The auditing model read both fixes and found no new defect, but one limit, which it did not test. Above 65,536 missed repairs, the
first batch holds the prefixes without a route and one of the eight parts of the others. The other seven wait for the end of a hold
and for the table transfer, so the neighbor keeps their expired attributes until then. They include replacements that reach this
neighbor as withdrawals, because it is their source or its export policy rejects them.

## Nonstop routing

A model that wrote none of the new core extended the audit to both recovery modes, and read the replication, the card link and the relay.

### Findings

| Finding | Found by | Before the fix | After it |
| --- | --- | --- | --- |
| A card applied a retention frame of the dead processor after it had fenced the relay, and so reset every connection that waited for the successor. | `crashes-in-table-resend` at 60 x 1M on `eaba681`. The core's author found it at the same time. | 30 of 60 protected sessions reconnected, on four cards | None |
| One kill during a table transfer made thousands of UPDATEs suspects of being [fatal](nonstop-routing.md#a-fatal-update). Each was later applied alone, after a round trip to the cards. | Reading, then `crashes-in-table-resend` at 16 x 300,000 on `aad0a64` | A graceful restart had not ended after 18 s, instead of 0.35 s. Under nonstop routing, tables were wrong after 5 s. | See the next row |
| The first fix removed the round trips but kept the suspects, so some message was alone for much of the next transfer. | Reading, then `repeated-crashes` at 24 x 400,000 on `fb42a99` | In 1 of 4 runs, four outside kills held an innocent neighbor down for 10 minutes. At 60 x 1M, recovery took 8 to 9 s. | 0 of 5 runs, and 2.6 to 3.4 s |

The auditing model wrote the last fix (`4477a40`), so its own runs are no independent check of that commit.

These suspicions from reading became scenarios, and were wrong: that a successor brings back the routes of a session which ended just before the crash,
that a standby which is applying a policy misses the cards' 1 s, and that fingerprints from a time without nonstop routing cause a resend.

### Can the new checks fail?

One run of `kill-active` and `withdrawals-in-flight` against each broken router, at 12 x 20,000:

| Failpoint | Checks that failed |
| --- | --- |
| `lose-input-message` | Order, tables |
| `lose-resumed-withdrawal` | Tables |
| `lose-standby-path` | Forwarding, routes, tables |
| `repeat-table-transfer` | Continuity |
| `restart-protected-sessions` | Sessions, continuity |

### Changes to existing scenarios

No second model has reviewed these.

- All five scenarios with a deadline failed at first. They expected the routes of a neighbor that reconnects to expire at its Restart Time, which now bounds
  only the reconnection. That neighbor now restarts 30 s earlier, so that its grace period ends at the same point of the scenario. The 2 s are unchanged.
- Routes now vanish when a connection is lost instead of before each crash, because a continued session sends no table. One fallback path of each prefix never vanishes.
- `markers-missing` kills both processors at first under nonstop routing, since its helpers would otherwise not reconnect.
- A processor may have two more threads above the slow path, without a real-time priority. They report its exit.
- The limit for replacing a stopped processor compared with the first epoch of the step, so an earlier takeover satisfied it. It now uses the stopped epoch.

### Review of the changed tests

Every test and scenario that removed or changed a line since `01f17d4` was read. No seed, time limit or load of a fault scenario was loosened. These became weaker:

| Test | Change | Verdict |
| --- | --- | --- |
| The checker's `expiry at a neighbor that cooperated` (`301e974`) | A cooperating neighbor's stale timer may now expire while another neighbor's table is missing. That was a violation of P2. | With cause. A new check of the audit saw the same in `markers-missing`: an earlier End-of-RIB would sweep the absent neighbor's routes before their deadline. It now has the same exception, and no other route is swept. |
| `overlap-rapid-crashes` | It waits for protection, so under nonstop routing no kill precedes the read-back, as its description says. | Unchanged with graceful restart alone. The audit's `repeated-crashes` does not wait. |
| `f2-*`, `f1-checkpoint-lag`, `feature-*` | Under nonstop routing they no longer require 100 changes during the recovery, and eight `f1`, `f2`, `trap` and `overlap` scenarios run only without it. | With cause: there is no resend. Most require no reconnection instead, and CI runs both modes. |
| `TestSendHoldTimerExpires` | The kernel now enforces that timer, and the new test checks the socket option. | No test sees a session end for that reason. |
| Three RIB and recovery tests of held exports and paused imports | Deleted with those mechanisms | With cause |

## Release 0.4.0

Another model that wrote none of the router read the changed tests and the nonstop routing code, followed the README without root on two cores, and ran the audit.

### The runs on c7eee4a

As root at 60 x 1M, with both modes side by side on 16 CPUs each. The full runs began with an upgrade from 0.3.0. None was repeated.

| Mode | Scenarios | Passed | Probes lost | Longest delay | Last withdrawal |
| --- | --- | --- | --- | --- | --- |
| Graceful restart | All | 32 of 32 | 0 of 39.9M | 47.4 ms | 1.23 s |
| Nonstop routing | All | **45 of 46** | 0 of 45.4M | 27.4 ms | 1.62 s |
| Graceful restart | `slow-neighbors`, grace period of 120 s | Yes | 0 of 2.0M | 14.6 ms | |
| Nonstop routing | The same | **No** | **162,222** of 2.3M | 17.9 ms | |

- In `quiet-switchover`, only 12 of 60 protected sessions continued, and the others restarted gracefully. The successor refused none, so it no longer held them.
  That fits the cause that `080e70f` removes: a processor that stepped down told the standby to drop the sessions that closed with its epoch.
- In `slow-neighbors`, 8 s after the second kill, the audit's own BFD senders were silent for over 150 ms, and the cards took 29 links down, as they must.
  Steal time was 12% of all 32 CPUs then, and 1.5% on average. The failure stands.

### Findings

| Finding | Found by | State |
| --- | --- | --- |
| A commit that arrived during a takeover reset none of the continued sessions, so they kept, for example, their old hold time. | Reading, then `TestCommitDuringATakeoverResetsItsSessions` | Fixed by the reviewing model |
| `go test ./...` failed without root, because the kernel requires `CAP_NET_ADMIN` for a filter on a TCP socket. | The README | The test has a namespace, and the card names the capability. |
| Sessions were reported as protected while another card, which had just reconnected, retained no FIB batches. | [The simulation](nonstop-model.md#a-card-that-has-just-reconnected) | Fixed in `bd99511` |

A fleet once logged that a message "ends the connection" on the standby. By the code, that is no NOTIFICATION, which closes the connection before it is recorded. It is
probably the OPEN that a copy replayed before `a54a8f6`, or an import error, which has the same text.

A real OOM kill was not tested: the machine had no memory cgroup that was the test's to use.

### Second review of the changed tests

| Change | Verdict |
| --- | --- |
| The scenarios of 0.3.0 | No seed, limit or load changed with graceful restart alone. The changes for nonstop routing, and those listed under the first review, have a cause in the design. |
| `5438326` and `7ef59d2`: two scenarios tolerate whole verdicts for late changes | Too wide: a withdrawal or a duplicate of a prefix that never changed would pass. Both now require `stable_route_event_count` to be 0, and a wrong next hop counts as a wrong route. |
| `f32d034`: End-of-RIB may sweep a prefix for which the receiver has a path | Too wide. That path must now have been the best of those that the router knew. |
| `af9d19a`: a recovery may advertise a route that is not the best | With cause: it is a documented limit of P3, and an older version still fails. |
| `01c8983`: the simulated standby stops before the cards fence | Weaker than the router, where a card's timeout can come first. A processor that resumes in that window could make the standby drop sessions, which then restart gracefully. Not restored. |

`stuck-selection` failed once without nonstop routing, on 2 CPUs that a compiler also used: the processor had not resigned after 30 s. Its watchdog excludes the time spent waiting for a CPU.
It passed on 4 CPUs of its own.

### Review of the probe's send time in b23e6ad

After a failure, the audit began to measure a probe's delay from the kernel's transmit timestamp, instead of from a clock reading before the system call.
A model that did not write the change read it, and ran `kill-active` at 16 x 50,000 with one added fault in each run.

| Added fault | Longest delay | Result |
| --- | --- | --- |
| A card is stopped for 60 ms | 62.0 ms | Fails, with 43 late probes |
| A card is stopped for 30 ms | 32.2 ms | Passes |
| The sender sleeps for 70 ms between the clock reading and the system call | 4.5 ms | Passes. The old measurement would have charged this to the router. |

It is as strict. Loopback takes the timestamp before the packet reaches the card's socket, so all of the router's time counts. A missing or outdated timestamp
falls back to the earlier clock reading. The limit, the probe rate and the rule for lost probes are unchanged.

One thing was lost: the report no longer showed that a sender had stalled, and no probe can see an outage meanwhile. It now gives the longest interval between two
probes of a flow, 82.6 ms in the last run. Neither version fails on that interval.

The same model read `1f26436`, which runs the tests of `redundancy` serially. It changes no assertion, timeout or input. The tests lose only the load that they
put on each other, which none of them required. They passed with and without the race detector on two shared CPUs, in 15 and 12 s.

### Full scale at c7d9481

Both modes ran side by side, on 16 CPUs each, with an upgrade from 0.3.0. Nonstop routing passed 46 of 46 scenarios, and graceful restart 31 of 32. No probe was lost.

In `carrier-policy`, a card's status showed epoch 14, and its FIB then advanced by one batch of epoch 13. The card stored its view, which the API reports, before it fenced the old
connection. Its vote and its answers to the successor already followed the fence, so no two processors programmed it. `cb6edbc` stores the view last, with a unit test that failed before.

The same two runs at `07b9d88`, beside an hour of churn on the same CPUs, passed every scenario.

## A backbone of deployed routers

The audit covered one router with tunnel ports and eBGP, which is not what a carrier deploys. Another model, which wrote none of the router and read
only its manual and the types of its API, added `-backbone` in `146e328f`.

| Design | Verdict |
| --- | --- |
| Emulated IS-IS and iBGP neighbors around one router | Not built. It needs an IS-IS speaker, and shows nothing of how two routers react to each other. |
| A new harness with its own checks | Not built. It would repeat the speakers and the checks. |
| The same clients around three edges and two reflectors | Chosen. From outside, one AS looks like one router, so all twelve checks apply. The model of a cold start gained one step: an edge prefers its own path on a tie. |

Packet sockets on the links between the routers see the hellos, the LSPs, the TCP flags and every eighth probe. So the five new checks need no report of a router.

### Findings

| Finding | Before the fix | Fix |
| --- | --- | --- |
| A reflector whose processors returned after its grace period attracted transit traffic with an empty FIB. Its neighbors listed the adjacency 200 to 300 ms before its new LSP had the overload bit, and its old LSP passed their two-way check. | 26, 268 and 659 probes between other routers were lost, in three of three small runs. | `8f64f175` |
| At an edge's deadline for a dead reflector's routes, the cards moved them to the backup, a worse local exit, although the other reflector had the same path. | 408 and 4,023 probes left by the wrong neighbor, for 0.16 and 1.6 s, in two of three small runs. | `574fb221` |

### Mistakes in the audit

- After a loss of carrier, 47 probes were lost beyond the 50 ms. The kernel had reported it to the other router 0.83 s late, and BFD found the failure first.
  Both ends of the veth pair had the same interface index, and Linux then treats the event as not urgent. With distinct indexes the scenario passed in all four runs.
  The lead to follow: a physical device's loss of carrier may be delayed in the same way.
- The first check of order accepted no older version at an edge that rejoins the backbone. Such an edge gets a route from one reflector, and then prefers the
  other's copy, which can be older. BGP allows that, so the check now does.
- A read after `nsfr drain` has a new revision with the previous request ID in its text. The check of commits first took that for a lost commit.
- On four CPUs with a load average over 100, convergence took up to 40 s, and the audit's own BFD sender stalled. Those runs say nothing about time limits.
- Four CPUs for the clients do not suffice for graceful restart at 60 x 1M on one router. The BFD sender stalled for 290 ms, the last End-of-RIB took 20 s, and
  the neighbors had not read their tables after 5 s. That run failed, and was stopped.

### Runs

All had 8 CPUs for the routers and the clients together, on a machine whose other CPUs were busy.

| Testbed | Mode | Size | Scenarios passed |
| --- | --- | --- | --- |
| One router | Nonstop routing | 60 x 500k, 20,000 changes/s | 13 of 13 |
| Backbone | Nonstop routing | 24 x 200k, 10,000 changes/s | 27 of 28. The other was the late report of a lost carrier. |
| Backbone | Graceful restart | 24 x 200k, 10,000 changes/s | 14 of 15. Before the other's fault, 15 probes were 52 to 55 ms late, and steal time proved a stall of only 22 ms. |
| Backbone | Nonstop routing | 60 x 1M, 20,000 changes/s | 5 of 5. None of 2.4M probes was lost, and the longest delay was 24 ms. |
| Backbone, after both fixes | Nonstop routing | 24 x 200k | 3 of 3, with `reflector-expiry`. The last withdrawal came 1.3 s after a deadline. |
| Backbone, after both fixes | Graceful restart | 24 x 200k | 0 of 1 |
| One router, on 3 of those CPUs | Graceful restart | 60 x 400k, 20,000 changes/s | 7 of 8 |

The last two failures are open:

- In `reflector-crash-at-neighbor-expiry`, a reflector restarts gracefully 0.1 s before an edge's deadline for two neighbors. That edge's neighbors got the
  withdrawals within 2 s. Those of the other edges got them after 2.5 to 3.1 s, around the end of the reflector's recovery, which took 2.8 s.
- In `overlapping-restarts`, the FIBs were final 4.8 s after the last End-of-RIB, but the router's own End-of-RIB took up to 7.7 s.

### The repeat after the last fix

I, a model, ran a selection of the scenarios at full size on `363adbaf`. [The manual](../docs/audit.md#results) has the totals. **Only one router with nonstop routing passed**, and nothing was fixed afterwards.
The modes ran side by side, and one sample showed 9% steal time. Five routers shared the 8 CPUs of a backbone.

| Run | Scenarios | Failure |
| --- | --- | --- |
| One router, graceful restart | `carrier-policy`, `hung-active`, `stale-checkpoint`, `overlapping-restarts` | The FIBs were final within 2.1 s, but neighbors lacked the router's End-of-RIB after 5 s. It came 9 to 14.5 s after the takeover. |
| | `repeated-crashes` | 345 probes were up to 82 ms late. |
| | `pause-before-expiry` | Forwarding ended 9 ms after the deadline, but withdrawals after 7.9 s. 43 probes were up to 65 ms late. |
| Backbone, nonstop routing | `edge-drain-neighbors` | Changes took up to 8.7 s, and the FIBs 6.6 s. 61,750 changes of stable routes followed, which by their time are the drain's own. The tables were right after the next step. |
| | `edge-upgrade` | Changes took up to 5.3 s in the logged cases, and 142 probes were late. |
| | `reflector-crash-at-neighbor-expiry` | Withdrawals ended 3.9 s after the deadline, so that fault is not specific to graceful restart. 33 probes were late. |
| | `reflector-withdrawals-in-flight`, `reflector-expiry`, `remote-edge-expiry` | 8 to 24 probes each were late. None took a wrong exit or was lost. |
| Backbone, graceful restart | `edge-no-graceful-restart` | Some neighbors had not sent their tables after 30 s. That ended the run, so only four more scenarios ran, in a second one. |
| | `edge-drain-neighbors` | 420 routes returned to an older version, 33 s after the crash. The final tables were right. This is untraced, and may be a lagging reflector's copy. |

To tell a regression from the host, I ran three of these again while the other mode had a lighter load. They do not replace the failures. End-of-RIB came after 3.5 and 4.2 s in `kill-active` and
`stale-checkpoint`, and with release 0.5.0 after 8.4 and 9.4 s, in one run each. The withdrawals of `pause-before-expiry` ended after 1.98 s, which leaves no slack.
