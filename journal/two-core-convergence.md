# Convergence on two cores

**Problem.** P3 allows 5 s from the last End-of-RIB to converged cards. With 60 x 1M and the whole
router on two cores, `scenarios/long/f2-two-cores*.yaml` sometimes exceeds that. The tables end up
right in every run. In the slowest runs, a few probes still left by the previous best path after
the limit, which the checker also counts against P1.

All runs shared a 32-vCPU guest with other labs.

| Version | Mixed feeds | One prefix per UPDATE |
| --- | --- | --- |
| `3c662db` | 5.72 s and 2.45 s | 6.50 s |
| With export paused during full selection | 4.01 s | 6.39 s |

**Wrong guess.** Sixty exporters compete with two selection workers, so pausing them looked like
the fix. It made no difference that shows through the noise, and was not kept.

**Profile.** In the last 2.5 s of a recovery with export paused, the processor had 29% of the two
cores and the eight cards 67%. The two largest symbols were the kernel's context switch and wakeup
paths. The cards forward 15,000 probes a second one at a time, at a higher priority than the processor.

**Not solved.** Letting cards batch their wakeups frees that time but lengthens probe gaps toward
the 50 ms of P1 (card-scheduling.md). The other way is to have less left to do after the last
marker: compute best and backup paths while the last tables arrive, and install them afterwards.
