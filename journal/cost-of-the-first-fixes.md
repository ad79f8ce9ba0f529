# What the first fixes after 00381d8b cost

The previous round of fixes halved the speed unnoticed, so a model timed 00381d8b and a6bb78e4 alternately, three times each, on a 32-vCPU guest that ran nothing else.
Both were built without cgo. The load was 60 neighbors with 1M prefixes each, and every run held all promises.

| Measure | Command after `nsfr bench` | 00381d8b | a6bb78e4 |
| --- | --- | --- | --- |
| Recovery, worst of 5 kills, in ms | `switchover --kills 5` | 73, 42, 47 | 53, 44, 47 |
| Until the new standby is ready, in s | The same | 1.86, 1.46, 1.43 | 1.46, 1.52, 1.34 |
| Cold start, in s | The same | 13.6, 9.8, 10.0 | 7.6, 7.8, 6.1 |
| Peak memory, in MiB | The same | 2,145, 1,975, 1,946 | 1,968, 2,010, 1,964 |
| Graceful restart, worst of 2 kills, in s | `switchover --nonstop-routing=false --kills 2` | 2.36, 2.23, 2.19 | 2.26, 2.47, 2.25 |
| p99 of a change, in ms | `churn --duration 8s --flows 0` | 17.2, 16.3, 16.9 | 16.7, 16.2, 18.9 |
| The same while a standby loads | The same | 21.7, 29.8, 20.0 | 30.4, 31.5, 24.3 |
| Cores at 20,000 changes/s | The same | 0.84, 0.84, 0.84 | 0.88, 0.87, 0.91 |

The guest's CPUs waited for the host for 161, 18 and 4 s in the runs of 00381d8b, and for 21, 85 and 3 s in the others.

The CPU time of churn is 4% to 9% higher in all three pairs, and so is the latency while a standby loads, by 2 to 9 ms. Neither was traced.
An earlier series with c48650ae, which has most of the fixes, showed neither: 0.79, 0.83 and 0.64 cores against 0.82, 0.86 and 0.77, and 22, 23 and 28 ms against 24, 26 and 22.
