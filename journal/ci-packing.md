# Packing the CI's jobs

## Problem

CI took 37 minutes, and `long_tests.txt` kept about 80 regression tests out of it to save time. Every black-box test reserved 4 CPUs, and every other job 8.
A sample had suggested that the tests use 7% of those.

## Measurement

All 577 tests at `a2107c9`, four to each group of 4 CPUs, took 6.5 minutes. The 7% was right for only some:

| Tests | Count | Seconds | CPU seconds |
| --- | --- | --- | --- |
| At most half a CPU and 10 CPU seconds | 336 | 4,031 | 572 |
| The others | 241 | 6,433 | 6,400 |

## Options

| Option | Result |
| --- | --- |
| Run four tests on every group | The fastest, but eight tests failed that are not expected to. Most bound a delay. |
| Let only light tests share, by a recorded cost | Chosen. A test without a cost counts as heavy. |
| Give every scenario 4 CPUs instead of 8 | Probe gaps stayed below 30 ms in 50 runs on idle CPUs. Beside other load, `random` had a gap of 62 ms, and it is among the busiest. |
| Give 8 CPUs only to scenarios that keep over 1.5 busy | Chosen |
| Run the scenarios beside the other jobs | Not tried again: [it raised the steal time](bugs/hypervisor-delays-probes-in-ci.md), and the total work is the same. |

## What went wrong

A recorded cost goes out of date. Indexed policies made some tests light, a failpoint then restored their cost, and about 25 tests that saturate their CPUs shared
groups until a checker (a model) noticed. Tests that use that failpoint, starve a CPU or bound a probe's delay are now recognized by their source, and never share.

## Result

One whole run at `a7cc41c` took **27 minutes, against the aim of 20**, with those tests back and the simulator and the backbone's tests added. That is 1 minute of
building, 12 of ordinary jobs and 14 of jobs that bound the delay of probes. The longest gap of a scenario that must hold P1 was 30 ms.

The two runs of the expiry audit each hold 8 CPUs for 9 minutes, mostly waiting for grace periods of 40 s, and the race detector's jobs hold a group each however
little they use it. Those are what to shorten next.

At release 0.6.0 a run takes **31 minutes**: 1 of building, 14 of ordinary jobs and 15 of the others. Both phases keep all 8 groups reserved, so 20 minutes would need
a third less reserved time. That means sharing CPUs among jobs that bound a delay, and I did not trade their reliability for it.
