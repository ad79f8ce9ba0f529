# Two races that the race detector's jobs exposed

**Found by** a full CI run at `abfad01`, and traced by a model. Both tests had passed in the run before.

**A second neighbor was reset for the first one's garbage.** The shared attribute limit subtracts everything else in the tables. The records of a reset neighbor's
best paths stay until a compaction, so they lowered the limit. Records now count only up to the size of the attribute sets.
With three copies on each 4 CPUs, `rib.TestSharedAttributeLimitFollowsTheMeasuredTables` failed 5 of 28 runs before, and 0 of 77 after.

**A removed neighbor got no Cease from a successor.** A batch sends the layout before the log entries, so the standby could read a neighbor's entries after a commit
had removed it. That counted as a failure, and ended the connection's protection. These are the failures of
`processor.TestSuccessorEndsTheSessionThatACommitWouldHaveEnded/removed_neighbor`, with six copies on each 4 CPUs:

| The standby, for a removed neighbor | Failed |
| --- | --- |
| Reports a failure (half of the machine loaded) | 5 of 398 |
| Ignores the entries, which leaves its offset behind the card's | 264 of 1,656 |
| Advances over input | 88 of 949 |
| Also over records, except establishment | 83 of 974 |
| Also over establishment, without a stream | 236 of 1,588 |
| Applies establishment and close, and advances over the rest (chosen) | 4 of 1,330 |

The remainder probably was [a fault of the takeover](removed-neighbor-with-missed-records.md).
