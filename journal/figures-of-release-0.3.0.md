# Figures of release 0.3.0

That release had only graceful restart. Most of its other loads, daemons and management timings have not been measured since.

## Hardware

| Name | Machine | Cores |
| --- | --- | --- |
| Quiet | 32-vCPU AMD EPYC guest at 3.2 GHz that runs nothing else | Router on 8, emulators on the others |
| Busy | The same kind of guest, with builds and tests on 16 of its vCPUs | Router on 8, emulators on 8 |
| Shared | 8-vCPU EPYC guest | Router and emulators share all 8 |

Figures are from Quiet unless stated. Every host has other tenants, and one build varies by 15% or more between runs.
A load from memory takes about 200 ns on these guests.

## Targets

Commands are arguments of `nsfr bench`. Baseline is the commit tagged `baseline`. Rows marked * are from `2d592f9`,
which selected new prefixes earlier than release 0.3.0 does. Rows marked † are from `12760a6`, two fixes before that release, on a slower guest.
The other figures on this page are from earlier releases.

| Measure | Target | Worst | Best | Baseline, worst | Command |
| --- | --- | --- | --- | --- | --- |
| Recovery, 8 cores, 60 kills | 3 s | 2.61 s | 1.75 s | 4.01 s | `switchover --kills 20` |
| Router CPU, probes aside | 14 core-s | **16.3**, median **about 14** | 11.1 | 22.2 | The same |
| Probes lost | 0 | 0 | 0 | | The same |
| Longest probe gap | 50 ms | 39.5 ms | 12.8 ms | 32.5 ms | The same |
| Standby synchronized | 2 s | 0.26 s | 0.09 s | | The same |
| Peak memory, 60 full feeds | 2 GiB | 1,330 MiB | 1,236 MiB | 1,543 MiB | The same |
| Memory after switchovers 1 and 20 | Flat | 1,178 and 1,218 MiB | 1,172 and 1,206 MiB | | The same |
| Recovery, 8 cores, 21 kills † | 3 s | 2.34 s | 2.03 s | | `switchover --kills 7` |
| Router CPU, probes aside † | 14 core-s | **14.2** | 12.5 | | The same |
| Router CPU, no probes | 14 core-s | 12.9 | 11.5 | | `switchover --flows 0 --kills 2` |
| Recovery, 2 cores † | 12 s | 8.8 s | 6.9 s | 34.0 s, P1 and P2 violated | `switchover --router-cores 2 --kills 1` |
| Recovery after SIGSTOP | 1.5 s more | 2.90 s | 2.43 s | | `switchover --signal stop --kills 2` |
| Slow neighbors, after the last End-of-RIB * | 1 s | 0.21 s | 0.19 s | | `switchover --slow-neighbors --manage` |
| Slow neighbors, repair of a withdrawn best path * | 1 s | 0.64 s | 0.60 s | | The same |
| Memory, typical edge | 640 MiB | 552 MiB | 545 MiB | | `switchover --partial-feeds 56 --kills 2` |
| Memory over an hour of stationary churn (8 vCPUs, one run) | Flat | 1,303 to 1,313 MiB | | | `churn --duration 1h --router-cores 6 --flows 48 --stationary-churn` |
| The same with ever new attributes | Flat | **1,380 to 1,766 MiB** | | | The same without `--stationary-churn` |
| UPDATE to 8 FIBs, p99 * | 20 ms | 11.2 ms | 8.1 ms | | `churn --duration 10s` |
| Sustained changes/s | 500,000 | 599,863 | 599,901 | | `churn --duration 10s --churn 600000` |
| Forwarding, share of a bare relay | 80% | 85% | 92% | | `forwarding` |

