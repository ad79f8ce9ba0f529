# Why a cold start takes twice as long as in release 0.5.0

**Problem.** With 60 neighbors of 1M prefixes on 8 cores, the last UPDATE left after 9.7 to 12.7 s, against 4.8 to 5.6 s. A model
traced it. **It is not fixed.**

## Cause

A standby now follows table transfers, so that a session is protected from its handshake on. It repeats the whole import and its selections on the same
cores, and the active processor's input waits for it. A profile on a busy machine had 31 core-seconds on the active processor, 21 on the standby and 20 on the
cards. The longer the transfers last, the more intermediate best paths are selected, programmed and exported.

The time has two modes. In some runs the standby does not follow the transfers, and copies the tables afterwards, as in release 0.5.0. Those took 6.1 to 6.9 s,
and had the highest peaks of memory, up to 2,220 MiB. I presume that a race of the standby's start with the first handshakes decides.

The waiting itself, which I suspected first, is not the loss: the cores are busy meanwhile.

## What was tried

| Option | Result |
| --- | --- |
| The standby's background selection no longer throttles its import (08b876d3) | Kept. From 11.3 to 14.8 s to 9.6 to 12.0 s on the busy machine. An otherwise idle guest did not confirm it: 12.7, 12.6 and 9.3 s at `75f44c23`, against 11.4, 8.5 and 6.9 s at `4df8fa8`. |
| During transfers, delay the selection of a new path for a prefix that has a best and a backup path | Dropped. On an idle guest, delays of 1 to 10 s gave 7.2 to 10.8 s (9 runs, mean 8.8), against 8.7 to 11.4 s (3 runs, mean 9.8). That is within the noise, for another timer and a second set of dirty prefixes. |
| Recycle the buffers of replicated input, the largest allocation | Dropped. No gain was visible, and the pool kept 168 MB afterwards. |
| Let no standby follow the first transfers | Not tried. It gives the faster mode, but a crash in those seconds would reset every session. |

What remains untried is to send the standby each set's class with the input, which would save it the policy (2.8 core-seconds), and
to collect garbage less often during transfers (about 6.5 core-seconds on both processors, write barriers included).
