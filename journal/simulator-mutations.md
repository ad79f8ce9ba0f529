# The fixes that the simulator must notice when they are undone

A simulator that reports no violation proves nothing until it is known to report real ones. Its prototype noticed two of eight undone fixes.

These 20 fixes were chosen by a model from the journal's titles and texts, **before any check of the simulator was written**, and the list
does not change. They concern takeovers, commits and deadlines, and lie in code that the redesigns of commits, withdrawals and the standby's
input were expected to keep. Fixes that need BFD, a disk fault, a shortage of CPU time or a large table were not eligible, because the simulator
has none of those. The target is 16.

| Subject | Fix |
| --- | --- |
| Takeovers | [broken-relay-ends-session](bugs/broken-relay-ends-session.md) |
| | [fence-read-as-close](bugs/fence-read-as-close.md) |
| | [hard-reset-without-processor](bugs/hard-reset-without-processor.md) |
| | [ready-during-takeover](bugs/ready-during-takeover.md) |
| | [demoted-processor-keeps-flushed-paths](bugs/demoted-processor-keeps-flushed-paths.md) |
| | [open-without-f-bit-in-recovery](bugs/open-without-f-bit-in-recovery.md) |
| | [idle-sweep-during-other-family](bugs/idle-sweep-during-other-family.md) |
| | [prefix-pinned-to-awaited-backup](bugs/prefix-pinned-to-awaited-backup.md) |
| Commits | [commit-mixes-configs](bugs/commit-mixes-configs.md) |
| | [recovery-after-commit-leak](bugs/recovery-after-commit-leak.md) |
| | [reset-session-leaks-routes](bugs/reset-session-leaks-routes.md) |
| | [takeover-loses-session-changes](bugs/takeover-loses-session-changes.md) |
| | [watermark-after-reenabling](bugs/watermark-after-reenabling.md) |
| | [prefix-limit-during-restart](bugs/prefix-limit-during-restart.md) |
| Deadlines | [adopted-deadline-deletes-resent-routes](bugs/adopted-deadline-deletes-resent-routes.md) |
| | [expired-backup-in-recovery](bugs/expired-backup-in-recovery.md) |
| | [expiry-ignores-backup-ports](bugs/expiry-ignores-backup-ports.md) |
| | [paused-card-moves-deadline](bugs/paused-card-moves-deadline.md) |
| | [second-crash-drops-recovery-deadline](bugs/second-crash-drops-recovery-deadline.md) |
| | [late-close-by-replacement](bugs/late-close-by-replacement.md) |

## Method

Each fix was undone by a switch in a copy of the source, at the place that implements it today. A fix counts as noticed if a seed fails with only that
switch, passes without it, and a model has read the trace and found the fix's own symptom there. That last step matters: an undone fix also changes the
order of events, and eight failures with one switch showed another fault, of the router or of the simulator's model. They are not counted.

`expired-backup-in-recovery` was undone together with [its later extension](bugs/withdrawn-backup-in-recovery.md), which would otherwise hide it. The
first run had only the older fix.

## Results

The first run was at `2708506`, with seeds 1 to 600, and noticed **6**. The final one was at `7bca44d` on 3 CPUs, and noticed **16**. To save time it ran several switches
together, and for the rarer ones only the seeds of one theme, so a seed below is not always the lowest that fails.

| Fix | First run | Final run: seed and check |
| --- | --- | --- |
| broken-relay-ends-session | | 7, `closed-connection` |
| fence-read-as-close | Noticed | 1548, `closed-connection` |
| hard-reset-without-processor | Noticed | 486, `wrong-entry` |
| ready-during-takeover | Noticed | 2603, `closed-connection` |
| demoted-processor-keeps-flushed-paths | | Missed |
| open-without-f-bit-in-recovery | | 675, `wrong-entry` |
| idle-sweep-during-other-family | | 356, `lost-entry` |
| prefix-pinned-to-awaited-backup | | 22, `wrong-entry` |
| commit-mixes-configs | Noticed | 61, `unexplained-route` |
| recovery-after-commit-leak | | 132, `unexplained-route` |
| reset-session-leaks-routes | Noticed | 841, `wrong-entry` |
| takeover-loses-session-changes | | 1009, `missing-reset` |
| watermark-after-reenabling | | Missed |
| prefix-limit-during-restart | | 385, `unexplained-route` |
| adopted-deadline-deletes-resent-routes | | 657, `lost-entry` |
| expired-backup-in-recovery | | 21, `wrong-backup` |
| expiry-ignores-backup-ports | | 31, `wrong-backup` |
| paused-card-moves-deadline | Noticed | 1071, `expired-entry` |
| second-crash-drops-recovery-deadline | | Missed |
| late-close-by-replacement | | Missed |

The traces of the first run were not read, so its 6 is an upper bound. The final number is not a blind test: the events and checks were improved while these
results were known. No change names a fix, but the advancing transfers and the check of leaks in a whole recovery were prompted by one each.

| Change between the runs | Why |
| --- | --- |
| Faults of single services match their connections | They had no effect. |
| Two checks of backups are no longer excluded | The bug that they showed was fixed. |
| Themes, a preferred neighbor, and churn of recent and installed paths | Several faults must meet on one neighbor or prefix. |
| Crashes, pauses and stalls at a random lock after an event | The steps of a commit take no virtual time. |
| Large tables that arrive in bursts, crash loops, a starved processor | No transfer ever advanced, and no takeover was slow. |
| A recovery must keep each installed source, and send it only if a revision that selected it exports it | The model permitted nearly anything in a recovery. |

The four missed fixes ran for at least 3,000 seeds each on earlier commits, and were not run again at `7bca44d`. In 600 instrumented seeds, the condition of
`second-crash-drops-recovery-deadline` never arose. A card tried to revoke routes in 12 of them, but the check needs a close that is over 2 s late, a neighbor that can be
reached, and no processor. The other two need four events in order within a narrow window.
