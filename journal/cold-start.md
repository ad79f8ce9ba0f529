# Why a cold start took twice as long as in release 0.5.0

**Problem.** With 60 neighbors of 1M prefixes on 8 cores, the last UPDATE left after 9.7 to 12.7 s, against 4.8 to 5.6 s. A model
traced it. [A second attempt](#the-second-attempt) has removed most of the loss: 6.8 to 9.2 s instead of 10.0 to 15.6 s.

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

## The second attempt

`cold_start_seconds` of `nsfr bench switchover`. On the quiet guest, each row alternated with `e1713764`, three times each. On the busy one, release 0.5.0 took 5.7 s in one run.

| Design | Quiet guest, s | Busy guest, s | Verdict |
| --- | --- | --- | --- |
| Before (`e1713764`) | 10.0 to 16.1 in nine runs | 10.0 | |
| The standby always follows. While import is saturated, further paths wait for their selection (`27a97bda`). | 11.7, 12.2, 16.4 | 9.1, 10.4 | No gain by itself |
| Also: the standby drops the log of a transfer that has to wait for it | | 8.4, 8.7. Without the waiting paths 8.3, 8.9. | It still followed part of the logs. |
| Also: it drops every large first table, and import counts as saturated while a pass throttles it (`91b30c7c`) | 6.4, 6.7, 7.3 | 7.3, 8.0. Without the waiting paths 7.8, 8.0. | It slowed every later standby. |
| Instead: the standby's stream ends, and it returns with new tables (`b4a375a3`) | 6.8, 7.4, 9.2 | 6.6, 8.0, 10.5 | **Chosen** |

- **The race** is confirmed. A standby was served only after the first selection, up to 1 s late. It then copied tables that were still arriving, followed them, overflowed and copied them again.
- **The waiting paths** were [removed later](long-stage.md#the-delay-of-further-paths-made-updates-late). They save about 1.6 core-s of selection and 1.0 on the cards (two profiles with them, one without), which is within the noise of the elapsed time. My first test
  of saturation, that no core is free, seldom held: a long pass withholds credit, so the cores are free while 60 streams wait.
- **Prefix IDs.** A standby that mirrors the FIB without importing numbers the prefixes in the order of the FIB batches, which are sorted by address. Copies pass that order on.
  A new standby then took 1.23 to 1.42 s against 1.01 to 1.26 s, in the runs whose host withheld no CPU time. I inferred the cause from the longer copy and selection. New tables removed the difference.
- **The price.** No session is protected during those seconds, and the router is not `ready`. The first kill afterwards left 1,900 to 2,091 MiB, against 1,759 to 1,842. The third left the usual amount. That was not traced.

The rest of the gap to 0.5.0 is not bisected. The cards apply FIB changes for 6 core-s against 4, and collections take 2.2 core-s. The last two tables can overflow during the copy, which then has a second round.

## The peak of memory

The second attempt raised the peak from about 2,000 MiB to 2,055 to 2,131, against a target of 2,048. A model sampled each process twice a second, and found two causes.

- **The standby returned too early.** Import counted as saturated only while more transfers waited than there are cores. The last ones continued during the copy, so
  the active processor and the cards each retained up to 12 MiB of each, in buffers that double. The cards also retained the FIB batches of the delayed selection.
  The standby now waits for the End-of-RIB of every large transfer, for up to 1 s after the saturation.
- **A card kept that memory as garbage.** It released garbage 0.5 s after the last large FIB batch, which precedes the standby's acknowledgements. A card allocates so little
  afterwards that the next collection took two kills. It now also releases garbage after it has freed much of its journal or of a connection's input.

Both were measured together, on a quiet guest with two routers at a time, six runs each, alternately, without probes or the checker. The first can only lower the peak
of a saturated start, and the second only the memory afterwards.

| `switchover --kills 1` | Before | After |
| --- | --- | --- |
| Peak, MiB | 2,023 to 2,186 | 1,732 to 1,842 |
| The cards at the peak, MiB | 443 to 706 | 362 to 375 |
| After the kill, MiB | 1,821 to 1,949 | 1,732 to 1,760 |
| Cold start, s | 6.5 to 10.2 | 5.8 to 6.3 |
| With `--partial-feeds 56`, which saturates nothing: peak, MiB | 822 to 918 | 807 to 857 |
| The same after the kill | 810 to 847 | 807 to 838 |
