# Every run behind the figures of `274bef61`

A model ran these on quiet 32-vCPU AMD EPYC guests, one guest for each section. The two commits alternated, each run had a random seed, and the checker judged each run of nsfr.
No run was discarded. Memory is in MiB. [The figures of release 0.6.0](figures-of-release-0.6.0.md) are later.

## Against `e1713764`

No promise was violated, and no probe was lost. The cold start and the latency while a standby synchronizes improved. Recovery and CPU cost did not change.
**Peak memory got worse:** 7 of 12 runs exceeded 2,048 MiB, against 1 of 12. That matches [the price of the faster cold start](cold-start.md#the-second-attempt).

| `switchover --kills 4` | Seed | Recovery, ms | New standby, s | Memory after each kill | Peak | Gap, ms | Cold start, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `e1713764` | 62326 | 47, 38, 31, 32 | 1.40, 1.27, 1.18, 1.24 | 1,816, 1,783, 1,725, 1,783 | 2,119 | 13.4 | 12.5 |
| | 62768 | 24, 35, 31, 41 | 1.32, 1.27, 1.39, 1.27 | 1,781, 1,750, 1,809, 1,784 | 2,000 | 9.5 | 13.5 |
| | 46013 | 25, 51, 26, 27 | 1.11, 1.16, 1.01, 1.15 | 1,704, 1,776, 1,777, 1,796 | 1,961 | 9.3 | 11.5 |
| `274bef61` | 65982 | 35, 45, 52, 29 | 1.24, 1.22, 1.22, 1.27 | 2,050, 1,930, 1,781, 1,794 | 2,062 | 9.3 | 7.8 |
| | 10385 | 31, 31, 40, 29 | 1.14, 1.08, 1.18, 1.20 | 1,990, 1,885, 1,753, 1,778 | 2,079 | 9.2 | 8.5 |
| | 83613 | 25, 38, 35, 33 | 1.08, 1.27, 1.21, 1.15 | 1,918, 1,803, 1,803, 1,807 | 2,055 | 9.2 | 7.6 |

| Command | Figure of the three runs | `e1713764` | `274bef61` |
| --- | --- | --- | --- |
| `switchover --signal stop` | Seed | 93226, 69870, 94696 | 77745, 83515, 49517 |
| | Recovery, ms | 53, 58, 49 | 56, 52, 64 |
| | Peak memory | 1,991, 2,009, 2,021 | 2,100, 2,042, 2,081 |
| | Cold start, s | 13.1, 12.2, 11.9 | 7.5, 7.9, 7.1 |
| `switchover --nonstop-routing=false` | Seed | 63687, 10849, 15697 | 73664, 70024, 71958 |
| | Recovery, s | 1.77, 2.21, 2.33 | 2.00, 1.90, 1.94 |
| | Peak memory | 2,015, 2,001, 2,019 | 1,946, 2,021, 2,131 |
| | Cold start, s | 12.2, 12.8, 12.8 | 8.6, 8.2, 7.1 |
| `churn --duration 5s --flows 0` | Seed | 43560, 91021, 33059 | 24377, 32760, 77008 |
| | p99, ms | 16.3, 17.2, 15.9 | 17.0, 16.5, 16.2 |
| | p99 while a standby synchronizes, ms | 31.5, 29.6, 29.7 | 22.5, 21.8, 21.7 |
| | Cores | 0.82, 0.91, 0.76 | 0.91, 0.74, 0.84 |
| | Peak memory | 2,002, 2,044, 1,984 | 2,114, 2,001, 1,827 |
| | Cold start, s | 11.4, 13.3, 12.0 | 8.4, 6.1, 5.9 |

## Against release 0.5.0

No promise was violated, and no probe was lost. The host withheld CPU time from the first four runs. The slow kills were not traced, so stalls are only their likely cause.
The last run had a gap of 33 ms with few stalls, and its memory rose by about 80 MiB from the tenth kill to the twentieth.

| Commit | Seed | vCPU wait, s | Recovery, ms | Memory after each kill | New standby, s | Peak | Gap, ms | Cold start, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `1e3181e` | 78788 | 89 | 37, 53, 59, 41, 70 | 1715 1699 1706 1713 1734 | 3.57 to 5.05 | 1,742 | 30.0 | 7.2 |
| `274bef61` | 60588 | 416 | 51, 34, 38, 37, 48, 40, 42, 25, 90, 33, 116, 32, 38, 34, 48, 57, 114, 101, 55, 40 | 1795 1758 1774 1760 1785 1774 1749 1778 1784 1764 1802 1742 1782 1750 1809 1753 1812 1817 1799 1805 | 1.31 to 2.30 | 2,094 | 29.9 | 15.6 |
| `1e3181e` | 36533 | 82 | 68, 64, 84, 87, 61 | 1686 1688 1693 1713 1721 | 3.50 to 4.89 | 1,721 | 29.5 | 7.8 |
| `274bef61` | 65466 | 71 | 132, 41, 36, 42, 42, 33, 30, 42, 30, 39, 44, 42, 36, 51, 32, 33, 35, 33, 33, 59 | 2059 2022 1990 1817 1737 1779 1770 1801 1799 1799 1801 1746 1798 1792 1794 1749 1805 1798 1810 1804 | 1.04 to 2.38 | 2,122 | 29.7 | 13.0 |
| `1e3181e` | 74353 | 0.2 | 45, 61, 48, 59, 52 | 1694 1699 1691 1727 1727 | 3.25 to 4.01 | 1,727 | 9.2 | 6.5 |
| `274bef61` | 59225 | 9 | 27, 40, 34, 36, 37, 32, 38, 49, 37, 34, 35, 32, 33, 29, 36, 28, 29, 31, 29, 34 | 1947 1801 1831 1813 1834 1765 1775 1784 1817 1778 1784 1827 1857 1853 1835 1851 1834 1836 1862 1864 | 1.06 to 1.48 | 2,095 | 32.7 | 6.9 |

## Against the baseline

No promise was violated, and no probe was lost.

| Commit and flags | Seeds | Recovery | Peak memory | Gap, ms | Cold start, s |
| --- | --- | --- | --- | --- | --- |
| `cd444db`, `--kills 2` | 29212, 71156, 73332 | 3.71, 3.67; 3.16, 3.12; 3.33, 3.41 s | 1,527, 1,496, 1,498 | 17, 26, 23 | 5.0, 4.4, 3.9 |
| `274bef61`, `--kills 2` | 29211, 87719, 23697 | 31, 43; 34, 35; 40, 42 ms | 1,991, 2,066, 2,005 | 9.2, 9.1, 9.2 | 8.5, 7.8, 7.4 |
| `274bef61`, `--prefixes 100000 --churn 0` | 47845, 17097, 99200 | 17, 19, 15 ms | 487, 542, 726 | 9.1, 9.2, 9.1 | 1.6, 1.5, 1.6 |

A run of BIRD on that guest did not start, because BIRD was not installed.
On another guest, Debian's BIRD 2.0.12 ran once with the last row's flags and seed 58417. It recovered in 43.3 s with 687 MiB, after a cold start of 48.9 s.
The checker does not judge other daemons. BIRD 3.4.1 had taken 49.5 s on 16 busy vCPUs.

Not measured at this commit: 2M prefixes, 500 neighbors, 2 cores, slow neighbors, neighbors without graceful restart, `policy-change` and partial feeds.
