# Baseline

Commit `cd444db`, the baseline, is the first that runs the switchover benchmark at full scale. It is
also the first that has a route processor: the packages had been tested apart, and the first
full run held every promise. Later versions are measured against it.

One kill each, with 60 neighbors, 20,000 changes/s, and import and export policy. The router ran
on 8 cores and the emulators on 8 others of a 32-vCPU AMD EPYC guest. Builds and tests ran on the
remaining 16 cores at the same time. docs/performance.md has the comparison on a quiet machine.

| | `nsfr bench switchover` | With `--prefix-file` |
| --- | --- | --- |
| Prefixes | 1,000,000 generated | The 901,899 IPv4 prefixes of bart's `prefixes.txt.gz` |
| Recovery | 4.26 s | 3.37 s |
| After the last End-of-RIB | 0.34 s | 0.24 s |
| Router CPU, probe forwarding aside | 20.8 core-seconds | 16.8 core-seconds |
| Peak PSS | 1,421 MiB | 1,265 MiB |
| Input, output | 1,272 MiB, 1,386 MiB | 1,121 MiB, 1,222 MiB |
| Longest probe gap | 10.4 ms | 28.0 ms |
| Lost probes, withdrawn routes, BFD failures, FIB mismatches | 0 | 0 |

We had allowed this version 30 s and 6 GiB, with plain RFC 4724 deferral. That guess was far too
cautious. The pointer-free tables and recovery mode were built from the start, because adding
either later would have meant writing the RIB twice.
