# A change between unaffected neighbors waited for a mass link failure

**Found by** the project's own records ([a slow core](../slow-core.md)). An independent tester, a model, wrote the black-box test.

**Symptom.** While 30 links with full tables failed and returned on a shared core, a withdrawal between two other neighbors took 15 s.

**Cause.** We traced the withdrawal through import, selection, publication and export. It waited 14 s for selection, and about 1 s at most for each other stage. The queue that overtakes a long pass had four faults, of which the trace showed the first and reading the others:

1. All neighbors shared its capacity, and it dropped what did not fit.
2. It collected only during a long pass. A change that arrived just before one was selected in ID order.
3. It served only the family of the pass, so IPv6 waited for a whole IPv4 pass.
4. It never took a new, better path.

An export that falls behind a pass had no such queue at all.

**Fix.** Each neighbor has a queue of its own, which always collects, and they share each turn max-min fairly. A turn serves both families. A new path counts unless it is in a large batch. In an update group's pending set, the changes that overtook the pass get every second batch. The FIB stream needed no change, since at most 256 batches are in flight. The longest delay was then 2.2 and 3.5 s in two runs. Two more, with only 2 or 3 shared CPUs for test and router, lost BFD sessions at the test's speakers during the cold start and gave no result.

**A wall-clock limit in export.** A batch ended after 50 ms, which is meant for expensive policies. Waiting for a CPU used that time up too, and the rest of the batch was then gathered and sorted again. A profile on half a core showed that preparation near the top. The limit now counts the thread's CPU time, as does that of the search for unchanged routes. We measured no shorter recovery from it.

**Cost.** Up to 128 KiB for each neighbor and family while changes are pending. In one side-by-side run of `long/mass-link-failure` with 250,000 prefixes, on half a core of a host with steal time, the recovery took 106 s, against 91 s before.

**What stays open.** That scenario still fails on half a core, before and after: 1,427 and 1,677 routes counted as withdrawn in those runs, and the final tables were right. With 1M prefixes and up to 16% steal time, it had imported 95% of the returning tables after 365 s. With nonstop routing we stopped it at 29%, after 230 s.

**The first fix was incomplete.** In a full CI run at `bc58da1`, `TestMassLinkFailure` measured 11.4 s. A traced run on 3 CPUs exceeded 40 s: 0.1 s for selection, 4.8 s for
publication and 13 to 37 s for export. Forty streams and the publisher waited in one queue for the single encode slot, at about 0.6 s for each batch. A waiting stream sent nothing, not even
what was encoded for its other family or already in its buffer. The overtaking turn did not help, because it too needs the slot.

Now the publisher's small batches need no slot. A stream without one sends its encoded urgent batches, takes the prefixes without a route as a batch of their own,
and waits only until it is woken, keeping its turn (`rib/encodeslots.go`). The first attempt measured 7.4 s: it copied the pending set under the table's mutex at every step. With one search
for each addition, and the buffer [written after 50 ms](oversized-policy-additions.md), it measured 2.6 s. A replacement route still waits for its share of the encoding.
Under contention, a neighbor in its table transfer can get one withdrawal twice. Tests: `TestWithdrawalWaitsForNoEncodeSlot`, `TestSmallBatchWaitsForNoEncodeSlot`, `TestInterruptedWaiterKeepsItsTurn`.
Five more runs measured 1.9 to 3.7 s. Another tester, a model, met the same queue behind 20 costly export policies, at 5.0 to 5.7 s
(`router/TestWithdrawalOvertakesExportPolicies`). That now takes 0.7 to 1.0 s in three runs.

**Tests.** `TestChangeDoesNotWaitForTheWorkOfOtherNeighbors`, `TestChangeOvertakesTheExportOfALongPass`, `TestWorkDeadlineCountsOnlyCPUTime`, and the black-box test `TestMassLinkFailure`. `TestReturningNeighborOnSlowCore` is an expected failure.

## The trace of the remaining withdrawals

A patched build of `cb8869a` logged five events for one IPv4 prefix in 8, or in 16 with 1M prefixes: the neighbor's change, its write to the socket,
the import, the selection and the export. We joined them with each withdrawal that the checker counted. All runs used graceful restart, and busy
threads took the router's core, so its share was not fixed. The test's neighbors shared their CPUs with builds and other tests.

| Run | Counted | Traced | Recovery after the cut, s |
| --- | --- | --- | --- |
| The scenario of `TestReturningNeighborOnSlowCore`, 12 busy threads for 60 s | 56 | 8 | 72 |
| The same with 18 threads | 92 | 12 | 75 |
| `long/mass-link-failure` with 3 threads throughout, and longer timeouts for its steps | 515 | 26 | 251 |

Every run recovered, kept its other sessions and ended with the right tables. The last also lost 22 probes, which we did not trace.
**Each of the 46 traced withdrawals follows from an UPDATE that a neighbor
really sent, and was right for the input that the router had read.** Our earlier guess explains 38 of them:

