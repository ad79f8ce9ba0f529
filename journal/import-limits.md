# Limits on prefixes and attribute bytes

**Problem.** A neighbor that leaked 20M prefixes filled the prefix index, and the next healthy neighbor with a new prefix
was reset. Large attributes filled the Loc-RIB's store, and other neighbors' routes were withdrawn silently. No memory
was ever returned.

## Who pays

| Rule for a shared limit | Verdict |
| --- | --- |
| The neighbor whose UPDATE reaches it | The old rule. That is usually a healthy one. |
| The neighbor with the most routes | Ten leaks of 400,000 prefixes are each smaller than a healthy feed. |
| The largest share, with each prefix divided among the neighbors that have it | Kept. One of 60 full feeds has a share of 17,000. |

Shares need two scans of all columns, so they are computed only when the IDs in use exceed the limit by a sixteenth.
Attribute sets are compacted before they are judged, under the same rule. A router's only transit does have the largest
share, and pays if several smaller leaks fill the table together.

The shared limits derive from the neighbors' own, so that one setting raises both. A standby enforces only
`maximum_prefixes`: the other limits depend on timing, and the active processor bounds its input.

Resetting offenders is not enough, because import is faster than the withdrawal and reclamation of their prefixes. By
calculation, twenty leaks in turn would leave 14M unreclaimed IDs. While a table is overfull, a stream that takes new IDs
therefore waits, and all others continue.

## Returning memory

Each of these held memory after a reset:

| Cause | Change |
| --- | --- |
| Prefixes whose withdrawal was unsent waited for the next reclamation, which a quiet table never starts. | It repeats each second while many remain. |
| Free blocks stayed in the pool. | Whole free huge pages go back at 60 MiB/s. |
| The arrays indexed by prefix ID, and the index's hash table, only grew. | Ranges of free IDs are discarded, and the table is rebuilt. |
| 70,000 replaced records of 4 KB started no compaction of the Loc-RIB. One that started at once found them still published. | Replaced large bytes count, and the compaction follows their publication. |
| The heap held 435 MiB in a process that no longer allocated. | The pool's last trim collects it. |

A router with one healthy feed of 1M prefixes and limits of 4M prefixes and 256 MiB for each neighbor, one run each, summed PSS in MiB. Only offenders were reset.

| Input | Before | Peak | 40 s later |
| --- | --- | --- | --- |
| Two neighbors send 300,000 routes with 3.9 KB each | 444 | 2,422 | 559 |
| One neighbor leaks 6M prefixes | 438 | 2,084 | 1,005 |
| Five neighbors leak 6M prefixes each, without the last two changes and with GOGC 15 | 391 | 2,614 | 1,224 |

Most of what remains after a leak of prefixes is the FIB on the eight cards and its replicas, whose arenas do not shrink.
A limit of 3M prefixes instead of 4M lowered the peak of five leaks only to 2,481 MiB, so it stayed.
