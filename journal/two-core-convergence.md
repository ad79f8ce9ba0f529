# Convergence on two cores

**Problem.** P3 allows 5 s from the last End-of-RIB to converged cards. With 60 x 1M and the whole
router on two cores, `scenarios/long/f2-two-cores*.yaml` sometimes exceeded that. The tables end up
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

**What solved it.** Selection became cheaper, and the cards left it more of the cores (card-scheduling.md).

- On two cores, the wait for packed feeds to assign prefix IDs timed out after 200 ms. The FIB then
  assigned the rest in address order, which leaves selection fewer equal rows to skip. The timeout
  now counts only the time without a backlog, up to 2 s in all.
- About 13 of 60 paths tie on preference, and each became a candidate. A bound that includes the
  BGP Identifier leaves two.
- Passes run every 100 ms while tables arrive, instead of every 2 ms.

| Version, one run each | Mixed feeds | One prefix per UPDATE |
| --- | --- | --- |
| `9329968`: these three and the cards' forwarding thread | 1.62 s | |
| With fair queueing of importers and the prefault | | 1.24 s |

After the later changes to export and the cards, the two scenarios took 0.42 and 0.72 s.
The changes were not timed separately here. import-cache-misses.md has their gains in CPU time.

**What it broke.** Slow neighbors also have a backlog now and then, so the wait lasted over a second on 8 cores, and a
withdrawn best path stayed that long. The benchmark missed it, because its first withdrawal came after 1 s. It now starts
after 250 ms, and the limit is 4 µs for each prefix, divided by the cores. In three alternating runs each, the worst repair
went from 1.06 to 1.25 s to 0.61 to 0.80 s. The main job's worst of three kills took 1.76 to 2.49 s before and 2.33 to
2.72 s after, on a host that withheld CPUs in all runs but the fastest.

**Not built.** Keeping best and backup paths current while tables arrive would leave almost nothing
after the last marker. It adds a write to shared memory for many of the 60M paths, to save a pass
of about 0.5 core-seconds.
