# Every run behind the figures of release 0.6.0

A model ran these on 32-vCPU AMD EPYC guests that ran nothing else, one guest for each section. The release's code alternated with `00381d8b`, an earlier commit after 0.5.0.
Each ran three times, and each run had a random seed. No run was discarded. Commands are arguments of `nsfr bench`, and memory is in MiB.
[Performance](../docs/performance.md) has the summary, and [missed targets](missed-targets.md) the reasons.

## The main job, at `3d8bc24d`

The release also has two later fixes, which wake an idle feed to the standby (`ac35de9c`, `ea44b0af`). They were not measured.
No finished run violated a promise or lost a probe. Each series ran `switchover --kills 20` and `churn` alone, and then the other benchmarks two at a time, on 16 CPUs each.
The host withheld CPU time, most of all from the first and third series of `3d8bc24d`. The vCPU wait is that of a whole series, so I cannot say which benchmark it hit.

The median recovery was 37 ms against 35, and the worst 55 against 52. The peak of memory and the cold start improved.
The newer commit's memory was 22 to 56 MiB higher over the last five kills than over the first five.

| Commit | Seed | vCPU wait, s | Recovery, ms | New standby, s | Memory after each kill | Peak | Gap, ms | Cold start, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `00381d8b` | 4280 | 143 | 32 46 36 36 33 24 32 36 29 38 38 33 34 20 26 29 20 28 32 39 | 1.12 to 1.40 | 1875 1840 1788 1783 1760 1812 1779 1797 1818 1813 1827 1831 1797 1780 1827 1842 1834 1819 1834 1841 | 2,113 | 15 | 9.2 |
| `3d8bc24d` | 2082 | 478 | 33 23 48 37 40 42 21 40 32 23 31 37 44 26 38 37 40 32 33 40 | 1.16 to 1.52 | 1711 1733 1748 1725 1747 1748 1754 1747 1745 1754 1754 1754 1769 1790 1748 1719 1792 1731 1733 1798 | 1,816 | 22 | 7.0 |
| `00381d8b` | 13780 | 31 | 32 37 29 52 44 40 38 42 34 28 38 39 35 42 35 52 27 39 34 38 | 1.01 to 1.43 | 1993 1924 1871 1813 1795 1779 1802 1761 1782 1752 1793 1746 1817 1782 1820 1817 1815 1821 1826 1813 | 1,993 | 12 | 9.8 |
| `3d8bc24d` | 31822 | 21 | 39 40 32 49 41 35 45 30 55 52 35 36 36 45 44 55 38 40 34 30 | 1.19 to 1.63 | 1722 1754 1760 1712 1735 1759 1752 1727 1777 1771 1773 1751 1803 1803 1781 1809 1788 1798 1801 1766 | 1,872 | 23 | 7.1 |
| `00381d8b` | 13165 | 8 | 30 50 45 31 34 35 29 36 46 21 34 20 35 26 42 35 38 37 30 30 | 1.10 to 1.45 | 2057 1962 1890 1784 1790 1798 1804 1799 1759 1782 1810 1804 1810 1800 1813 1795 1827 1816 1815 1793 | 2,057 | 11 | 9.1 |
| `3d8bc24d` | 3045 | 684 | 45 34 31 28 46 30 40 37 36 35 22 41 38 22 41 39 37 32 23 41 | 1.10 to 1.31 | 1737 1712 1718 1721 1748 1715 1743 1770 1770 1765 1762 1774 1792 1775 1769 1725 1759 1771 1783 1808 | 1,808 | 10 | 7.1 |

The next table has the same series, in order. **The newer commit was slower for SIGSTOP and for the latency of an UPDATE.** Its one series with few stalls was close to
the older commit's, with 60 to 74 ms and 17.3 ms, so the stalls may explain most of that. They were not traced, and these runs do not exclude a regression.

