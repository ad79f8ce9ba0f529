# RIB layout and tuning

A recovery imports 60M paths with 10M attribute sets and exports 60 tables. The first version of the RIB needed
11 core-seconds for that without sockets or cards. The whole router has 14.

## Design choices

These were made before any measurement, and were not built in another form.

| Choice | Reason |
| --- | --- |
| Attribute blocks are stored as received, and policy runs again for a best path | A policy change needs no route refresh, and 59 of 60 paths are never converted. |
| The comparison key is an 8-bit class inside the 32-bit cell | A key beside the attributes costs a cache miss for each of 60M cells in a full selection. |
| No reference counts. A scan of the column finds the live sets. | A count is one more cache miss for each change. |
| A filter for each prefix, read by the importer | A path below the backup path causes no selection. In recovery only the installed source passes. |
| Blocks of 64 KiB from shared huge pages, outside the Go heap | 240 medium-sized arrays would each waste half a huge page. Small tables use normal pages. |
| The first idle member encodes for its update group | There is no log to trim. A slow member's queue turns into bits. |

## The wrong estimate

We expected 2.5 core-seconds, from 3 to 5 ns for each overlapped cache miss. A C loop on this virtual machine showed why
that was wrong:

| Access | Cost |
| --- | --- |
| Dependent load, 32 to 256 MiB | 170 to 350 ns |
| Independent loads, 32 to 256 MiB | 9 to 15 ns |
| The same after prefetch instructions, 64 to 256 MiB | 5 to 7 ns |
| First touch of normal pages | 0.55 to 0.67 s/GiB |
| First touch of huge pages | 0.3 to 4.3 s/GiB |

## What each change gained

Each row compares a commit with its parent on a fresh 32-vCPU EPYC guest, alternately, three runs each, on 8 cores.
Cells give the median and the range. The host has other tenants and its speed drifts by 15%, so rows do not add up.

Core-seconds of `go test ./internal/processor/rib -bench Recovery/full-feeds`, unless stated:

| Commit | Change | Before | After | Verdict |
| --- | --- | --- | --- | --- |
| `e44344c` | Prefetch index, column and filter | 11.1 (11.0 to 14.7) | 10.3 (10.0 to 10.7) | 8% |
| `cda21ae` | Presence bits for sparse columns (`typical-edge`) | 6.0 (5.1 to 6.5) | 3.5 (3.2 to 3.5) | 42% |
| `079a28b` | Select from a matrix, reuse equal rows | 11.0 (10.6 to 13.1) | 10.8 (10.1 to 10.9) | Within the noise |
| `37ffa25` | Feeds assign prefix IDs before the FIB loads | 9.2 (8.7 to 9.5) | 8.4 (8.2 to 8.7) | 9% |
| `e329137` | Try the next ID before the hash table | 9.4 (8.7 to 9.8) | 9.0 (9.0 to 10.2) | Within the noise. Removed. |

With `nsfr bench switchover`:

| Commit | Change | Figure | Before | After |
| --- | --- | --- | --- | --- |
| `b516da4` | Validate outside the lock that selection needs | Takeover's first look at all neighbors | 1.8 to 2.7 s | 0.6 to 1.2 s |
| | | Recovery | 3.25 s (2.77 to 3.71) | 2.88 s (2.81 to 3.33) |
| `984998d` | GOGC 25, with 56 partial feeds | Peak PSS | 745 MiB (743 to 762) | 651 MiB (634 to 673) |
| | | Recovery | 1.52 s (1.48 to 1.87) | 1.66 s (1.59 to 1.81) |

GOGC is now 40, as a compromise. The gain of `37ffa25` is an upper bound, because every generated feed divides the
prefixes into the same groups and real feeds agree only in part.

These changes followed the profile and were not timed by themselves, so no gain is claimed for any one of them: batched
copies to the Loc-RIB, bucket probing of attribute sets, one-load prefix decoding, no search for equal sets in a packed
feed, community edits only for best paths, concurrent index insertion, compaction beside selection, and sorted copies
in the encoder.

## Failures that only the whole router showed

- **A preempted lock holder.** The cards preempt the processor for milliseconds. Selection takes each neighbor's lock
  in turn, so it waited for most of the recovery. The importer now holds that lock only while it stores cells.
- **Sixty update groups.** Every publication queued behind eight table scans, and `Sync` behind the publications. A run
  with one export policy for each neighbor violated P3. `Sync` now waits only for the cards. Recovery on 8 cores shared
  with the emulators went from 7.6 s (5.5 to 8.2) to 6.6 s (6.1 to 7.5), which is within the noise: encoding the table
  60 times remains the cost.
- **Withdrawals behind replacements.** When a neighbor with 1M best paths expired, its single-homed prefixes were
  withdrawn after 3.45 s, against the 2 s of P2. Prefixes without a backup path are now selected and exported first.
- **Stale marks in the FIB.** Setting and clearing them on every helper at once stalled the cards of a fleet. They now
  reach the cards only if a restart takes long.
- **A limit that fed itself.** A blocked reader's lag limit grew with the number of prefix IDs, which its own queue kept
  in use. `TestMemoryIsFlatUnderChurn` found that.

## Prefaulted standby or lean standby

Page faults were 0.8 core-seconds of the profile. A build whose standby made 1,000 MiB resident in advance was compared
with the lean one, with two kills in each of three runs:

| | Lean | Prefaulted |
| --- | --- | --- |
| Recovery | 2.75 s (2.60 to 2.75) | 2.63 s (2.51 to 2.80) |
| Router CPU | 15.5 core-seconds (14.9 to 15.6) | 15.2 (14.4 to 15.9) |
| Peak PSS | 1,421 MiB | 2,456 MiB |

The gain is within the noise and the memory exceeds the 2 GiB target, so the standby stays lean. The prefaulted build
is commit `3aeeae5`.
