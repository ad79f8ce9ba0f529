# The fixes that the simulator must notice when they are undone

A simulator that reports no violation proves nothing until it is known to report real ones. Its prototype noticed two of eight undone fixes.

These 20 fixes were chosen by a model from the journal's titles and texts, **before any check of the simulator was written**, and the list
does not change. They concern takeovers, commits and deadlines, and lie in code that the redesigns of commits, withdrawals and the standby's
input were expected to keep. Fixes that need BFD, a disk fault, a shortage of CPU time or a large table were not eligible, because the simulator
has none of those. The target is 16.

| Subject | Fix |
| --- | --- |
| Takeovers | [broken-relay-ends-session](bug-broken-relay-ends-session.md) |
| | [fence-read-as-close](bug-fence-read-as-close.md) |
| | [hard-reset-without-processor](bug-hard-reset-without-processor.md) |
| | [ready-during-takeover](bug-ready-during-takeover.md) |
| | [demoted-processor-keeps-flushed-paths](bug-demoted-processor-keeps-flushed-paths.md) |
| | [open-without-f-bit-in-recovery](bug-open-without-f-bit-in-recovery.md) |
| | [idle-sweep-during-other-family](bug-idle-sweep-during-other-family.md) |
| | [prefix-pinned-to-awaited-backup](bug-prefix-pinned-to-awaited-backup.md) |
| Commits | [commit-mixes-configs](bug-commit-mixes-configs.md) |
| | [recovery-after-commit-leak](bug-recovery-after-commit-leak.md) |
| | [reset-session-leaks-routes](bug-reset-session-leaks-routes.md) |
| | [takeover-loses-session-changes](bug-takeover-loses-session-changes.md) |
| | [watermark-after-reenabling](bug-watermark-after-reenabling.md) |
| | [prefix-limit-during-restart](bug-prefix-limit-during-restart.md) |
| Deadlines | [adopted-deadline-deletes-resent-routes](bug-adopted-deadline-deletes-resent-routes.md) |
| | [expired-backup-in-recovery](bug-expired-backup-in-recovery.md) |
| | [expiry-ignores-backup-ports](bug-expiry-ignores-backup-ports.md) |
| | [paused-card-moves-deadline](bug-paused-card-moves-deadline.md) |
| | [second-crash-drops-recovery-deadline](bug-second-crash-drops-recovery-deadline.md) |
| | [late-close-by-replacement](bug-late-close-by-replacement.md) |
