# Starting a dense fleet

**Problem.** 25 routers at 1M prefixes on an 8-core machine never converged. After 78 s the load average was 174,
processors had lost their leases, and one machine had 253 BFD failures. Cards do FIB and relay work at normal
priority, so 200 busy cards starve the processors' heartbeats, and every lost epoch or session adds work.

Each row adds to those above it. All are single runs on shared virtual machines.

| Change | Fleet | Result |
| --- | --- | --- |
| Start two routers at a time | 75 on 3 machines | Stable for 150 s, then a cascade: 77 to 1,631 BFD timeouts a machine |
| Fixed loopback socket buffers | 75 on 3 | No BFD timeout in 160 s, but only 12 to 18 of 25 routers started |
| Connect partial feeds in a second pass | 400 on 16 | 18 to 24 of 25 routers started in 147 s; cascades on three machines |
| Wait for idle CPU before each router; spread one table first | 400 on 16 | No cascade and 170 BFD timeouts, but not converged after 465 s |
| The same on more machines | 400 on 40 | Converged in 140 to 160 s |
| A fast path on the cards, and a cheaper RIB and lab | 400 on 16 | 249 s. In the first pass, two routers waited 10 s for their paced uplinks, with 20 to 30% of the CPU idle. |
| Three routers at a time, with further changes to the router | 400 on 16 | 193 s |

## Socket buffers

The first cascade looked like CPU starvation, and was not. `TCPMemoryPressuresChrono` showed 42 s of TCP memory
pressure: 1,400 sessions, each with four autotuned buffers behind a slow reader, held 1.9 GB, the default
`net.ipv4.tcp_mem` threshold. The kernel then also dropped heartbeats. With 64 KiB buffers, samples showed under 180 MB.

The main job on 8 cores, two kills for each entry:

| Buffers | Recovery (s) | Router CPU (core-seconds) |
| --- | --- | --- |
| Autotuned | 2.17, 2.24, and in a second run 2.42, 2.77 | 11.7 to 15.3 |
| 128 KiB (chosen) | 2.33, 2.13 | 11.6, 13.0 |
| 64 KiB | 2.02, 2.24 | 10.8, 12.5 |

On a slower machine with the router on 4 cores, fixed buffers took 10.6 to 13.9 s against 9.4 and 9.6 s, with no
order by size. So they may cost 10% there. A bound is worth that.

## Partial feeds last

Every new full feed changes best paths, and each change goes to every connected neighbor. 54 of an edge router's 58
external neighbors have partial feeds. Connected after the full feeds have settled, they receive the table about once.

## Failed: uplinks before feeds

A new edge router advertises its own feeds' routes until its uplinks' better ones arrive, and then withdraws most. Taking
the uplinks' tables first looked like much less work. Seven edge routers and two reflectors, links of 20 Mbit/s, one run
each at the same time on 8 cores each:

| Order | Cold start | Edge routers, core-seconds | Reflectors |
| --- | --- | --- | --- |
| Together (kept) | 34 s | 116 | 51 |
| Uplinks first (commit 793ab41) | 45 s | 122 | 46 |

What did cut the work was the lab's own share ([emulator-cost.md](emulator-cost.md)).

## A wrong guess

Twice, thousands of BFD sessions between machines failed in the first 10 to 25 s of a run. I blamed 40 reflectors
sending their first tables to each other, and made one table spread first. The second time it hit exactly the 16
machines that had just freed 15 GB from the previous run, and none of 24 fresh ones. With a minute between runs it
has not recurred. The likely cause is the hypervisor reclaiming that memory. The change stays because it bounds
the first transfer, but its gain is not measured.

## Small tables

At two routers a CPU, 64 routers started together on 32 cores. Running processors then missed the 1 s heartbeat
timeout, and the checker reported 4 to 13 unexplained connection losses. The lab now starts one router for every four CPUs.
