# Route changes behind a re-export

**Problem.** In the deployed benchmark a neighbor once still lacked a changed route 150 s after a kill. A model traced it. With the same seed, the third
fault took 66 s at 60 x 1M, and 79 s with 200,000 prefixes on two CPUs. The takeover was not the cause. A commit every 2 s changes every exported
route, a neighbor needs 10 s or more for a table, and a new route was a bulk change like those. Each export commit put the unsent prefixes
back among all others, so the delay had no bound.

## Options

| Option | Result |
| --- | --- |
| A third priority between urgent and bulk | Not built. Cancellation, fairness and the deferred record all assume two. |
| Start each re-export at another prefix | Not built. It bounds the delay only statistically, at many table times. |
| Each neighbor sends its oldest changes first, always | Not built. Neighbors at different positions share no encoding, which is 0.35 core-seconds for each table. |
| Route changes are urgent while their group has a re-export | Chosen (`e6a7c9cf`). |
| The third option, only for a first transfer from its second export commit on | Chosen too. A reader of a tenth of the table for each commit stayed at 3,820 of 40,000 routes without it. |

A change belongs to the commit if its source stays and the selection has evaluated that path under new import rules. I first also counted every result of a long
pass as background work. A single marker that lands in such a pass then starves again, so the cause decides, and not the pass.

A successor cannot tell which changes after a watermark were sent, and the watermark stands still during a re-export. It takes the last 16,384 changes of a source
for the urgent ones. An unsent change of attributes alone waits for the repeated table.

## The promotion

Each row was found only after the one above had been fixed, so there are no separate figures.

| Waited for | Time at 60 x 1M | Now |
| --- | --- | --- |
| The selection of every prefix that the predecessor had evaluated and the standby had not | 6 to 10 s | They are left to the reselector, and hold the watermark. |
| The standby's pass over the transfers and flushes of unstable neighbors | Included above | The promotion ends after one turn of the urgent prefixes. |
| 200,000 prefixes that were urgent for each neighbor with an earlier watermark | 8 s for the slowest | They are bulk changes. |
| Urgent turns full of table transfers, because an outdated prefix looked like one without a route | A pass of 16 s | It has a filter value of its own. Passes still take up to 16 s, so this guess explained little. |

The export resumed 0.9 s after the election in two traced takeovers, of which 0.55 to 0.7 s is `Promote`, mostly work for each neighbor on sets of the table's size.

Deferring more prefixes exposed an older bug. If a continued connection ended before the reselector had reached them, the next one withdrew
them: a neighbor lost 34,000 routes. `TestReconnectionWithdrawsNoDeferredRoute` has it.

## The next standby

| Cause | Fix |
| --- | --- |
| A re-export owes each neighbor the table. The list took 5 MB of JSON for each, one in a batch, and a standby was not loaded after 19 s. | The active processor sends the exceptions instead. 50 neighbors take 0.8 s. |
| A new connection took its first watermark from its group, which was behind the standby's journal. | It starts at the last publication. |
| Copies stopped the log for longer than a transfer may wait, so each starting session overflowed it and lost its protection. | Such a transfer waits for up to 15 s (`474f69d5`). `TestPausedStandbyBlocksImport` then showed that a stopped standby delayed a withdrawal by 13 s, so the wait now ends 3 s after the copy's last progress. |
| A session that ended during its copy waited for a second round. | Such logs are copied first, and can join the open round. |
| The standby read nothing for 5 s while it selected an outdated table, and fell behind the cards' journals. | It waits for that for 0.5 s. |

## What limits the recovery now

On 12 CPUs, the emulated neighbors share 4 with the probes and three routers, and those are saturated. The neighbors' receive queues held 410 MB, which is 6 s of
their reading, and the slowest read nothing for 10 s. The router cannot overtake bytes that a neighbor has accepted. Recoveries there took 3 to 5 s for the first
neighbor, 6 to 8 s for the median and 17 to 27 s for the last.

The largest cost on both processors, about one core each, is the import policy. The benchmark's commit was meant to change one neighbor's, but all 60 share it, so it evaluates 72M paths. I left it so.

[The visible failures](visible-failures.md#at-full-size) has what became of both, and of the standby's waits.

## Open

- `AdoptPaths` selects everything that is dirty if a restarting neighbor's log is incomplete. That took 4 s once.
- A commit that changes only exports still selects every prefix, although it keeps their filters.
- While export commits come faster than a neighbor reads, some of the routes that it holds keep the attributes of an earlier policy. Withdrawals are not affected.
