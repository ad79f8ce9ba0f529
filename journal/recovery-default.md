# Nonstop routing against graceful restart alone

**Problem.** Nonstop routing keeps a second copy of every table and applies every change twice. It should be the default only if
that is worth its price. Both modes stay, behind `bgp.nonstop_routing`.

All figures are from `9ddc963` on an otherwise idle 32-vCPU EPYC guest, with the modes alternating three times.

## One router at 60 x 1M

The method is that of [the standby's feed](standby-feed.md#measurements).

| | Nonstop routing | Graceful restart alone |
| --- | --- | --- |
| Recovery, median and range of 9 | 31, 28 to 38 ms | 2.13, 1.98 to 2.24 s |
| Sessions reconnected | 0 | 60 |
| BGP bytes caused | Up to 0.75 MB | 2.5 to 2.6 GB |
| Core-seconds until the next standby is ready | 8.7 to 10.7 | 12.6 to 14.4 |
| Peak memory | 1,696 to 1,799 MiB | 1,264 to 1,279 MiB |
| Cores in a burst | 1.06, 0.90, 1.00 | 0.77, 0.84, 0.83 |
| UPDATE to 8 FIBs, p99 | 14.2 to 14.9 ms | 15.0 to 15.2 ms |
| The same while a standby starts | 19, 51, 51 ms | 12 to 14 ms |
| Cold start | 6.6 to 7.5 s | 4.3 to 4.8 s |

[An earlier comparison](nonstop-performance.md#the-two-modes) has slow neighbors, with 31 ms against 34 s, and 2 cores.

## Fleet density

A generated fleet of 12 routers at 1M prefixes, with 672 emulated neighbors and 6 probe flows. A burst of 20,000 changes a second enters
at one edge router, and the active processor of a core router is then killed. CPU time and PSS are sums over the 132 router processes, without the
emulators. The runs ended before the checker.

| | Nonstop routing | Graceful restart alone |
| --- | --- | --- |
| Memory | 9,479 to 9,604 MiB | 6,080 to 6,250 MiB |
| Cores while idle, over 2 s | 1.00, 1.00, 0.89 | 0.80, 0.96, 0.86 |
| Cores in the burst, over 3 s | 4.88, 4.59, 4.56 | 3.31, 3.27, 3.56 |
| From the kill until the network has recovered, with its new standby | 2.2 to 2.5 s | 2.8 to 3.4 s |
| Core-seconds in that time | 45, 42, 41 | 78, 77, 70 |
| Cold start | 18.6 to 20.2 s | 14.4 to 15.7 s |
| Routers in 128 GiB, extrapolated | 165 | 255 |
| Routers whose burst fills 32 cores, extrapolated | 84 | 116 |

So a machine holds about 30% fewer routers with nonstop routing, and CPU time ends before memory in both modes. The largest fleet that holds
its promises was not searched in each mode. It may be closer, because under graceful restart [the first recovery](fleet-density.md) ended the search
at 108 routers, and a kill costs 80% more there.

## The default

Nonstop routing recovers 70 times faster, and also protects neighbors without graceful restart. It costs 35 to 55% more memory, 20 to 40% more CPU time in a burst, and a
slower cold start. Turn it off where memory or density matters more than seconds of frozen routing, and every neighbor has graceful restart.

**Wrong guess.** A kill under nonstop routing is not cheap for a fleet. The takeover is, but the new standby's copy follows it, and the whole costs over half as much as a resend.