| Command | Figure | `00381d8b` | `3d8bc24d` |
| --- | --- | --- | --- |
| `churn --flows 0 --duration 8s` | Seed | 6208, 28028, 22157 | 15408, 30219, 5060 |
| | p99, ms | 15.5, 16.5, 15.8 | 22.2, 17.3, 18.9 |
| | p99 while a standby synchronizes, ms | 21.7, 22.4, 30.3 | 32.0, 25.0, 26.2 |
| | Cores | 0.80, 0.94, 0.79 | 1.25, 0.91, 0.94 |
| | Peak | 2,184, 2,302, 2,054 | 1,766, 1,767, 1,799 |
| The same with `--churn 0` | Seed | 1869, 16937, 24933 | 21645, 17963, 22465 |
| | Cores | 0.087, 0.096, 0.084 | 0.097, 0.089, 0.084 |
| | Peak | 2,017, 2,048, 2,061 | 1,762, 1,741, 1,729 |
| `switchover --signal stop --kills 4` | Seed | 12862, 22323, 14782 | 12789, 27144, 5979 |
| | Recovery, ms | 53 73 82 55; 58 52 70 68; 56 60 66 59 | 67 124 96 94; 61 60 74 68; 70 63 77 92 |
| | The standby is ready again, s | 0.58 to 0.94 | 0.59 to 1.28 |
| | Gap, ms | 30, 25, 9 | 30, 10, 28 |
| | Peak | 2,144, 2,131, 2,075 | 1,791, 1,778, 1,779 |
| `policy-change` | Seed | 21713, 10963, 3283 | 15991, 26659, 22349 |
| | All best paths move, s | 2.79, 1.71, 1.91 | Cut off, 1.74, 1.99 |
| | Every export changes, s | 1.20, 1.18, 1.21 | Cut off, 1.06, 1.44 |
| | Peak | 2,203, 2,108, 1,985 | Cut off, 1,820, 1,837 |
| `switchover --prefixes 2000000 --kills 2` | Seed | 24913, 10033, 19265 | 31961, 24930, 23657 |
| | Recovery, ms | 58 87; 31 22; 35 51 | Cut off; 42 25; 53 44 |
| | New standby, s | 3.09 4.43; 2.41 2.47; 2.35 2.66 | Cut off; 2.32 2.49; 3.07 3.31 |
| | Gap, ms | 30, 9, 11 | Cut off, 9, 23 |
| | Peak | 3,465, 3,480, 3,456 | Cut off, 3,173, 3,240 |

My script ended each series after 460 s. The two runs that it cut off had lasted 64 and 115 s, no longer than others that finished, and have no verdict.
I had also put `upgrade` last in each series, to get the evidence of the violation below. I underestimated the other steps, and all six were cut off before a verdict.

## Other loads, at `0af009cb`

Two benchmarks ran at a time, each on 16 CPUs and in its own network namespace. The vCPUs waited 1 to 8 s for the host in each series of about 340 s.
No probe was lost. **Two of three runs of `upgrade` violated P2 and BFD**, and no other run violated a promise.

### The upgrade

| Commit | Seed | Slower of two upgrades, s | BFD failures | Reconnected sessions | Peak | Verdict |
| --- | --- | --- | --- | --- | --- | --- |
| `00381d8b` | 31338 | 8.9 | 0 | 0 | 2,142 | |
| | 2774 | 8.4 | 0 | 0 | 2,085 | |
| | 24205 | 8.8 | 0 | 0 | 2,094 | |
| `0af009cb` | 87 | 9.3 | **16** | **16** | 1,916 | **P2 and BFD violated** |
| | 15973 | 9.0 | **7** | **7** | 1,924 | **P2 and BFD violated** |
| | 4556 | 9.1 | 0 | 0 | 1,802 | |

