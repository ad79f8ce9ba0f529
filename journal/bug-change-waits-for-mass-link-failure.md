# A change between unaffected neighbors waited for a mass link failure

**Found by** the project's own records ([a slow core](slow-core.md)). An independent tester, a model, wrote the black-box test.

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

All of the listed withdrawals went to returning neighbors, and mostly for the same prefixes in both builds. That fits the [earlier explanation](slow-core.md#causes): the neighbor's own new path becomes the best one after it has waited behind its table in the same TCP stream, for longer than the checker's 10 s. No scheduling can reorder a stream. Smaller buffers and other import quotas were built earlier, and did not remove it.

**Tests.** `TestChangeDoesNotWaitForTheWorkOfOtherNeighbors`, `TestChangeOvertakesTheExportOfALongPass`, `TestWorkDeadlineCountsOnlyCPUTime`, and the black-box test `TestMassLinkFailure`. `TestReturningNeighborOnSlowCore` is an expected failure.
