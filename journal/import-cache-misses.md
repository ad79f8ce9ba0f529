# Cache misses and instructions in a recovery

**Problem.** Release 0.1.0 needed 13.9 to 17.3 core-seconds for the main job, against a target of 14. `perf` on the
router's cores gave the processor 13.1: import 7.3, sessions 1.5, selection 1.3, page faults 1.0, export 0.7 and garbage
collection 0.5.

## The machine

Random reads from huge pages, in ns for each read, one run on a busy EPYC guest:

| Array | Dependent | Independent | Independent, prefetched | Dependent, prefetched 1,024 at a time | The same, 128 at a time |
| --- | --- | --- | --- | --- | --- |
| 256 KiB | 10 | 2.2 | 2.7 | 6.6 | 4.3 |
| 4 MiB | 205 | 5.2 | 2.9 | 34 | 9.6 |
| 16 MiB | 197 | 22 | 7.5 | 78 | 25 |
| 256 MiB | 254 | 23 | 7.5 | 22 | 12 |

The L3 cache gives a guest almost nothing, so the cost is the number of distinct lines. Long bursts of prefetches are
partly lost, so attribute sets are now interned 128 at a time. A mispredicted branch costs about 14 ns.

## What each change gained

`go test ./internal/processor/rib -bench Recovery/full-feeds` on 8 cores of a quiet guest. Each row is commit `28853c6` with one
change disabled, and the builds ran in turn, three times. The guest's speed drifted by 25% meanwhile, so only three gains
lie outside the range of the full build.

| Build | Core-seconds, median and range |
| --- | --- |
| Release 0.1.0 | 7.80 (6.92 to 8.68) |
| All changes | 6.28 (5.63 to 7.00) |
| Without trying the following IDs before the hash table | 7.78 (6.62 to 8.13) |
| Unpacked feeds assign IDs too | 7.55 (6.94 to 7.57) |
| The prefix index in normal pages | 7.32 (6.14 to 7.50) |
| Without the Bloom filter in front of AS-path patterns | 6.67 (6.36 to 7.44) |
| Without ranking ties by their class | 6.66 (6.30 to 7.60) |
| A pass every 4 ms instead of 100 ms while tables arrive | 6.65 (5.80 to 7.53) |
| Equal turns for importers instead of fair queueing on routes | 6.58 (5.82 to 6.75), and 0.94 s elapsed instead of 0.86 s |

- **ID prediction** had been tried and removed before (rib-layout.md). This version looks up the first prefix of each
  UPDATE, prefetches the following tags for the whole batch, and sends only the mismatches to the hash table. It depends
  on IDs that follow the groups, which the nine unpacked and address-ordered feeds spoiled. They now wait while the
  first IDs are assigned. Generated feeds all have the same groups, so both gains are upper bounds.
- **The index lay in normal pages** by accident. It is the first large array, and the pool's first 32 MiB avoid huge
  pages for the sake of small routers. Each of its pages was read before it was written, and so faulted twice.
- **Fair queueing** is for elapsed time. With equal turns of 256 KiB, the three unpacked feeds finished alone.

These followed the profile and were not timed by themselves: branch-free probing of one cache line, export bookkeeping
by 64-bit words, a tight scan of message headers, raw system calls on sessions, and ORIGINATOR_ID in an array beside the
sets, so that reflected ties parse no attributes. Encoding by runs of adjacent prefixes took
`Recovery/own-export-policies` from 17.2 to 13.5 core-seconds, in one run each on a busy guest. Its first version also
searched prefix lists for withdrawn prefixes, and panicked on a freed ID. The model test found that only on a later run.

## Wrong guesses and rejected options

- **We expected to halve the import.** The misses fell, and what remains is instruction throughput: a loop of eight
  instructions takes 1.3 ns here. No instruction of the profile has more than 6% of the processor's time.
- **Disabled speculative store bypass** would have explained those slow loops. A loop with dependent store addresses was
  as fast as one with loads, so it is not the cause.
- **Profile-guided optimization** gave 6.3 and 6.4 core-seconds against 6.9 and 7.7 in the RIB's benchmark. The whole
  router on two cores took 12.1 (11.2 to 13.1) with it and 11.3 (11.2 to 11.9) without. It is not worth a binary
  profile in the repository.
- **Prefetching each line once** instead of once for each prefix, an early return from the parser and a call-free search
  of communities changed nothing: the processor took 11.24 core-seconds before and 11.25 after. They were removed.
- **Prefetching the input** gains nothing in the main job either. It stays because decoding fell from 3.0 to 0.8
  core-seconds with 100 more communities on each route, in one profile each.
- **A dictionary for the first bytes of an attribute set** (next hop, origin, first AS) would save 12 to 19 of about 70
  bytes. It was not built: we estimate 0.3 core-seconds for the extra copy, and a fleet runs out of CPU long before memory.
