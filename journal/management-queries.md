# Answering queries on 60M paths

**Problem.** Summaries must answer in 50 ms, dumps must stream, and the client must find the active processor even when the other one is paused.

**Finding the active processor.** A paused process still accepts TCP connections, so asking the processors in turn, or remembering the last active one, costs a whole timeout. The client asks both before each request and takes the first that is active.

**Measurements.** 60 neighbors with 1M prefixes each, lab and commands on 16 of 32 cores while other jobs saturated the rest. Times are for the whole command, 30 runs each; `nsfr version` alone takes 12 ms.

| Command | Median | Worst |
| --- | --- | --- |
| `show bgp summary` | 23 ms | 28 ms |
| `show bgp summary` during a recovery | 34 ms | 110 ms, a miss |
| `show redundancy` | 18 ms | 23 ms |
| `show route ADDRESS` (60 paths) | 23 ms | 32 ms |
| `show bfd` | 26 ms | 32 ms |

`show fib` streams 1.01M entries in 4.1 s, and `mrt dump` writes 47 MB/s.

**Failures.**

- `show route --best` first filtered after the RIB had decoded and ranked all 60 paths of a prefix, and printed 4,900 prefixes/s. Decoding only the installed path (`rib.WalkSource`) gives 96,000 prefixes/s. The first figure is from the saturated cores, so it overstates the gain.
- The reason for the best path was first taken from the first other path. With 60 paths that said "longer AS path" where the router ID had broken the last tie. It is now the latest step at which any path lost.

## Second pass

Three alternating runs on a quiet machine, at 60 x 1M with the router on 8 cores. The gains in the last column are single
runs with 3 feeds on a busy machine.

| Command | 0.1.0 | 8a1b69b | Changes |
| --- | --- | --- | --- |
| `show fib` | 3.8 to 4.9 s | 1.3 to 1.5 s | The card needed only 0.7 s. The client spent the rest in `encoding/json` and `fmt`, and now uses segmentio/encoding and appends its columns. |
| `show route --best` | 9.1 to 12.5 s | 3.9 to 5.1 s | The same on both sides, with reused memory in the RIB: 11.3 to 5.2 s. GOGC 800 in the client: 4.3 s. |
| `mrt dump`, 500 MB | 9.2 to 12.0 s | 5.0 to 6.2 s | Reused memory: 9.9 to 3.2 s with 3 feeds, but only a third less with 60, where three cache misses for each path dominate. Those are now prefetched across neighbors. |
| `config commit`, 500,000 ranges | 4.1 to 5.7 s | 3.0 to 3.5 s | The client parses the file only if the router finds it invalid. The YAML library's 0.9 s remains. |
| Worst `show bgp summary` in a recovery | 53 to 95 ms | 51 to 74 ms | The query itself goes to both processors, which saves the request for their roles. |

The summary still misses 50 ms in 1% of the commands. Its handler reads only counters, and the request alone has a median of
2 ms and a worst case of 44 to 47 ms, about 0.4 s into the recovery. Importers, selection workers and encoders together can
occupy every Go thread. With 18 spare threads instead of 2 that cluster disappeared, but the p99 stayed at 22 ms, the p90 rose
from 6 to 8 ms and the worst cases were 36 and 50 ms, so the count stayed at 2.
