# The cost of RPKI and BMP in a takeover, and a runbook that is a test

A model designed and wrote this, in 47f5abf3, a1bc88fa, 6616dbff and b62771e9.

## Problem

The main job with 800,000 RPKI records and a BMP station had to stay within 20% of its time without them. No benchmark could run it.

| Option for the benchmark | Cost |
| --- | --- |
| The checker's model validates origins | A second implementation of RFC 6811, and records in every record file |
| StayRTR with a generated file | The benchmark would need another program, and the model the same change. |
| **A built-in cache whose only invalid routes are too long for the policy anyway** | The checker sees a wrongly rejected route, but not a wrongly accepted one. The tests with StayRTR cover that. |

## What a takeover repeated

The processors built the same table four times: the new standby from its file and from the first copy, the successor from its Reset Query, and the standby again
from the result. The Reset Query, and the BMP transfer after a fixed second, both ran while the standby copied the paths.
Now an equal table is kept, and both transfers wait for a ready standby, for at most 3 s. The work is the same, but it no longer prolongs the time without protection.
The price is that a change of a ROA in that second takes effect that much later.

`nsfr bench switchover --kills 3`, with and without `--rpki-records 800000 --bmp-station`, three times each and alternately, on 8 cores of a quiet 32-vCPU guest.
Medians and ranges cover nine kills. No probe was lost.

| Build | | Recovery | New standby | Core-seconds until then |
| --- | --- | --- | --- | --- |
| 47f5abf3 | With | 41 ms (30 to 60) | 1.48 s (1.16 to 2.37) | 9.3 (7.6 to 16.7) |
| | Without | 35 ms (31 to 45) | 1.22 s (1.11 to 1.49) | 7.3 (6.6 to 9.1) |
| With both changes | With | 41 ms (27 to 59) | 1.34 s (1.24 to 3.26) | 8.6 (7.8 to 24.1) |
| | Without | 38 ms (31 to 44) | 1.27 s (1.17 to 1.50) | 7.5 (6.9 to 9.4) |

The medians were 17%, 21% and 27% worse, and are now 8%, 6% and 15% worse. With only the kept table, on a busy machine, the new standby still took 1.10 to 1.55 s against 0.95 to 1.42 s.

The worst figures are all first kills. The benchmark had enabled RPKI about 5 s earlier, and the standby was still evaluating its 60M paths, on one core for about 10 s.
A successor must finish that first, so this is the real cost of a takeover shortly after a commit that changes every import, and it is not fixed.
The benchmark now waits for an idle standby. Three first kills each, alternately:

| First kill | Recovery | New standby | Core-seconds |
| --- | --- | --- | --- |
| During the standby's pass | 58, 58 and 60 ms | 2.3, 3.1 and 3.5 s | 17, 22 and 26 |
| After it | 29, 30 and 36 ms | 1.30, 1.34 and 1.40 s | 8.1, 8.4 and 9.0 |

What remains is the new standby's search of the records for each prefix, 0.43 core-seconds of cache misses, and the load of its file.

## The runbook

The test takes the YAML files and the command lines from `docs/daily-jobs.md`, and fails if it leaves a command out. A copy in the test would have drifted.
It builds the demo's routers from `backbonedemo.NewPlan`, because the demo's own namespaces need a process of their own. It found no fault in the router.

## Left as it is

A BMP transfer of both views takes about two minutes, because a station rests twice as long as it encodes, on one goroutine. The bound for that goroutine is 17 s of encoding plus the writes of 5.8 GB.
Less rest would take that CPU time from routing.

With `default_originate` and no default route, unmatched packets get no ICMP error. The cards would need a new reserved port, or flags in their lookups, to tell that entry from a configured discard.
