# Thirty links that fail at once

**Problem.** A stall of its host failed about 30 BFD sessions of one reflector. The links returned at once, but the BGP
sessions stayed in OpenConfirm for more than 70 s.

We reproduced it with 30 of 57 full feeds cut for 500 ms during a burst, on a router with one core. The sessions were
still in OpenConfirm after 6 s, and a commit ended with an unknown outcome.

**State.** `scenarios/long/mass-link-failure.yaml` passes on a quiet host, and its last UPDATEs are late on a contended one.
The changes under [Tables](#tables) made it pass 5 of 9 runs, and were removed.
Without them it failed 3 of 3, with 5,097 to 31,637 late UPDATEs. Two runs lost 17 and 23 probes, and one withdrew 5 routes
that the checker held to be unchanged. [The third attempt](#third-attempt) has the current design.

## Sessions

**Wrong guess.** Each flush might wait for a selection pass of its own. They share passes. One pass is simply long: it
rewrites 1M entries on eight cards, which took more than half of the core.

| Change | Result, one or two runs each |
| --- | --- |
| A pass yields its lock between batches | Five commits were acknowledged during the run, instead of one. |
| A flush with no deadline to clear does not wait for the cards | No change. The connection closes 8 ms before BFD fails, which starts a grace deadline. |
| A new session does not wait for the flush, unless that deadline has expired | Every session was Established within the 5 s that the scenario allows. |

The old deadline stays on the cards until they hold the flush. A crash in that time applies it to the new routes, which
errs on the side of P5.

Most sessions still learned of the BFD failure up to 2 s late, because each card's report waited for `rib.SetPorts` and
for commits. By then 26 of them had reconnected, and the late report reset them. Sessions and the RIB now get the
reports from separate goroutines. The two session steps then passed in all 23 runs. We also suspected that the flushes
wait for `RIB.configuration`. They do not take that lock.

## Tables

The lab estimates 1.8 cores for the burst, and the router has one. A profile of the 42 s after the cut:

| Work | Seconds |
| --- | --- |
| Programming eight cards | 6.5 |
| Relay | 6.3 |
| Import | 6.1 |
| Selection | 5.7 |
| Forwarding and BFD | 5.1 |
| Export | 3.7 |
| Commits, status requests, the Go scheduler and the rest | 8.4 |

Five passes of 0.8 to 1M prefixes took up to 11 s each. The socket buffers hold the last tenth of each table, so
End-of-RIB is sent about 3M routes before it is read. The "UPDATEs without a change" are late, not wrong: they coincide
with the last passes, and every run ended with all 58M advertised routes right.

Each row includes the ones above it. The time runs from the cut until the network has recovered.

| Change | Runs | Finding |
| --- | --- | --- |
| Only the fixes for sessions | Failed in 42 s | 73 late UPDATEs |
| The import filter also compares the BGP Identifier of a tied path | Failed in 52 s, passed in 46 s | The last passes shrank from 481,000 prefixes to 140,000 or less. It costs 4 bytes for each prefix. |
| Defer new paths in the first three quarters of a returning table, and throttle the rest | Passed in 40 s | Each neighbor released its own paths, which made two long passes. |
| One set of deferred prefixes | Passed in 42 s | The pass for the failure ran twice. |
| A batch clears the newer marks of its prefixes, and one timer serves all transfers | Passed in 42 s, failed in 38 s | A new prefix was still missing 10 s into the pass for the failure. |
| New prefixes go first, and small sets of newer changes overtake a pass | Passed in 31, 32, 36 and 44 s, failed in 45 s | Releasing everything at once stopped the 30 imports for 10 s, and a change among their input took 12.5 s. |
| Release gradually, from 55% to 85% of a table | Passed in 38, 38, 42, 42 and 52 s, failed in 63, 65, 70 and 70 s | 1,338 to 7,011 late UPDATEs in the failures, with late withdrawals in three and 5 lost probes in one |

The runs shared their host with other work and did not alternate. One binary took 38 s and, 20 minutes later, 70 s, for
a reason that we did not trace. The times therefore show no gain in the time to recover.

**Rejected: eight transfers finish at a time.** End-of-RIB then waited at most 1.4 s in the buffers instead of 4.5 s.
But changes of the waiting neighbors were more than 10 s late, and both runs violated P2.

**Not built: defer until End-of-RIB.** The one pass that follows takes 7 to 10 s on this core.

**Costs.** A better path of a returning table is used later, while its prefix has a best and a backup path. A throttled
session also reads its withdrawals, and the end of its connection, later. In two alternating runs of three kills each,
recovery took 1.89 to 2.64 s before and 2.29 to 2.59 s after. The p99 of churn was 14.8 and 13.6 ms before, and 13.5 and
14.0 ms after. The first of these runs preceded the gradual release.

**Decision.** The tie filter (commit `c265a2c`) and the deferral (`1254dd3`) were removed again. They add about 230 lines to
the most delicate code and shortened no recovery. The throttle delays withdrawals on every router, for a case in which the
router has half the CPU that its burst alone needs. `f2-two-cores` also converged later with them, in 2.03 s in one run.

**What remained.** Draining the buffers took up to 3.5 s in the passing runs that measured it, and 4.3 s in a failing one,
which leaves too little of the 5 s for selection and export.

## Second attempt

**Lost probes.** We traced two destinations in the records. Each was a new prefix that a transit neighbor announced
after the cut, and that was not installed 11 and 22 s later. Its probes had no route, or followed the covering one. The
UPDATEs of one stable prefix came 21 s apart, so a pass took about that long, with 5 to 16% of the core. A change waited
for the running pass, and a new prefix, whose ID is the highest, also for most of the next. The 5 withdrawals did not
recur and remain untraced.

| Change | Reason |
| --- | --- |
| Coalescing | Churn arrives one message at a time, and each cost three `splice` calls and two wakeups. While passes are 25 ms or more apart, the processor lets the cards hold a series of small messages for 25 or 50 ms. `SO_RCVLOWAT` exempts bulk input. |
| Sorting | A worker programs the changes of 32,768 prefixes at once, in address order. |
| Urgent queue | Withdrawals, replaced paths and prefixes without a backup are selected between the rounds of a long pass. Nothing is deferred or throttled. |

The runs shared their host with other work and did not alternate, so the times are indications. The last three columns are
CPU seconds from the start of the burst until recovery.

| Build | Result | Recovery | Relay and Go scheduler | Programming on cards | Card links |
| --- | --- | --- | --- | --- | --- |
| Before | Failed: 295 late UPDATEs, 2 lost probes | 53 s | 13.1 | 7.8 | 1.1 |
| Before | Failed: 11,126 and 14 | 51 s | 12.8 | 7.3 | 1.0 |
| Before | Failed: 12,680 and 10 | | | | |
| Before | Failed: 25,004 and 14 | 76 s | | | |
| Before | Failed: 18,645 and 23 | 71 s | | | |
| Before | Failed: 17,334 and 26 | | | | |
| Coalescing | Failed: 0 and 2 | 30 s | 3.9 | 5.4 | 0.8 |
| Coalescing, sorting | Passed | 34 s | 5.1 | 5.1 | 0.2 |
| Those two, tie filter | Failed: 0 and 2 | 38 s | 5.7 | 5.7 | 0.3 |
| Those two, tie filter, urgent queue | Passed | 27 s | 3.7 | 4.1 | 0.2 |
| Those two, urgent queue (kept) | Failed: 13 and 0 | 30 s | | | |
| The same | Failed: 9,555 and 0 | 41 s | | | |
| The same | Passed | 29 s | | | |
| The same | Failed: 32,263 and 111 | 38 s | | | |
| The same | Failed: 17,109 and 7 | | | | |
| The same, five more runs | Failed: 1 to 9,154, and 0 to 2 | 33 to 42 s | | | |
| New prefixes early in a large pass (`2d592f9`, removed), four runs | Passed three times. Failed: 367 and 0 | | | | |

Coalescing gives most of the gain. Sorting shows only on the card links.
The tie filter again showed no gain by itself, and stays out.

**Costs.** In three alternating runs on a quiet host, recovery on 8 cores took 1.71 to 1.98 s before and 1.71 to 1.88 s
after, and peak memory grew by 33 MiB. The p99 of churn was 7.9, 7.9 and 8.6 ms before, and 7.7, 8.1 and 15.1 ms after.

The last row fixes a new prefix that arrived just before a long pass. It was not in the urgent queue, and was selected last.
That explains why no probe was lost, but not why fewer UPDATEs were late, which probably reflects a quieter host.
It put new prefixes in one list with lost destinations, and the next audit had late withdrawals. Appending them to that
list instead (`e2fcc98`) broke the rule that the IDs of a batch ascend: the audit found wrong tables, and processors of a
fleet panicked. Both were removed. A third list is the obvious next step.

**What remains.** The last UPDATEs can still miss the limit of 5 s, and probes then leave by the previous best path. A new
prefix that arrives just before a long pass is still selected last.
Not tried: smaller buffers between a card and the processor, and one descent of the FIB for consecutive changes of a node.
Descents are 3 of the cards' 5 s.

## Third attempt

**Cause.** The profile is flat: forwarding and BFD take 22%, import 13%, selection 11%, export 10%, the relay 10% and FIB
programming 9%. No single saving helps much, so we traced passes and End-of-RIB. Two delays add up:

- About 1.5 MB of each table wait in five socket buffers and pipes, and in the session's read buffer.
- Import outran selection. The last two passes still had 914,000 and 737,000 prefixes.

| Change | Effect |
| --- | --- |
| Third list | A large pass selects lost destinations, then new prefixes, then the others. Each list ascends. |
| Tie filter | Restored from `c265a2c`. The last passes shrank to 263,000 and 160,000 prefixes. We had rejected it twice for not shortening the recovery, which was the wrong measure. |
| [One descent](fib-layout.md#large-passes) | About 20% less time for each FIB change. |
| Quota | During a pass of several rounds, table transfers import 5 routes for each selected prefix. With 3, passes at End-of-RIB then have about 100,000 prefixes. Imports of fewer than 1,024 routes, and recovery mode, are exempt. |
| [Small buffers](relay.md#less-buffered-input) (`1323a10`, removed) | End-of-RIB was read about 1 s sooner, but the main job took more CPU time. |

The runs shared a host with a load average of 12 to 230, and one sample showed 26% of steal time on the
router's CPU. Recoveries took two to five times as long as in the second attempt. Runs with the same number ran side by
side, on four CPUs each, and only they are comparable. *Lag* runs from the nth End-of-RIB sent until the end of the first
pass that starts after the nth is read, at its maximum. "All" is the first three changes, and "quota n" adds a quota of n.

| Run | Build | Recovery, s | Lag, s | Late UPDATEs | Lost probes | Late withdrawals |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | Before | 69 | | 37,333 | 153 | 217 |
| 2 | Before | 95 | 12.9 | 27,783 | 35 | 4 |
| 3 | Third list, tie filter | 89 | 14.3 | 15,052 | 8 | 13 |
| 4 | Quota 5, granted before each round | 83 | 8.0 | 2,754 | 0 | 0 |
| 4 | The same, small buffers | 84 | 7.4 | 1,768 | 0 | 0 |
| 5 | **Quota 3** | 115 | 6.7 | 134 | 0 | 4 |
| 5 | Quota 3, small buffers | 104 | 5.5 | 41 | 0 | 5 |
| 6 | Quota 3, exempt above 1/8 | 58 | 6.9 | 17,317 | 71 | 0 |
| 6 | The same, small buffers | 64 | 7.1 | 28,293 | 299 | 0 |
| 7 | Quota 3, exempt above 1/3, small buffers | 108 | 10.4 | 5,188 | 2 | 27 |
| 7 | Quota 4, small buffers | 132 | 15.5 | 4,716 | 8 | 32 |
| 8 | Before | 65 | 10.0 | 34,695 | 95 | 0 |
| 8 | Third list | 65 | 10.2 | 43,659 | 36 | 0 |
| 9 | Quota 3, small buffers | 101 | 7.0 | 557 | 0 | 0 |
| 9 | Quota 5, small buffers | 104 | 6.1 | 426 | 0 | 0 |
| 10 | Third list, tie filter | 107 | 10.0 | 8,205 | 4 | 0 |
| 10 | All | 100 | 8.2 | 5,203 | 6 | 0 |
| 11 | Before | 133 | 12.3 | 27,388 | 111 | 26 |
| 11 | Quota 5, small buffers | 158 | 10.4 | 2,903 | 0 | 17 |
| 12 | Before | 76 | 13.2 | 61,856 | 289 | 1 |
| 12 | **Quota 3** | 86 | 9.7 | 4,112 | 0 | 0 |
| 13 | All | 85 | 9.8 | 9,721 | 14 | 23 |
| 13 | **Quota 3** | 90 | | 7,887 | 4 | 5 |
| 14 | All | 68 | 8.0 | 7,549 | 0 | 0 |
| 14 | **Quota 3** | 71 | | 114 | 0 | 0 |
| 15 | **Quota 3** | 89 | | 4,280 | 0 | 0 |
| 16 | Before | 75 | | 26,781 | 27 | 6 |
| 16 | **Quota 3** | 85 | | 838 | 0 | 0 |
| 17 | Before | 66 | | 19,129 | 12 | 20 |
| 17 | **Quota 3** | 81 | | 2,176 | 0 | 0 |

A run passes only with no late UPDATE. The bold rows differ from the kept design only in their quota. From run 8 on, each
real-time thread was pinned to one CPU.

The host then became quieter. Each of four rounds ran six labs side by side, three of each build. All final tables were right.

| Rounds | Steal time of the machine | Build | Passed | Late UPDATEs and lost probes of the failures |
| --- | --- | --- | --- | --- |
| 1 and 2 | 20 and 11 s | Third list, one descent | 2 of 6 | 17,909 and 14; 13,695 and 2; 2 and 0; 25,005 and 6 |
| 1 and 2 | | Quota 5 (**kept**) | 4 of 6 | 198 and 0; 3,598 and 2 |
| 3 and 4 | None | Quota 5 (**kept**) | 6 of 6 | |
| 3 and 4 | | Quota 3 | 6 of 6 | |

We kept 5, which throttles less.

**Rejected: no quota for imports that dirty many prefixes** (runs 6 and 7). Their changes coalesce, so the exemption was
meant to save work. But a backlog leaves the filters outdated, which kept the share of dirty prefixes above the
threshold until it was too late.

**Differing dumps.** Both builds of run 7 also violated P3, with 4,928 and 2,684 entries. The load average was above 120.
Each processor still selected and published changes after its dump had begun, one of them after 6 s without a pass. The lab
probably took a stalled router for a quiet one, but no later dump confirms that. The dumps of all other runs were right.

**The late withdrawals** of run 5 are traced, eight of eight that we examined. The neighbor had itself announced and withdrawn the
prefix, 10 to 18 s earlier. That fits a path that waited behind its table, became the best one briefly, and so was withdrawn from its sender.

**Costs.** Fewer changes coalesce under the quota: 4.4M reached the cards instead of 3.5M in run 12, and the recovery took
13 to 23% longer in runs 12, 16 and 17. A session that delivers 1,024 routes at once waits behind the other transfers before its next read. The tie filter
takes 4 bytes for each prefix. With `nsfr bench switchover --router-cores 2 --flows 24 --kills 3`, side by side on the loaded
host, recovery took 15.8 to 19.2 s before and 16.6 to 18.7 s after, and the cold start 30.2 and 31.7 s.
In three alternating runs on a quieter one, the cold start on two cores took 13.6 to 14.6 s before and 15.1 to 16.6 s after. Recovery
took 7.9 to 10.7 s and 6.9 to 8.8 s, and on 8 cores 2.04 to 2.52 s and 2.03 to 2.34 s. That build also pinned real-time threads and had the changes for expiries.

**What remains.** On a loaded host, draining the buffers alone takes 4 to 6 s. The quota gives each session equal turns
instead of equal routes, and the tables end up to 20 s apart instead of 8. Not tried: a quota by routes, a smaller read buffer
in the session, and small buffers only outside recovery mode.

## With a standby on the same core

One run with nonstop routing failed with 1,655 late UPDATEs, after a recovery of 105 s. A session without End-of-RIB is copied to the standby
once its transfer has paused for 500 ms. A session that waited for import credit looked paused, so it was copied, overran its backlog and was dropped,
38 times in all. A bulk import that is waiting now counts as a running transfer. The next run dropped no session after the cut, recovered in 75 s and passed.
The two did not alternate, and shared their host with other work.
