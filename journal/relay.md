# The BGP relay: splice, borrowed pipes and no BBR on loopback

## Problem

In a recovery about 2.5 GB cross the cards, and the whole router may spend 14 core-seconds.

## Options

`BenchmarkCopyStream` in `internal/linecard/relay` measures the relaying thread's CPU time, with the loopback delivery that
the kernel runs on it. Three runs each, in core-seconds for each GB, with kernel-sized socket buffers. The pipe size
and the congestion control were varied by editing the code.

| Method | BBR (this host's default) | Reno |
| --- | --- | --- |
| `read` and `write`, 256 KiB | 0.60 to 0.83 | 0.33 to 0.46 |
| `splice`, 64 KiB pipe | 0.76 to 0.77 | 0.27 to 0.37 |
| `splice`, 256 KiB pipe (chosen) | 0.55 to 0.73 | **0.17 to 0.20** |
| `splice`, 1 MiB pipe (the floor) | 0.52 to 0.55 | 0.14 to 0.21 |

One stream runs at 3.2 to 4.4 GB/s with the chosen method, against 1.2 to 1.5 with BBR.

- **The first version was slower than copying.** It kept the default 64 KiB pipe, on the guess that each of its 16
  slots would hold a 32 KiB fragment and so be large enough. Only the benchmark showed otherwise.
- **The largest cost was not in this code.** A quarter of the profile was in wakeups and timers, because BBR paces
  each segment even on loopback. `internal/platform/tcp` selects Reno for loopback endpoints only.
- **`io.Copy` also splices** (0.49 to 0.53 with BBR), but holds a 1 MiB pipe for each direction of each connection.
  With Linux's default quota an unprivileged user gets 64 of those, and one router needs 120. The relay borrows a
  pipe only while bytes are in flight, and 256 KiB keeps a router at full load within the quota.

## What remains

Small messages cost more than bytes do. With 20,000 changes a second, sent every millisecond over 60 connections,
the direction toward the processor took 0.2 cores in a profile of a recovery on two cores. Each message costs three
`splice` calls and a wakeup.

Pacing uses `SO_MAX_PACING_RATE`, not a token bucket. It spaces single segments, needs no timer in the card and
keeps `splice`. Its limit is that it applies to a connection, so two sessions on one port get fixed halves.

## Less buffered input

A change waits behind the buffered part of its neighbor's table ([mass-link-failure.md](mass-link-failure.md)). Commit
`1323a10` limited each read to 64 KiB, and set `TCP_NOTSENT_LOWAT` to 16 KiB toward the processor. End-of-RIB then waited
2.8 and 2.9 s instead of 3.7 and 4.0 s. But three recoveries on two cores of a loaded host took 24.3 to 28.8 core-seconds,
against 21.3 to 24.3 for the old code beside them. The same build without this commit showed no difference, so it was removed. The two
limits were not measured apart.
