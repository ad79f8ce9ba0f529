# One import scheduler, and one decision order

**Problem.** Four mechanisms could block an import, each with its own lock: the slots, the quota, a wait on the lock of
the running pass, and timed pauses after an expiry. None could be cancelled, so closing a session waited for them.

## The scheduler

`getImportCredit` is a pure function from queue lengths to the bytes that a stream may import. One fair queue applies it.

| Condition for no credit | It replaces |
| --- | --- |
| Every core has an importer. | `importSlots` |
| A transfer has imported five routes for each prefix that a long pass has selected. | `importQuota` |
| A transfer meets a large urgent selection. | `pauseImportForExport` and two more pauses, with their estimate of 10 µs for each prefix |
| The stream has 131,072 withdrawals that no pass has taken. | `maxWithdrawalsPerPass`, which did not bound the time between passes |
| The stream adds prefixes to an overfull table. | New ([import-limits.md](import-limits.md)) |

This removed two types, one of their two mutexes, three pause calls and a timer. It did not remove lines: `slots.go` and
`importquota.go` had 126, and `scheduler.go` has 186, with cancellation and the new condition.

The quota now passes through the fair queue, so it is shared by routes instead of by turns, which
[mass-link-failure.md](mass-link-failure.md) had left untried. A transfer is recognized by 16 KiB of pending input
before its turn, instead of by 1,024 routes after it. `scenarios/long/mass-link-failure.yaml` passed 3 of 3 runs with
both processors loaded on its one core. Export changed at the same time, so that is not a gain of the scheduler alone.

The grouping phase stays outside, as a cache optimization. Without it, `-bench Import/full-feeds` took 4.8, 4.8 and 5.4
core-seconds against 4.2, 5.6 and 4.7 on a host with a load average of 60, which is within the noise, and 15 MiB more.
[import-cache-misses.md](import-cache-misses.md) measured 17% on a quiet one.

## The decision order

The steps were written three times: in the comparison, in the 31-bit preference and in the tie-break of the filters.
`order.go` now packs them once into two ranks. The preference and the tie-break narrow a rank without knowing its steps,
and the reason for a loss is the highest differing bit. That replaced 86 lines in three files with 114 in one, and a
property test checks that no filter can contradict the order.

A table of steps with a function for each would read better. It was not built, because a recovery ranks ten million sets.
