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

Commands are arguments of `nsfr bench`. Baseline is the commit `cd444db`. Rows marked * are from `2d592f9`,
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
| Typical edge | 1.1 to 1.2 s | See [Targets](#targets) | Quiet | `switchover --partial-feeds 56` |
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

## The scale page of release 0.3.0

| Target | Result |
| --- | --- |
| 48 routers at 1M prefixes on one machine, every promise held | Met, also without root. 96 routers hold too, and 108 do not. |
| 400 routers at 1M prefixes on 16 machines, every promise held | **Missed.** The whole schedule runs and the tables end up right, but stalls of the machines' network delay probes and fail BFD. |
| Worst recovery in a fleet of 10 s | Met among 48 routers, at 5.4 s. **Missed** among 400: 21 s on 16 machines and 17 s on 24, with medians of 5 to 8 s. |
| Cold start of 400 routers in 5 minutes | Met: 127 s on 16 machines |

The large machine has 32 virtual cores and 128 GiB. The others have 8 virtual AMD EPYC cores and 32 GiB, differ in
speed by up to a factor of three, and are joined by user-space tunnels that run on those same cores. All are shared
virtual machines, from which the hypervisor at times takes over 20% of the CPU time. Each figure comes from one run, as
root unless stated. BFD is 50 ms x 3 everywhere, and a burst is 20,000 changes a second. The checker compares a
[sample](../docs/checker.md#limits) of each full table. All runs use graceful restart alone.

### One machine, full tables

`nsfr lab run examples/fleet-48.yaml` kills the active processor of four core routers, and of four edge routers
with 58 full external feeds, each during a burst. It sends 200 probe flows. For the second column, change `router_count`.

| | 48 routers, unprivileged | 96 routers, as root |
| --- | --- | --- |
| Verdicts | P1 to P4 and BFD held; P5 not exercised | The same |
| Cold start | 49 s | 179 s |
| Recovery, core | 4.2 to 4.5 s | 9.4 to 19.0 s |
| Recovery, edge | 3.1 to 5.4 s | 5.9 to 30.3 s |
| Last End-of-RIB to converged cards (limit 5 s) | 0.6 s | 3.6 s |
| Longest probe gap (limit 50 ms) | 31 ms | 45 ms |
| Probes lost | 0 of 3,525,458 | 0 of 9,366,092 |
| Memory of all routers, summed peaks | 30 GiB | 52 GiB |

| Router, of the 48 | Peak memory, median and maximum | CPU time in the 145 s run, median |
| --- | --- | --- |
| Typical edge: 4 full and 54 partial feeds, 2 uplinks | 567 and 614 MiB | 32 s |
| Edge with 58 full feeds | 1,274 and 1,281 MiB | 73 s |
| Core | 703 and 757 MiB | 106 s |

CPU limits density, not memory. With 108 routers the probes, a burst and one recovery saturate the machine, and that
recovery had not ended after 5 minutes. The lab [refuses](../docs/lab.md#resources) such a size.

### One machine, small tables

`nsfr lab run examples/fleet-400-small.yaml` has 400 routers with 8 cards, 2,000 prefixes, 6 sessions for each edge
router, and two kills. That is 4,400 processes and 27,700 threads. They take about 16 cores while idle, and 52 MiB for
each edge router.

Two runs as root held P1 to P4 and BFD, with cold starts of 22 and 24 s, recoveries of up to 4.3 s, and longest gaps
of 36 and 34 ms. With 60 sessions each, 400 routers saturate the 32 cores, and the lab [refuses them](../docs/lab.md#resources).

### 400 routers on several machines

```sh
nsfr lab run examples/fleet-400.yaml --hosts HOST0,HOST1,... --machine INDEX --directory run    # on each machine
nsfr lab check collected/ --scenario examples/fleet-400.yaml    # with every run/record-* copied there
```

The schedule has 50 kills during bursts, both reflectors of a pair at once, a missed deadline, and 400 switchovers in
waves of 25. `--policy carrier` runs it with [customers, peers and transits](../docs/lab.md#generated-fleets). For more machines, change `machine_count`, and `probes.flows` so that there are 96 flows in all. BGP is paced
to 60 Mbit/s on each link between machines, to 800 Mbit/s out of each router, and to 60 Mbit/s into each card.
The machines were those with the least steal time in a pool of 24 or 31, and for the first column also the fastest.

| | 16 machines | 24 machines |
| --- | --- | --- |
| Held | P3, P4, P5 | P3, P4, P5 |
| **Violated** | P1, P2, BFD | P1, P2, BFD |
| Cold start | 127 s | 105 s |
| Recovery of a killed core router, median and worst | 8.2 and 19.7 s | 7.9 and 16.7 s |
| The same for an edge router with 58 full feeds | 6.4 and 9.9 s | 6.5 and 10.2 s |
| The same for a switchover in a wave | 7.1 and 21.1 s | 5.4 and 15.7 s |
| Last End-of-RIB to converged cards (limit 5 s) | 3.2 s | 1.8 s |
| Longest probe gap (limit 50 ms) | 111 ms | 245 ms |
| Probes lost or sent on another path | 0 of 16.9M | 317 of 16.2M |
| False BFD failures, counted at both ends, and sessions dropped | 56 and 56 | 234 and 228 |
| Withdrawals of and UPDATEs for unchanged prefixes, in the sample | 77 and 104 | 198 and 188 |
| FIB entries that differ from a cold start, and forwarding loops | 0 and 0 | 0 and 0 |
| Peak memory, median: edge, full-feed edge, core | 596, 1,310 and 688 MiB | 594, 1,308 and 687 MiB |
| CPU time in a run of 15 to 18 minutes, median: edge, full-feed edge, core | 95, 206 and 234 s | 106, 216 and 247 s |

Another run on 16 machines was **far worse**, and was stopped after 49 kills. One host
took up to 22% of its machine's CPU time. There were 2,022 false BFD failures, 218,824 lost probes, a gap of 40 s, and an
overload that lasted 250 s. [The journal](fleet-of-400.md) has every run. None held P1, and the best had 16 false BFD failures.

False BFD failures arise on links between machines. Their network stalls for 50 to over 200 ms when a host is busy, or when a
guest returns freed memory to it. Freeing memory does that without `nsfr` too. At least 54 of the 56 failures, and 145 of the 234, followed a
measured stall of 90 ms or more. Whether the promises hold among 400 routers on a better network is not measured.

Recoveries in a wave are limited by CPU, when several share a machine. The slowest kills are those of the two reflectors that
send most best paths to all others: about 1 GB, which takes 10 s at 800 Mbit/s before the burst is added.

### Faults of machines and of the network

`examples/sites.yaml` has 8 routers at 1M prefixes on three machines, here with round trips of 40 and 80 ms. It
runs under `nsfr lab up`. Declare each outside fault with `nsfr lab fault external`, and dump with `nsfr lab save`.

| Fault | Result |
| --- | --- |
| A reflector's processor killed during a burst | Recovery in 3.3 s, no probe lost, longest gap 17 ms |
| One machine partitioned for 35 s | The other machines' tables match the model during the partition, and all tables 30 s after it. |
| One machine paused for 20 s | All tables match 47 s later. |
| Power loss during commits to two routers | After 472 and 470 acknowledged commits, each restarts with the last one. |
| A second machine destroyed | 12 s later, the FIBs of the three remaining routers have no stale route and none through a lost machine. |

After each of the first three, 0 of 2,040,000 FIB entries differ from a cold start and none is excused. BFD never failed falsely.

### Without graceful restart

`examples/fleet-no-graceful-restart.yaml` kills one processor in a fleet of 160 routers at 1M prefixes on 16
machines, with no burst. Its router is the worst case: it has 58 full feeds and most of the fleet's best paths.

| Graceful restart | Off | On |
| --- | --- | --- |
| Sessions dropped | 116, some by 56 false BFD failures | 0 |
| Routes withdrawn at emulated neighbors | at least 57 million | 0 |
| UPDATEs to emulated neighbors | 2,035 million, from all 160 routers | 12 million, all from the crashed router |
| Probes lost or sent on another path | 104,970 of 353,903 | 0 of 122,058 |
| Longest probe gap | 28 s | 33 ms |
| From the kill until converged tables were dumped | 47 s | 14 s |

### A fleet of 4,000

All of this is extrapolated.

- **The core mesh.** 400 core routers would have 417 sessions each. A reflector that holds most best paths would
  resend about 8 GB after a crash, which takes 80 s at 800 Mbit/s. It needs a second level of reflectors.
- **The lab's limits.** 209,000 emulated neighbors exceed the 65,536 feeds that a record can name.
- **Machines.** At 10 routers each it takes 400. A burst reaches every router, so more machines do not reduce a
  router's work, and a stall of 100 ms on any one of them can fail BFD.
- **The checker.** It takes about 20 s on 8 cores for 400 routers. Ten times the routers send ten times the single probes,
  and each needs a solution for all routers, so it could take half an hour.
