# Every run behind the figures of `274bef61`

A model ran these on quiet 32-vCPU AMD EPYC guests, one guest for each section. The two commits alternated, each run had a random seed, and the checker judged each run.
No run was discarded. Memory is in MiB. [Performance](../docs/performance.md) has the summary.

## Against `e1713764`

No promise was violated, and no probe was lost. The cold start and the latency while a standby synchronizes improved. Recovery and CPU cost did not change.
**Peak memory got worse:** 7 of 12 runs exceeded 2,048 MiB, against 1 of 12. That matches [the price of the faster cold start](cold-start.md#the-second-attempt).

| `switchover --kills 4` | Seed | Recovery, ms | New standby, s | Memory after each kill | Peak | Gap, ms | Cold start, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `e1713764` | 62326 | 47, 38, 31, 32 | 1.40, 1.27, 1.18, 1.24 | 1,816, 1,783, 1,725, 1,783 | 2,119 | 13.4 | 12.5 |
| | 62768 | 24, 35, 31, 41 | 1.32, 1.27, 1.39, 1.27 | 1,781, 1,750, 1,809, 1,784 | 2,000 | 9.5 | 13.5 |
| | 46013 | 25, 51, 26, 27 | 1.11, 1.16, 1.01, 1.15 | 1,704, 1,776, 1,777, 1,796 | 1,961 | 9.3 | 11.5 |
| `274bef61` | 65982 | 35, 45, 52, 29 | 1.24, 1.22, 1.22, 1.27 | 2,050, 1,930, 1,781, 1,794 | 2,062 | 9.3 | 7.8 |
| | 10385 | 31, 31, 40, 29 | 1.14, 1.08, 1.18, 1.20 | 1,990, 1,885, 1,753, 1,778 | 2,079 | 9.2 | 8.5 |
| | 83613 | 25, 38, 35, 33 | 1.08, 1.27, 1.21, 1.15 | 1,918, 1,803, 1,803, 1,807 | 2,055 | 9.2 | 7.6 |

| Command | Figure of the three runs | `e1713764` | `274bef61` |
| --- | --- | --- | --- |
| `switchover --signal stop` | Seed | 93226, 69870, 94696 | 77745, 83515, 49517 |
| | Recovery, ms | 53, 58, 49 | 56, 52, 64 |
| | Peak memory | 1,991, 2,009, 2,021 | 2,100, 2,042, 2,081 |
| | Cold start, s | 13.1, 12.2, 11.9 | 7.5, 7.9, 7.1 |
| `switchover --nonstop-routing=false` | Seed | 63687, 10849, 15697 | 73664, 70024, 71958 |
| | Recovery, s | 1.77, 2.21, 2.33 | 2.00, 1.90, 1.94 |
| | Peak memory | 2,015, 2,001, 2,019 | 1,946, 2,021, 2,131 |
| | Cold start, s | 12.2, 12.8, 12.8 | 8.6, 8.2, 7.1 |
| `churn --duration 5s --flows 0` | Seed | 43560, 91021, 33059 | 24377, 32760, 77008 |
| | p99, ms | 16.3, 17.2, 15.9 | 17.0, 16.5, 16.2 |
| | p99 while a standby synchronizes, ms | 31.5, 29.6, 29.7 | 22.5, 21.8, 21.7 |
| | Cores | 0.82, 0.91, 0.76 | 0.91, 0.74, 0.84 |
| | Peak memory | 2,002, 2,044, 1,984 | 2,114, 2,001, 1,827 |
| | Cold start, s | 11.4, 13.3, 12.0 | 8.4, 6.1, 5.9 |