Each command ran three times unless stated, as root, so cards had a [real-time priority](../docs/line-card.md#scheduling). Bold
figures miss their target. The baseline column is from another guest.

- In the median recovery of 2.2 s, the epoch is won after 0.03 s, the FIB is read back after 0.12 s, and all sessions are
  up after 0.25 s. It ends 0.17 s after the last End-of-RIB.
- The emulators use 7 core-seconds on 24 cores, so they are [not the bottleneck](emulator-cost.md).
- At 600,000 changes/s the backlog stays below 9,000 changes, and the p99 latency is 36 to 47 ms.
- A new processor changes no FIB entry until about one table has arrived, because the order of arrival
  [makes all later work cheaper](two-core-convergence.md). At 1M prefixes, a withdrawal or a commit waits for at
  most 0.5 s on 8 cores, and 2 s on two.
- A stopped processor keeps its tables, so the peak after SIGSTOP is **2,243 MiB**.
- The default churn gives each changed route attributes of its own: the neighbors announce 9.8M distinct sets at the start
  and 15.6M after the hour. [In real update dumps](hour-of-churn.md) their number stays level.

### Worse runs

The timings depend on the router getting its CPUs. These runs are not in the table above.

| Run | Result | Conditions |
| --- | --- | --- |
| `switchover --router-cores 2` | **14.3 s** | Busy |
| `switchover --kills 3`, six times | Up to 2.72 s, and probe gaps of up to 48.7 ms | The host withheld up to 2.5 CPUs on average. |
| `switchover --kills 10`, one of three runs of 0.2.0 | A probe gap of **73 ms** without loss | Quiet. The cause was not traced. |
| `churn --duration 10s` | p99 of 15.1 ms | Quiet, on a commit between 0.2.0 and 0.3.0 |
| The two hours of churn | p99 of 17.3 and **28.8 ms**, maximum 282 ms | The router had 6 of 8 vCPUs. |

[The journal](worse-runs-of-the-first-release.md) has those of release 0.1.0, some of which violated a promise.

## Other daemons

`nsfr bench switchover --prefixes N --churn 0 --daemon NAME --daemon-binary FILE`, on Shared. The other daemons program
no FIB, forward no probes, and run neither BFD nor policy, which favors them. Each `nsfr` figure is the worst of three
kills on the same guest, with an earlier commit. Cells without a range are one run.

| Daemon | Size | Recovery | Memory | `nsfr` | Ratio |
| --- | --- | --- | --- | --- | --- |
| BIRD 3.4.1 | 60 x 500k | 655 s | 5.4 GiB | 3.33 s | 197 |
| BIRD 2.20.1 | 60 x 500k | 681 s | 3.6 GiB | 3.33 s, 756 MiB | 204 |
| BIRD 3.4.1 | 60 x 1M | Cold start timed out at 25 min | | | |
| BIRD 2.20.1 | 60 x 100k | 63 to 69 s | 753 MiB | 0.77 s | 82 |
| BIRD 3.4.1 | 60 x 100k | 80 to 95 s | 1,149 MiB | 0.98 s | 82 |
| BIRD 2.0.12 | 60 x 100k | 92 s | 700 MiB | 1.28 s | 72 |
| GoBGP 4.9.0 | 60 x 100k | 182 s | 8.0 GiB | 1.18 s | 154 |
| FRR 8.4.4 | 60 x 100k | 294 s | 6.2 GiB | 1.01 s | 291 |

The target is a ratio of 100 at the largest size that the fastest daemon completes, which is 60 x 500k. FRR sends
End-of-RIB before its table, so its neighbors sweep all its routes.

With `--churn 20000` at 60 x 100k, `nsfr` takes 0.9 to 1.6 s, GoBGP 201 s and FRR 490 s. BIRD 2.20.1 took 152 s once.
The other five BIRD runs timed out at 8 minutes.

## Roofline

Core-seconds for one recovery, which reads 1,272 MiB and writes about as much. The measured column is one `perf` profile
of the router's cores on Busy, for which the benchmark reported 13.7. The floors are estimates from a prefetched cache
miss of 6 ns and the costs named in the table.

| Stage | Measured | Floor | Basis of the floor |
| --- | --- | --- | --- |
| Relay and scheduling on the cards | 1.6 | 0.4 | `splice` alone, 0.15 s for each GiB |
| Socket reads and writes, with framing | 1.6 | 1.0 | One end of loopback TCP, 0.35 s for each GiB |
| Decode prefixes | 0.7 | 0.2 | 10 cycles for each path |
| Index prefixes | 0.9 | 0.4 | One miss for each path |
| Store attribute sets | 1.1 | 0.4 | Zeroing 1 GiB, and three misses for each repeated set |
| Validate and apply policy | 1.8 | 0.9 | 84 ns for each set |
| Apply prefix lists and store paths | 2.3 | 0.5 | 10 cycles for each path, and two misses for 2.5 adjacent prefixes |
| Select | 1.1 | 0.2 | 10 cycles for each path |
| Load the installed FIB | 0.1 | 0.05 | 50 ns for each prefix |
| Encode and copy UPDATEs | 0.7 | 0.3 | One encoding and 60 copies |
| Program, schedule and collect garbage | 0.9 | 0 | |
| Total | 12.8 | 4.4 | |

On Quiet the whole router needed 11.2 to 11.9 core-seconds on two cores and 11.6 to 16.2 on eight, in three runs each,
which is 2.5 to 3.7 times the floor. No stage dominates, and [the journal](import-cache-misses.md) lists what gained nothing.

## Forwarding

`nsfr bench forwarding`: one card, 1M prefixes, 64-byte packets. Ranges cover the medians of three runs of five rounds.
No packet was lost or wrong.

| Case | Thousand packets/s | Worst round | Share of the relay |
| --- | --- | --- | --- |
| Bare UDP relay | 313 to 428 | 296 | |
| Zipf destinations | 295 to 400 | 248 | 88% to 94% |
| Uniform destinations | 285 to 365 | 280 | 85% to 92% |
| Uniform, 20,000 FIB changes/s | 280 to 361 | 253 | 84% to 90% |
| Uniform, 500,000 FIB changes/s | 253 to 334 | 241 | **76%** to 81% |

The card has one core. In the last case it installs 484,000 to 488,000 changes/s, because forwarding
[has priority](../docs/line-card.md#scheduling).

## Other loads

Three or six runs each. Rows marked 0.1.0 are one to three runs of that release or an earlier commit.

| Load | Time | Peak memory | Machine | Command |
| --- | --- | --- | --- | --- |
| Cold start | 3.1 to 4.1 s | | Quiet | `switchover` |
| Typical edge | 1.1 to 1.2 s | See [Targets](../docs/#targets) | Quiet | `switchover --partial-feeds 56` |
| 901,899 IPv4 and 160,147 IPv6 real prefixes | 2.3 to 3.1 s | 1,543 MiB | Quiet | `switchover --prefix-file FILE --prefixes 0` |
| The peers of RIPE RIS rrc07 (2010), 312,000 prefixes, recorded churn | 0.58 to 0.61 s | 280 MiB | Quiet | `switchover --rib-file FILE --update-file FILE --prefixes 0` |
| The peers of rrc06 (2015), 559,000 prefixes, recorded churn | 0.68 to 0.72 s | 293 MiB | Quiet | The same |
| Every feed in address order | 2.7 to 2.8 s | 1,253 MiB | Quiet | `switchover --feed-style address-ordered` |
| One prefix in each UPDATE | 4.2 to 4.9 s | 1,354 MiB | Quiet | `switchover --feed-style unpacked` |
| A different export policy for each neighbor | 4.4 to 4.8 s | 1,462 MiB | Quiet | `switchover --policy per-neighbor` |
| 600 x 100k | 2.0 to 2.1 s | 1,477 MiB | Quiet | `switchover --neighbors 600 --prefixes 100000` |
| Import policy change, until exported | 0.80 to 0.86 s | 1,258 MiB | Quiet | `policy-change` |
| Export policy change | 0.44 to 0.45 s | | Quiet | `policy-change` |
| Sweep of 1M best paths, until exported | 0.67 to 0.74 s | 1,227 MiB | Quiet | `expiry` |
| 20 neighbors, 2.16M IPv4 and 526,000 IPv6 prefixes | 6.4 s | 2,111 MiB | Busy, one run, 0.1.0 | `switchover --neighbors 20 --prefixes 2160000 --ipv6-prefixes 526000` |
| 6 x 10M | 7.6 to 10.0 s | 3,061 MiB | Quiet | `switchover --neighbors 6 --prefixes 10000000` |
| 1.08M IPv4 and 263,000 IPv6 prefixes | 3.2 to 3.7 s | 2,326 MiB | Quiet | `switchover --prefixes 1080000 --ipv6-prefixes 263000` |
| 100 more communities on each route | 4.6 to 7.5 s | 5,218 MiB | Quiet | `switchover --extra-communities 100` |
| Resending a table as the helper | 0.25 to 0.41 s | 1,202 MiB | Quiet | `resend` |
| Cut of the link with 1M best paths | Traffic back 121 to 130 ms after the cut, which the neighbor detects in 115 to 135 ms. FIB rewritten in 0.66 to 0.75 s. | 1,266 MiB | Quiet | `reroute` |

The 60 neighbors repeat a collector's peers, many of which have partial tables, so those loads are light.

## Management

Whole commands at 60 x 1M, including about 10 ms of process start. The first four rows are 30 runs each on Busy, and the
others are from three runs on Quiet.

| Command | Median | Worst |
| --- | --- | --- |
| `nsfr show bgp summary` | 23 ms | 28 ms |
| `nsfr show redundancy` | 18 ms | 23 ms |
| `nsfr show route ADDRESS` | 23 ms | 32 ms |
| `nsfr show bfd` | 26 ms | 32 ms |
| `nsfr show bgp summary` during a recovery, 384 times | 19 ms | **74 ms**; 4 missed the target of 50 ms |
| The same when it waits for the takeover, 9 times | 193 ms | 208 ms |
| `nsfr show fib` | 1.3 s | 1.5 s |
| `nsfr show route --best` | 4.0 s | 5.1 s |
| `nsfr mrt dump -`, first 500 MB | 5.5 s | 6.2 s |
| `nsfr config check`, with a prefix list of 500,000 entries | 1.1 s | 1.4 s |
| `nsfr config commit`, adding that list to all import policies | 3.1 s | 3.5 s |

## Full-table helpers

```sh
sudo go test -tags interop ./test/interop -v -run FullTable -full-table
```

One source sends 901,899 IPv4 and 160,147 IPv6 real prefixes. The router, the helper and the test speakers share 8
cores. The time runs from SIGKILL until a monitor behind the helper sees the sweep at End-of-RIB, and includes the 0.5 s
that the source waits before it reconnects. The monitor sees no other change.

| Helper | Three runs |
| --- | --- |
| BIRD 2.0.12 | 1.12, 1.20 and 1.47 s |
| FRR 8.4.4 | 6.26, 6.50 and 8.53 s |
