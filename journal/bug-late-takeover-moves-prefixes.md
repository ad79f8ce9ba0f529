# A late takeover moved unchanged prefixes to worse paths

**Found in** the project's own records. `7312e28` had narrowed it, and the manual listed it as a limit.

**Symptom.** A successor started 6 s before the deadline, and the best neighbor needed 4 s for its table. After 3 s, the prefixes that it had
not yet resent moved to another neighbor.

**Cause.** One step did two jobs: the full selection, which needs time before the deadline, and the replacement of unresolved entries,
which should be as late as possible.

**Fix.** Full selection keeps its time, and leaves awaited entries alone. They move 1 s plus 10 µs for each before the deadline, and
not while their transfer's mean rate would finish 0.5 s before it. They must move at some point, because the other neighbors delete what they have not been sent.

**Cost.** If a neighbor never returns, the replacements of a small table have 1 s instead of 10 s to reach the other neighbors before their timers.

**Tests.** `record/TestLateTakeover`, `rib.TestSelectResolvedLeavesAwaitedEntriesToSelectAll` and
`recovery.TestUnresolvedEntriesStayWhileTheirTransferIsOnSchedule`.
