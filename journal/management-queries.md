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