| Count | The UPDATE | Where it was late |
| --- | --- | --- |
| 38 | The recipient announced the prefix, and its path became the best. A route is never sent to its source. | In the recipient's stream, for up to 39 s from the write to the import. Where that took only seconds, the neighbor had been unable to write. The withdrawal arrived 0.2 to 4.2 s after the import. |
| 5 | The best neighbor withdrew the prefix and announced it again. The recipient's path was the best in between. | In the best neighbor's stream. The withdrawal arrived within 0.9 s of the selection. |
| 3 | The only neighbor with the prefix withdrew it, and it was announced again shortly afterwards. | After the export, for 9.5 to 15 s. The trace does not tell the card's relay from the test's reader. |

One example, in seconds before the withdrawal arrived: the neighbor announces 30.38.204.0/24 at 23.7, can write that at 17.1, and withdraws it at 16.2.
The router imports and selects the announcement at 0.2. The checker excuses only the 10 s after a change, and so calls the route unchanged.

**Prefixes without churn.** An earlier run, without the trace, counted 587 withdrawals, of which 234 were for prefixes that churn never touched. Its record shows for each
that the recipient's table had the prefix, and that the final best path was another returning neighbor's. They all arrived in the last 4 s of the transfers.
That fits the recipient's path being the best until the better one had been read, more than the checker's 5 s after its write. The last run above had 14 for
prefixes without churn. None of either run is traced.

## Whether a fix is possible

- **Omitting the withdrawal is wrong.** The recipient would keep a route that the router no longer uses, while the router forwards to that recipient.
- **Waiting for the neighbor's next message does not help.** In the example it was not written until 8 s later, and a path that stays needs its withdrawal anyway, only later still.
- **No scheduling reorders a TCP stream.** The change is known only after the table in front of it has been parsed. For any limit in seconds there is a share of a core at which that takes longer.
- **Reading faster takes the time from selection and export.** We built it, by removing the quota of table transfers during a long pass. One run of the first scenario counted 2,021 withdrawals
  and 21,449 late UPDATEs, beside race tests. [Smaller buffers](../slow-core.md#options) had failed before: they move the queue into the neighbor.

Less work for each route would lower the share of a core at which this starts, but cannot remove it. The checker is unchanged.

**Still open.** `TestMassLinkFailure` gated CI from `a98eb11` on, and then took 8.9 s in a run of the whole suite. That was not traced, and it is an expected failure again.

## The credit of bulk output

A patched build logged the stages of each of the test's withdrawals, on 3 CPUs. In the slowest, of 4.1 s, import, selection, the cards and publication took 0.55 s together, and export 3.6 s.

**Cause.** Once urgent changes have occupied a reader for 2 s, each of their bytes earns bulk output one. Withdrawals that pass while bulk output waits for an encode slot earn it too, without a bound.
The next withdrawal then waited until all of that was spent. On the shared core a chunk took up to 0.4 s, and the trace has 12 bulk chunks before it. We infer that the runs of 9 s had a larger credit, and did not reproduce one.

**Fix.** The credit ends once it has delayed an urgent change for 0.5 s, and bulk output has had one chunk, or three while the neighbor holds stale routes. The test is `TestBulkCreditDelaysAWithdrawalBriefly`.

**Cost.** Bulk output that needs over 0.5 s for the bytes of one urgent chunk gets less than its share. We did not measure that.

**What remains.** Three runs with the fix measured 2.0, 2.4 and 4.996 s, which shows no gain. A withdrawal still follows the urgent batch that its stream has begun. In the same trace, one waited 1.1 s behind a batch of 180,342 withdrawals, whose size has no bound.
Each write there took about 0.1 s of waiting for the CPU, which the export takes for a slow reader, so its chunks shrank from 32,768 prefixes to 2,048. `TestMassLinkFailure` stays an expected failure.

## A hold-down in the test's cold start

The test also failed with a port that was held down after repeated BFD failures. Those were the test's own: at each of 8 timeouts that we examined, the router's packet lay unread in the speaker's socket,
whose goroutine waited behind those that sent 30 tables. The speaker now counts no timeout while a packet is unread.

## Withdrawals overtake a repair

**Options.** A bound on each urgent batch was the plan. It does not bound the wait, because a faster member of the group fills the queue with many small batches instead of one,
and small batches pack fewer prefixes into an UPDATE. We did not build it. Instead the publisher makes the few new withdrawals a batch of their own, which needs no encoder and
goes to the front of each delayed member's queue (`3896bbe`). A prefix that a queued batch announces keeps its turn.

**What failed.** Those batches first kept their prefix IDs from being freed, so a stalled reader was reset for prefixes that it had never held. Every small flush of a large pass also
counted as new, so the limit of 2,048 now applies to a whole publication.

**Result.** The longest delay was 1.4, 2.2 and 1.7 s, against 3.6, 4.4 and 2.1 s without it, in alternate runs on 4 CPUs that other tests shared. `TestMassLinkFailure` gates CI again,
and `rib.TestWithdrawalOvertakesTheRepairOfATable` counts writes.
