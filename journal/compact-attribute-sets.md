# Two loaded processors in 2 GiB

**Problem.** With a loaded standby the router took 2,310 to 2,420 MiB at 60 x 1M, and 971 MiB as a typical edge, against
targets of 2,048 and 800. One processor had 494 MiB of attribute bytes, and partial feeds had dense columns.

## Attribute sets

`go test ./internal/processor/rib -bench Import` on 8 cores of a busy EPYC guest, alternately with the plain form, three
runs each. The machine's speed drifted, so only the figures of one row are comparable.

| Form | Bytes a set | Tables | Core-seconds, and of the plain form | Whole router |
| --- | --- | --- | --- | --- |
| Plain, as received | 55 | 867 MiB | | |
| Without NEXT_HOP, the first AS and three headers (commit `7f7d6e0`, removed) | 36 | 689 MiB | 5.4 to 5.6, and 4.8 to 5.3 | 1,969 and 2,124 MiB in two runs of kills, and 2,107 under churn |
| Also word lists without predictable high halves (kept) | 23 | 583 MiB | 5.8 to 6.2, and 4.8 to 5.3 | 1,799 MiB in one run of kills, and 1,877 under churn, where it stays flat |

The churn is stationary, with 150,000 changes/s for 100 s.

**Wrong guess.** We expected the first step to be enough, from the sizes after a cold start. Churn adds about 200 MiB to
the two processors: a hash table for each feed that had none, and garbage of up to an eighth.

**Wrong guess.** We expected fewer page faults and cache lines to pay for the encoding. Encoding takes 44 ns for each
UPDATE, and decoding 67 ns. Neither of these helped:

| Attempt | Result |
| --- | --- |
| Loops without bounds checks | 44 to 47 ns instead of 44 to 50, so mispredicted loop ends probably dominate |
| Encoding each set directly before its validation, so that one predicts the other's branches | 5.4 to 5.7 core-seconds against 4.6 to 6.1 |

**Not built: compact in the background.** The plain form's blocks lie between those of the columns, so their huge pages
would stay resident, and the peak would remain.

**Decision.** The form follows `bgp.nonstop_routing`. With it, each path is stored twice and tables are transferred only
at a cold start or for single sessions. Without it, memory is no concern and import decides the recovery time, so sets
stay plain. A neighbor keeps its form when the setting changes, until another processor loads it.

## Columns

A column became an array when it was dense among the IDs that existed then, which at a cold start are few. It now needs
a quarter of the IDs while it has fewer than 48,000 values, and turns back into a hash table when the IDs have outgrown
it. The typical edge's tables shrank from 211 to 135 MiB by that alone. Full feeds spend longer as hash tables, and import
of plain sets takes about 5% more time than before (5.17 against 4.88 core-seconds side by side, and 3 to 21% in six
alternating pairs).

An array allocates only the blocks that it writes. Otherwise a leak of 4M prefixes would add 16 MiB to each of 60 feeds.

## The heap

The edge router then still peaked at 865 to 888 MiB, during its cold start. The active processor had 128 MiB of live
heap, mostly pooled buffers, in 190 MiB. With GOGC 15 instead of 40 the peak was 727 and 758 MiB. Flushing selection
results four times as often gained nothing on top of that.

On two cores the cold start of 60 full feeds peaked at 2,102 to 2,210 MiB. The standby followed the table transfers and
fell behind: its backlog of 96 MiB occupied 215 MiB of the active processor's heap and was on the cards too, and each card
had a FIB journal of up to 48 MiB. A transfer is now dropped at a total backlog of 16 MiB and copied after its end, and a
card's journal holds 8 MiB. Together they gave 1,659 to 1,747 MiB in three runs. They were not measured separately.
