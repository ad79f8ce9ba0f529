# Who feeds the standby

**Problem.** After its copy of the tables, a standby needs each neighbor's further input. The first design had it read
each card's log. The first build relayed the input through the active processor, on reasoning alone.

## Options

- **The active processor** (**chosen**) keeps the input that it has imported, and sends one batch for all sessions every 25 ms.
- **Each card** (commit 0e818ea, removed in 34b38d6) writes each session's log to the standby on a connection of its own,
  aligned every 25 ms. The active processor still sends the copy, the input during it, drops and FIB batches.

## Measurements

`bench switchover --kills 3` and `bench churn --duration 12s --flows 0` at 60 x 1M, each side by side on 16 vCPUs of an
otherwise idle 32-vCPU EPYC guest. The designs alternated three times. Both were built on `9ddc963`, and the commit above is
that variant rebased.

| | The active processor | Each card |
| --- | --- | --- |
| Cores in a burst | 1.06, 0.90, 1.00 | 1.08, 1.09, 1.11 |
| Core-seconds of 12 s of burst, with the cards polled | 22.4, 20.7, 21.4 | 23.8, 23.8, 23.8 |
| Core-seconds for a crash, median and range of 9 | 9.7, 8.7 to 10.7 | 11.2, 8.9 to 11.8 |
| Recovery, the same | 31, 28 to 38 ms | 33, 25 to 46 ms |
| New standby ready | 1.9 to 2.5 s | 2.1 to 2.6 s |
| UPDATE to 8 FIBs, p99 | 14.2 to 14.9 ms | 14.7 to 15.1 ms |
| The same while a standby synchronizes | 19, 51, 51 ms | 58, 25, 23 ms |
| Peak memory | 1,696 to 1,799 MiB | 1,724 to 1,753 MiB |
| Takeovers after a fatal UPDATE, of at most 3 | Within the limit | **4**, in one run of `nonstop-fatal-update` |

Here the cards cost about 10% more CPU time in a burst. They make up to 2,400 writes a second where the active
processor makes 40. The variant passed six other scenarios: a kill, withdrawals in flight, a lagging standby, a neighbor's
restart, a policy commit and an UPDATE that panics.

A second series did not confirm that cost. It ran `bench churn --prefixes 50000 --seed 2 --duration 8s --flows 0` alternately, on 16 vCPUs of a
guest whose other CPUs were busy. Its last column is the first design, which writes at once (`followInterval = 0`), and has only two runs.

| | The active processor | Each card, aligned | Each card, at once |
| --- | --- | --- | --- |
| Cores in a burst, over 2 s | 1.57, 1.56, 1.74 | 1.40, 1.48, 1.92 | 1.32, 2.10 |
| Core-seconds of 8 s of burst, with the cards polled | 21.4, 20.6, 21.9 | 20.2, 19.8, 20.4 | 22.7, 26.1 |
| UPDATE to 8 FIBs, p99 | 19, 17, 17 ms | 15, 16, 58 ms | 16, 23 ms |

## Why the active processor

CPU time does not decide it: the cards took 11% more at full scale, and 6% less on the small table. The active processor needs
174 fewer lines, and gives the standby only input that a processor has survived. A standby that reads
the cards applies a fatal UPDATE together with the active processor, and the variant does not guard that import.

**Wrong guesses.** We expected the cards to relieve the active processor and to shorten the drain of a takeover. Neither shows
in the totals. We also expected them to remove the active processor's backlog. It stays, because a card starts to retain only
after the copy has begun.
