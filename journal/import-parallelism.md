# Import split by neighbor or by prefix

Sixty feeds must use eight cores. There are two ways to divide the work:

- **By neighbor.** Each session's goroutine imports its own UPDATEs into its own column. All share one prefix index of
  16 MiB.
- **By prefix.** Eight goroutines each own an eighth of the prefixes, with an index of 2 MiB and their part of every
  column. Sessions decode the UPDATEs and hand the routes over in batches.

Attribute sets belong to a neighbor, so their validation stays on the session's goroutine in both designs.
`BenchmarkSplit` in commit `95a1ae1` therefore builds the remaining stages (decode, index, store) both ways, from the
real index and column packages. It is a prototype: the split by prefix was never connected to selection.

60 x 1M on 8 cores of a fresh EPYC guest, alternately, three runs each:

| | By neighbor | By prefix |
| --- | --- | --- |
| CPU | 2.85 core-seconds (2.58 to 2.86) | 3.29 core-seconds (3.25 to 3.64) |
| Elapsed | 0.57 s (0.54 to 0.58) | 0.42 s (0.42 to 0.47) |

We had expected the smaller indexes to save cache misses. The handoff cost more than they saved. In a real recovery the
cores are saturated by other work, so CPU time decides, and the split by neighbor stays. It also keeps a neighbor's
UPDATEs in order without a barrier, and a faulty neighbor occupies only its own goroutine.

The elapsed time was a surprise: the split by neighbor left three cores idle. Its importers took turns on one mutex to
insert the first million prefixes. Commit `e75b229` inserts by compare-and-swap into a presized table.
