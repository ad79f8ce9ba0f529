# Dividing the RIB into packages

Package `rib` had 110 files and 18,139 lines without its tests. `table` had 122 methods, and any file could take export's mutex and edit an
Adj-RIB-Out. Eleven words named kinds of waiting, and `held`, `overtaken` and `retained` had three meanings each. The aim was a tree that shows
the stages, with the same behavior and speed.

## What moved

| Commit | Packages | Boundary |
| --- | --- | --- |
| 79c2216d | `decision`, `pathclass`, `bestpath`, `policycache`, `mirror`, `nexthopid`, `pacing`, `admission`, `fairqueue`, `radixsort`, `hotloop`, `locks` | They need nothing of the table. `decision` is generic in the neighbor's view, so a candidate stays a pointer and a few values. |
| d642a66b | `export`, 5,967 lines | It calls back through `Host` and `LocRIB`, with six methods each. The RIB calls about 70 functions, and sees no Adj-RIB-Out, group or batch. |
| f306f7ce | `tablecopy`, 1,054 lines | An Adj-RIB-In is a `Source` or a `Destination`. |

`rib` kept 70 files and 10,400 lines, and `table` 97 methods.

## What stayed, and why

These were judged from their references. None was built.

| Part | Reason |
| --- | --- |
| Import and the Adj-RIB-In | Import and selection synchronize through the per-prefix filters, and selection reads and reclassifies the columns under their locks. A package would export nearly every field of `adjRIBIn`. |
| Recovery, late input and the promotion's pass | They are branches of the selection worker, on `prefixState`. Only their export half moved. |
| `CopyInstalled` | It reads the states under the selection lock, and shares nothing with the copy's format. |
| The limits | They measure and evict across all stages. |
| Most tests of export | They drive a whole RIB. They now read `export/stats.go` instead of its fields. |

Export gets its two shared locks as pointers. Behind an interface method, the closure of each chunk would have escaped to the heap.

## Names

| Before | After (2a59db30) |
| --- | --- |
| `unsent`, `owed`, `due` | `pending` |
| `deferred` | `postponed` for a selection, `buffered` for a write to the advertised set |
| `provisional` | `restricted`, as in `RestrictExport` |
| `overtaken` | `outdated` by a commit, or `preempted` by an urgent change |
| `held` | Only withdrawals. The others are `presumed`, `reported` and `pinned`. |
| `retained` | Only graceful restart. The others are `referenced` and `IntersectSet`. |
| `withheld`, `unchecked` | `isWithdrawal`, `history`. Neither was waiting. |

## Checks

A simulator seed's course follows from the order of lock calls and random draws, so a change that keeps both must keep each trace. The traces of
seeds 1 to 300, 293,443 lines, were identical before and after. At first about 70 differed. The guess was a lock that `MarkExpired` now releases
earlier. The cause was that a map was created after the prefix index instead of before it, which gave the index another hash seed.

The moves were scripts, run again on each new main. One of them contained a function's body, and would have undone a fix that landed
meanwhile (`getClassKey` in the copy's digest). Reading main's diff found that. One test waited for a function's name in a stack dump, and hung.
`Watermark.Export` hashes a struct's printed form, and has the same value as before.

The benchmarks ran alternately on 8 CPUs of a busy machine, with 60 feeds of 1M prefixes.

| Benchmark | Before | After |
| --- | --- | --- |
| `Recovery/full-feeds`, 3 runs of 2 | 0.97 to 1.11 s, 6.5 to 7.8 CPU s | 1.04 to 1.30 s, 7.0 to 8.9 CPU s |
| The same, 5 runs of 6 in mixed order | 0.85 to 1.08 s, median 6.85 CPU s | 0.96 to 1.33 s, median 6.93 CPU s |
| `Copy/full-feeds`, 3 runs | 0.75 to 0.86 s, 75,000 allocations | 0.69 to 0.86 s, 300,000 allocations |
| `Promote`, 3 runs | 18.4 to 22.1 ms | 19.4 to 21.1 ms |

The first row looked like a loss, and the noise cannot exclude a few percent. The loops of import and export compile to the same number of
instructions. The generic decision process has a few more, and one more call for each comparison of MEDs. The copy's allocations are the
closures of its steps, about 15 for 4,096 paths.