The counts fit all sessions of two cards and of one. My script printed neither the checker's evidence nor the logs, and the guest was gone afterwards, so **the cause is unknown**.
By the durations of the steps, the other 16 CPUs were running `forwarding` or the start of the router with 500 neighbors, as they were for `00381d8b`.
On another guest, 20 upgrades at full size after `ac35de9c`, with the seeds 87 and 15973, had no BFD failure and no loss. It remains [an open lead](open-leads.md#from-the-last-runs-before-release-060).

### Switchovers

With 60 full feeds, memory peaked at 1,748 to 1,953 MiB instead of 1,902 to 2,233. The ranges of the recovery overlap for every load. The slowest kill on 2 cores was the newer commit's.

| Flags of `switchover` | Commit | Seed | Recovery, ms | New standby, s | Peak | Gap, ms |
| --- | --- | --- | --- | --- | --- | --- |
| `--nonstop-routing=false` | `00381d8b` | 28606 | 1,964, 2,108 | | 2,109 | 12 |
| | | 20010 | 2,322, 2,211 | | 2,057 | 10 |
| | | 5441 | 1,741, 1,991 | | 2,119 | 10 |
| | `0af009cb` | 24507 | 2,038, 1,959 | | 1,849 | 9 |
| | | 15795 | 1,876, 1,947 | | 1,860 | 10 |
| | | 5488 | 1,977, 2,007 | | 1,852 | 9 |
| `--router-cores 2` | `00381d8b` | 22549 | 209, 274 | 6.83, 7.26 | 2,084 | 13 |
| | | 15234 | 259, 201 | 5.13, 5.96 | 2,040 | 9 |
| | | 28902 | 148, 173 | 6.13, 3.86 | 1,902 | 9 |
| | `0af009cb` | 10837 | 188, 163 | 4.66, 4.65 | 1,748 | 9 |
| | | 15710 | 326, 161 | 6.93, 4.81 | 1,765 | 10 |
| | | 22081 | 133, 163 | 4.77, 5.01 | 1,788 | 9 |
| `--neighbors 500 --partial-feeds 496 --policy carrier` | `00381d8b` | 10843 | 306, 218 | 2.77, 2.63 | 2,911 | 12 |
| | | 980 | 140, 175 | 1.99, 1.96 | 2,356 | 10 |
| | | 7793 | 121, 131 | 2.29, 2.40 | 2,462 | 11 |
| | `0af009cb` | 21423 | 194, 148 | 2.56, 2.18 | 2,264 | 9 |
| | | 17170 | 157, 164 | 2.21, 2.21 | 2,078 | 9 |
| | | 28611 | 142, 148 | 2.27, 2.36 | 2,413 | 11 |
| `--slow-neighbors` | `00381d8b` | 764 | 32, 39, 31 | 1.20, 1.44, 1.18 | 2,076 | 15 |
| | | 5179 | 33, 41, 35 | 1.33, 1.31, 1.39 | 2,096 | 9 |
| | | 16997 | 42, 36, 36 | 1.15, 1.30, 1.26 | 2,097 | 9 |
| | `0af009cb` | 28667 | 33, 41, 38 | 1.32, 1.30, 1.27 | 1,825 | 9 |
| | | 9445 | 33, 38, 33 | 1.20, 1.39, 1.21 | 1,878 | 9 |
| | | 25671 | 30, 33, 37 | 1.21, 1.45, 1.21 | 1,878 | 9 |
| `--no-graceful-restart-neighbors 30` | `00381d8b` | 9342 | 40, 48, 32 | 1.33, 1.27, 1.41 | 2,233 | 9 |
| | | 18278 | 33, 26, 47 | 1.21, 1.13, 1.40 | 2,189 | 9 |
| | | 7195 | 27, 57, 37 | 1.22, 1.38, 1.26 | 2,213 | 9 |
| | `0af009cb` | 26553 | 24, 37, 49 | 1.24, 1.42, 1.21 | 1,950 | 9 |
| | | 16837 | 29, 57, 30 | 1.03, 1.45, 1.17 | 1,953 | 9 |
| | | 14923 | 31, 44, 32 | 1.23, 1.24, 1.17 | 1,950 | 10 |

`switchover --partial-feeds 56 --kills 10`:

| Commit | Seed | Recovery, ms | New standby, s | Memory after each kill | Peak | Gap, ms |
| --- | --- | --- | --- | --- | --- | --- |
| `00381d8b` | 11192 | 30 50 36 32 60 56 43 52 36 35 | 0.92 to 1.18 | 830 839 853 845 857 849 874 877 843 854 | 963 | 13 |
| | 9989 | 44 48 44 50 37 58 47 44 44 40 | 1.04 to 1.19 | 841 843 851 852 846 859 869 857 865 857 | 982 | 9 |
| | 20259 | 39 52 55 41 44 55 64 36 42 36 | 1.04 to 1.25 | 816 819 847 852 854 860 847 867 883 861 | 883 | 9 |
| `0af009cb` | 24497 | 50 36 41 44 32 42 50 39 40 32 | 0.97 to 1.16 | 826 822 828 824 824 822 835 851 834 842 | 851 | 9 |
| | 2144 | 34 37 38 40 54 40 28 35 38 30 | 0.86 to 1.05 | 805 826 830 827 809 834 850 857 844 833 | 857 | 10 |
| | 3094 | 33 41 36 44 32 41 43 39 47 43 | 0.94 to 1.15 | 799 827 820 815 825 822 829 834 855 836 | 855 | 10 |

### Sustained changes

`churn --churn 1000000 --duration 5s --flows 0`. The standby protected every session throughout. The newer commit's p99 was higher in each pair of runs.

| Commit | Seeds | Changes/s | p99, ms | Peak |
| --- | --- | --- | --- | --- |
| `00381d8b` | 20121, 4421, 7533 | 977,192, 994,147, 986,235 | 347, 273, 252 | 2,368, 2,391, 2,400 |
| `0af009cb` | 21956, 24311, 1950 | 977,669, 974,712, 995,499 | 558, 356, 262 | 2,364, 2,379, 2,264 |

### Forwarding

`forwarding --rounds 3`, in percent of the bare relay. No packet was lost or wrong.

| Ports | Commit | Seeds | Zipf | Uniform | 20,000 FIB changes/s | 500,000 | The kernel |
| --- | --- | --- | --- | --- | --- | --- | --- |
| GRE | `00381d8b` | 15568, 351, 30315 | 86, 87, 89 | 85, 85, 93 | 83, 81, 87 | 63, 69, 65 | |
| | `0af009cb` | 28670, 27903, 15703 | 88, 89, 86 | 88, 82, 89 | 84, 76, 90 | 64, 59, 78 | |
| Ethernet | `00381d8b` | 10667, 26995, 1027 | 96, 97, 93 | 90, 90, 91 | 87, 89, 85 | 72, 68, 71 | 51, 61, 60 |
| | `0af009cb` | 3872, 25661, 8606 | 100, 92, 89 | 97, 87, 91 | 92, 85, 86 | 71, 65, 61 | 58, 58, 60 |

Forwarding and programming share one core here. An earlier commit kept 81% with GRE during 488,000 FIB changes/s. Both of these are lower, and that was not traced.

### Repair

`repair --rounds 1`, in ms. No iBGP session was reset.

| Case | Target | `00381d8b`: seeds 6084, 18534, 4264 | `0af009cb`: seeds 25421, 7176, 32115 |
| --- | --- | --- | --- |
| A loss of carrier | 50 | 1, 1, 1 | 0, 3, 1 |
| A silent cut | 200 | 130, 133, 128 | 118, 111, 118 |
| A loss of carrier without a processor | 50 | 0, 0, 0 | 1, 1, 0 |
| A silent cut without a processor | 200 | 124, 114, 115 | 109, 107, 133 |
| A loss of carrier without an alternate | 1,000 | 13, 14, 14 | 2, 3, 3 |
| A silent cut without an alternate | 1,000 | 108, 120, 117 | 131, 115, 114 |
| The crash of a card | 50 | 1, 1, 2 | 1, 1, 2 |
| The same without a processor | 50 | 0, 0, 1 | 1, 3, 1 |
| A card that hangs | 200 | 130, 157, 146 | 146, 115, 121 |
| The crash of the far card | 200 | 6, 5, 6 | 6, 8, 4 |
