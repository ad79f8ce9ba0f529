# Shared limits reset neighbors that were far below their own

**Found by** an independent tester, a model.

**Symptom.** Of 60 neighbors with 24 MB of attribute sets each, a tenth of their limit, some were reset. The project's
[own record](../import-limits.md) adds that several small leaks could cost the only transit its session.

**Cause.** The sum of all received sets was limited so that the best paths would fit their store even if every path were best. A full
table reset its largest user, whoever had filled it.

**Fix.** The store of best paths is limited by what it actually holds, which also covers what import policies add. Received sets may take an
eighth of the machine's or the cgroup's memory, and no less than before. A full table resets the neighbor that has grown most since it
was half full. The manual lists each limit.

No shared limit at all was the alternative. 60 default limits add up to 15 GiB in each processor, and the OOM killer would end every session.
On a machine with less than 11 GiB, the neighbors of the symptom can therefore still be reset.

**Cost.** Not measured.

**Tests.** `rib.TestSharedAttributeLimitFollowsMemory`, `rib.TestLargestSourceOfBestPathBytesIsReset`,
`rib.TestSmallLeaksDoNotResetTheOnlyTransit`. Black box: `TestSharedAttributeLimit`.

## What the first fix missed

An independent tester, a model, restarted the standby and switched over while the table was 80% full. Growing leaks then reset the transit again.
The standby had taken its baselines from the progress of its copy, so the transit's table counted as growth.

A copy now carries the baselines (28 bytes for each neighbor), and a standby records none while it loads.
A processor that starts without a copy still has no history, and ranks by the order in which the tables arrive.
Tests: `rib.TestCopyCarriesBaselinePathCounts`, black box `TestLeaksAfterTakeoverSpareTransit`.

## Small machines

`TestSharedAttributeLimitOnSmallMachine`, an expected failure, shows it with a mock cgroup limit of 8 GiB. A router that never resets a neighbor below its own limit
needs memory for the sum of those limits, so with less, bounded memory and that promise exclude each other. What can hold does: the reset
hits the neighbor with the most bytes, which has more than 16 MiB as long as there are at most 80 neighbors with default limits.

The FIB needs no limit in bytes of its own. An entry takes [under 144 bytes](sparse-prefixes-exhaust-cards.md), and both the neighbor's and
the shared limit of prefixes reset the session that adds them.
