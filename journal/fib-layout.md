# FIB layout: a pointer-free tree bitmap, not bart

## Problem

A fleet has 3,200 cards, each with a full table. The FIB is nearly all of a card's memory, and whatever the garbage
collector spends on it competes with forwarding.

## Options

`go test -run '^$' -bench Layout -cpu 2 -count 3 ./internal/chassis/fib` builds both from 1,020,000 generated IPv4 prefixes
in random order. The ranges cover three runs on a 32-vCPU EPYC guest whose other cores were busy.

| | `fib.Table` | bart v0.32.2 |
| --- | --- | --- |
| Heap | 12.4 MB | 31.7 MB |
| On 3,200 cards (extrapolated) | 40 GB | 102 GB |
| One garbage collection | 0.6 to 2.1 ms | 22 to 45 ms |
| Build in random order | 312 to 434 ms | 550 to 688 ms |
| Uniform lookups, one at a time | 571 to 662 ns | 746 to 902 ns |
| Uniform lookups, 32 at a time | 212 to 220 ns | 519 to 598 ns |
| Zipf lookups, 32 at a time | 162 to 181 ns | 215 to 322 ns |
| Update of a random prefix | 317 to 378 ns | 614 to 673 ns |

The figures for `fib.Table` include its locks, its digest and the encoding of changes. Those for bart include the
conversion to `netip` values and no lock. `fib.Table` wins every row, so there is no switch. The benchmark keeps both.

## What mattered

- **Overlapping cache misses.** A lookup is about five dependent loads, and that guest's memory is slow.
  `LookupBatch` descends one level for 32 keys before the next level. That alone takes a uniform lookup from about
  600 to 215 ns. Go has no prefetch intrinsic, so the loop adds up one word of each cache line.
- **Taking misses outside the lock.** Programming looks up a group of 32 prefixes first, and only then excludes
  forwarding to change them.
- **Restoring a node at a time.** A snapshot lists each node's prefixes in order, so `Restore` stores a node's array
  once instead of growing it for each prefix: 29 to 36 ms instead of 64 to 92 ms, in three alternating runs. Taking
  the snapshot costs 41 to 46 ms and was left alone.

## Wrong guess

Batched lookups were written to close the gap between a card and a bare relay. They did not: the card stayed at 64%
to 69% of the relay's rate. The kernel takes over 5 µs for each packet, so 0.4 µs is within the noise. The cause was
elsewhere ([forwarding.md](forwarding.md)).

## Lookups without a lock

The [fast path](fast-path.md) cannot wait for a writer at nice 10, which may be descheduled in mid-change. That rules
out a sequence lock too. A node and its values now form one block. A changed value is one atomic store, and an
insertion or removal copies the block and switches the parent's link. Each word of the bitmap carries its rank, so
finding a slot takes one load.

Three alternating runs of each row, with the machine's other cores busy. Each row adds to those above it.

| Variant | Heap | Build, ms | Lookup, ns | Update, ns | Add and remove, ns |
| --- | --- | --- | --- | --- | --- |
| Locked, as in the table above | 12.4 MB | 462 to 489 | 187 to 195 | 303 to 314 | 591 to 788 |
| Copy-on-write blocks | 10.6 MB | 258 to 302 | 116 to 137 | 130 to 178 | 599 to 735 |
| Aligned to cache lines | 12.0 MB | 244 to 322 | 124 to 159 | 125 to 190 | 525 to 684 |
| Prefetch instructions in place of loads (**chosen**) | 12.0 MB | 211 to 252 | 101 to 134 | 115 to 137 | 430 to 500 |
| Huge pages (not kept) | | 280 to 412 | 89 to 121 | 112 to 158 | 384 to 448 |

Prefetching the next free block gained nothing either. With copy-on-write blocks, taking a snapshot fell from 45 to
18 ms and restoring one rose from 38 to 44 ms, in one run each.

Copying has a price. Two thirds of the changes of `nsfr bench forwarding` add or remove a more specific prefix, which
often copies a full parent. At 500,000 changes a second that took 16 to 19% of the core in two profiles, so the card
reaches 76 to 81% of a bare relay there, against a target of 80%.
Sorting each batch was not tried: its 1,024 prefixes fall into about as many nodes.

**Fragmentation.** While a table loads, every node outgrows its block. I first compacted at a fifth of free space, which
gives the heap sizes above. But all eight cards then held two tables at once, and a typical edge router peaked at 597 to
662 MiB. Adjacent free blocks are now merged, so a load needs no compaction: 571 and 578 MiB, with a heap of 14.8 MB
after a load in random order. Merging whenever free space had grown doubled the time to add and remove, so it runs only
when the arena has grown.

## Large passes

`BenchmarkLargePass` applies sorted flushes of 32,768 replaced entries to eight tables on one core. Four alternating runs
on a loaded host, in nanoseconds for each change and table:

| Variant | Time |
| --- | --- |
| Before | 205 to 223 |
| The prefetching descent returns the value's address, so that a replacement needs no second one (**chosen**) | 154 to 183 |
| Chunks as slices (`dd82500`, removed) | 207 to 244 |
| Both | 157 to 188 |

**Wrong guess.** A router's profile put 40% of `preloadPaths` on the nil check of a chunk, which loads its first word. Slices
need no such check, but the benchmark shows no gain. Sharing a descent among the changes of one node was not built.
