# How a processor's death is detected

**Problem.** Detection counts toward the 50 ms of a recovery. A false detection causes a takeover and a new standby, which adds load
just when a machine has none to spare.

## Options

| Option | Notices a crash by | Notices a pause by | Commit |
| --- | --- | --- | --- |
| Heartbeats alone | 1 s of silence | The same | Measured as SIGSTOP, which closes nothing |
| Closed connections | The fabric sockets, which close after the memory is freed | 1 s of silence | c9d51f8 |
| Fast heartbeats | 20 ms of silence. A processor's real-time thread repeats its message every 5 ms. | The same | 6c4c600 |
| An [exit notice](takeover-latency.md) (**chosen**) | Sockets that close before the memory is freed | 1 s of silence | 404fc09 restores it. |

## Measurements

All were built on `9ddc963`, and alternated three times on 16 vCPUs of a 32-vCPU EPYC guest whose other CPUs were busy. The tables are
smaller than the main job's, except in one row. Times are the median and the range, or the range.

| | Exit notice | Closed connections | Fast heartbeats |
| --- | --- | --- | --- |
| SIGKILL at 60 x 200,000, 12 kills: epoch won | 7, 4 to 11 ms | 31, 22 to 43 ms | 25, 22 to 31 ms |
| The same: recovery | 37, 30 to 102 ms | 70, 46 to 98 ms | 67, 45 to 101 ms |
| SIGKILL at 60 x 1M, one run of 3 kills: epoch won | 7 to 9 ms | 40 to 53 ms | 22 to 25 ms |
| The same: recovery | 65 to 109 ms | 76 to 92 ms | 57 to 79 ms |
| SIGSTOP at 60 x 50,000, 6 signals: recovery | 883 to 1,035 ms | Not run: the same mechanism | 44 to 57 ms |
| Cores of 12 idle routers with 56 sessions each | 0.91, 0.81, 0.87 | Not run: the same heartbeats | 3.78, 3.55, 4.19 |
| False timeouts in three runs of `overload-without-fault` | 0 | | 0 |

The one run at full scale is too noisy to order the recoveries, but its detection times agree with the others.

## Why the exit notice

It wins the epoch about 20 ms before either alternative, does not slow down with the size of the tables, and costs nothing while the router runs.

Fast heartbeats are the only option that recovers quickly from a pause or a cut, 18 times faster than the chosen one. But they
raise an idle router from 0.07 to 0.32 cores, so 25 idle routers would fill an 8-core machine. They could be combined with the exit notice on a machine
that runs one router. That is not offered as a switch, because the cards keep forwarding throughout the second that it would save.

**Wrong guess.** We expected fast heartbeats to fail on saturated CPUs. As root they did not, because the sender has a real-time priority and the receiver asks the
kernel before a timeout. They were not run without root, nor in a fleet, where [CPU stalls reach 26 ms](fleet-density.md).
