# A late takeover moved unchanged prefixes to worse paths

**Found in** the project's own records. `7312e28` had narrowed it, and the manual listed it as a limit.

**Symptom.** A successor started 6 s before the deadline, and the best neighbor needed 4 s for its table. After 3 s, the prefixes that it had
not yet resent moved to another neighbor.

**Cause.** One step did two jobs: the full selection, which needs time before the deadline, and the replacement of unresolved entries,
which should be as late as possible.

**Fix.** Full selection keeps its time, and leaves awaited entries alone while their transfer's
mean rate would finish 0.5 s before the deadline. One that is slower, but advances in either family, has until 1 s plus 10 µs for each entry before it.
They must move at some point, because the other neighbors delete what they have not been sent.

**Failed attempt** (`357ff92`). Even an absent neighbor's entries first stayed until 1 s plus 10 µs for each before the deadline, and
`recovery.TestMissingMarkerEndsByDeadline` was weakened to match. An independent tester (a model) showed that a slow reader then
deleted about 16,500 of 40,000 live prefixes (`record/TestAlternativesReachSlowReader`). The unit test requires the full margin again.
The mean rate alone failed `record/TestLateTakeover`, probably because it ignores progress in the other family.

**Remaining.** One absent or late neighbor also moves the entries of those that are on schedule.

**Cost.** A transfer that advances but does not finish can still leave its alternatives only about 1 s, too little for a slow reader. Not measured.

**Tests.** `record/TestLateTakeover`, `rib.TestSelectResolvedLeavesAwaitedEntriesToSelectAll` and
`recovery.TestUnresolvedEntriesStayWhileTheirTransferIsOnSchedule`.
